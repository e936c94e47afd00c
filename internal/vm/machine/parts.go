package machine

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// partTiles is how many tiles a part covers.
const partTiles = parts.Span / TileSize

// Index lists the parts of s. It hashes nothing, since s knows its tree.
func (s *State) Index() *parts.Index {
	x := &parts.Index{Registers: s.registers}
	for place := range uint32(parts.Places) {
		if n, _ := s.memory.at(parts.Places + Node(place)); n != nil {
			x.Entries = append(x.Entries, parts.Entry{Place: place, Hash: n.hash})
		}
	}
	return x
}

// Part encodes the part at a place that the index of s lists.
func (s *State) Part(place uint32) []byte {
	var memory [parts.Span]byte
	s.Read(uint64(place)*parts.Span, memory[:])
	return parts.Encode(&memory)
}

// Assemble is the state that an index describes, given a way to its encoded
// parts. It hashes them afresh, and fails if one is not what the index says.
func Assemble(x *parts.Index, part func(parts.ID) []byte) (*State, error) {
	var ids []TileID
	memories := make([][]byte, parts.Places)
	for _, e := range x.Entries {
		memory, err := parts.Memory(part(e.ID()))
		if err != nil {
			return nil, fmt.Errorf("assembling a state from %s: %w", e.ID(), err)
		}
		memories[e.Place] = memory
		for at := 0; at < len(memory); at += TileSize {
			ids = append(ids, TileOf(uint64(e.Place)*parts.Span+uint64(at)))
		}
	}
	s := &State{registers: x.Registers}
	s.SetTiles(ids, func(id TileID) *Tile {
		tile := new(Tile)
		copy(tile[:], memories[id/partTiles][id.Address()%parts.Span:])
		return tile
	})
	for _, e := range x.Entries {
		if s.Node(parts.Places+Node(e.Place)) != e.Hash {
			return nil, fmt.Errorf("assembling a state from %s: %w", e.ID(), parts.ErrFalse)
		}
	}
	return s, nil
}
