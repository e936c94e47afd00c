package watcher

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const (
	tileAccounts = machine.TileSize / 8
	firstTile    = abi.Balances / machine.TileSize
)

// balances is a copy of Kestrel's table of balances, which never changes. So a
// handler that reads one never waits while a block is executed or an epoch is hashed.
// Each copy shares the tiles that are as they were in the last. A tile of zeros may be nil.
type balances []*balanceTile

type balanceTile struct {
	machine.Tile
	sum uint64
}

func newBalanceTile(t *machine.Tile) *balanceTile {
	return &balanceTile{*t, audit.SumTile(t)}
}

var add = audit.Add

func less(a, b uint64) uint64 { return a - min(a, b) }

func balancesIn(state *machine.State) balances {
	b := make(balances, abi.MaxAccounts/tileAccounts)
	var tile machine.Tile
	for id := range state.TileRoots() {
		if i, ok := b.place(id); ok {
			state.ReadTile(id, &tile)
			b[i] = newBalanceTile(&tile)
		}
	}
	return b
}

func (b balances) place(id machine.TileID) (int, bool) {
	i := int(id) - firstTile
	return i, 0 <= i && i < len(b)
}

// after returns the balances in a machine, given that b is from the same epoch or its start.
// It compares the tiles that the guest has touched, and takes no message's word for what changed.
func (b balances) after(live *machine.Live) balances {
	next := slices.Clone(b)
	for id, tile := range live.Touched() {
		if i, ok := b.place(id); ok && (b[i] == nil || b[i].Tile != *tile) {
			next[i] = newBalanceTile(tile)
		}
	}
	return next
}

func (b balances) of(account chain.Account) uint64 {
	if i := int(account / tileAccounts); i < len(b) && b[i] != nil {
		return binary.LittleEndian.Uint64(b[i].Tile[account%tileAccounts*8:])
	}
	return 0
}

func (b balances) sum() (sum uint64) {
	for _, tile := range b {
		if tile != nil {
			sum = add(sum, tile.sum)
		}
	}
	return sum
}
