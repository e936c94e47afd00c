package machine

import (
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Overlay is a memory that starts as a state's. It copies a tile at the first store to it.
type Overlay struct {
	start *State
	tiles [Tiles]*Tile // Each is nil until it is touched.
	owned [Tiles]bool
}

// NewOverlay does not change start.
func NewOverlay(start *State) *Overlay { return &Overlay{start: start} }

func (o *Overlay) tile(id TileID) *Tile {
	if o.tiles[id] == nil {
		o.tiles[id] = o.start.memory.find(id)
	}
	return o.tiles[id]
}

func (o *Overlay) load(word trace.Word) uint64 {
	return binary.LittleEndian.Uint64(o.tile(TileOf(8 * uint64(word)))[8*word%TileSize:])
}

func (o *Overlay) store(word trace.Word, value uint64) {
	id := TileOf(8 * uint64(word))
	if !o.owned[id] {
		o.tiles[id], o.owned[id] = new(*o.tile(id)), true
	}
	binary.LittleEndian.PutUint64(o.tiles[id][8*word%TileSize:], value)
}

// moveTo keeps the memory in flat from now on, which must be all zeros.
func (o *Overlay) moveTo(flat *[Tiles]Tile) {
	for id := range flat {
		if tile := o.tile(TileID(id)); tile != &zeroTile {
			flat[id] = *tile
		}
		o.tiles[id], o.owned[id] = &flat[id], true
	}
}

// Apply makes a log's stores, and appends them to a list. It stops and reports
// false at a load from memory whose value is not there, or a store outside memory.
func (o *Overlay) Apply(log *Log, stores []Store) ([]Store, bool) {
	for _, a := range log.Accesses {
		switch word := a.Word &^ Stored; {
		case word == a.Word:
			if word.IsMemory() && o.load(word) != a.Value {
				return stores, false
			}
		case !word.IsMemory():
			return stores, false
		default:
			o.store(word, a.Value)
			stores = append(stores, Store{Frame: a.Step / trace.FrameSteps, Word: word, Value: a.Value})
		}
	}
	return stores, true
}

// End hashes the state that has this memory. That takes over its tiles, so it is the last use of o.
func (o *Overlay) End(registers trace.Registers) *State {
	var ids []TileID
	for id, owned := range &o.owned {
		if owned {
			ids = append(ids, TileID(id))
		}
	}
	end := &State{registers: registers, memory: o.start.memory}
	end.SetTiles(ids, func(id TileID) *Tile { return o.tiles[id] })
	return end
}
