package machine

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Installed is the state that an epoch's first step finds, if the epoch starts in s and installs an image. Without an image it is s.
func (s *State) Installed(image trace.Image) *State {
	if len(image) == 0 {
		return s
	}
	ids, tiles := make([]TileID, abi.Balances/TileSize), make([]*Tile, abi.Balances/TileSize)
	for i := range ids {
		ids[i], tiles[i] = TileID(i), &zeroTile
	}
	for _, p := range image {
		for at := 0; at < len(p.Data); at += TileSize {
			tile := new(Tile)
			copy(tile[:], p.Data[at:])
			tiles[TileOf(p.Address+uint64(at))] = tile
		}
	}
	next := &State{registers: trace.FreshRegisters(), memory: s.memory}
	if image.Clears() {
		var used []TileID
		for id := range s.TileRoots() {
			if id.Address() >= abi.Scratch {
				used = append(used, id)
			}
		}
		next.SetTiles(used, func(TileID) *Tile { return &zeroTile })
	}
	next.SetTiles(ids, func(id TileID) *Tile { return tiles[id] })
	return next
}

// Opening shows the judge what Installed keeps of s.
func (s *State) Opening(image trace.Image) trace.Opening {
	guest := NodeAt(trace.GuestHeight, 0)
	o := trace.Opening{Registers: s.registers.Root(), Guest: s.Node(guest)}
	for h := range o.Kept {
		o.Kept[h] = s.Node(guest>>h ^ 1)
	}
	if image.Clears() {
		scratch := NodeAt(trace.GuestHeight, abi.Scratch/abi.Balances)
		o.Halves = append(o.Halves, s.Node(scratch^1), s.Node(scratch))
	}
	return o
}
