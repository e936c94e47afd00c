package machine

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// partHeight is the height of a part's tree of tiles.
const partHeight = parts.Height - TileHeight

// Index lists the parts of s. It hashes nothing, since s knows its tree.
func (s *State) Index() *parts.Index {
	x := &parts.Index{Registers: s.registers}
	for place := range uint32(parts.Places) {
		if n := s.subtree(place); n != nil {
			x.Entries = append(x.Entries, parts.Entry{Place: place, Hash: n.hash})
		}
	}
	return x
}

func (s *State) subtree(place uint32) *subtree {
	n := s.memory
	for h := parts.IndexHeight - 1; h >= 0; h-- {
		n = n.half(TileID(place >> h))
	}
	return n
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
	level := make([]*subtree, parts.Places)
	for _, e := range x.Entries {
		memory, err := parts.Memory(part(e.ID()))
		if err == nil {
			level[e.Place] = subtreeOf(memory)
			if level[e.Place].root(partHeight) != e.Hash {
				err = parts.ErrFalse
			}
		}
		if err != nil {
			return nil, fmt.Errorf("assembling a state from %s: %w", e.ID(), err)
		}
	}
	return &State{registers: x.Registers, memory: joinLevel(level, partHeight)}, nil
}

func subtreeOf(memory []byte) *subtree {
	level := make([]*subtree, 1<<partHeight)
	for i := 0; len(memory) > 0; i++ {
		tile := new(Tile)
		memory = memory[copy(tile[:], memory):]
		level[i] = level[i].with(0, 0, tile)
	}
	return joinLevel(level, 0)
}

// joinLevel is the tree over a whole level of the given height, which it overwrites.
func joinLevel(level []*subtree, height int) *subtree {
	for ; len(level) > 1; level, height = level[:len(level)/2], height+1 {
		for i := range len(level) / 2 {
			halves := [2]*subtree{level[2*i], level[2*i+1]}
			level[i] = nil
			if halves != [2]*subtree{} {
				level[i] = &subtree{hash: merkle.Pair(halves[0].root(height), halves[1].root(height)), halves: halves}
			}
		}
	}
	return level[0]
}
