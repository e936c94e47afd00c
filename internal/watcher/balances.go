package watcher

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const balanceTiles = abi.MaxAccounts / audit.TileAccounts

// balances is a copy of Kestrel's table of balances, with their assets, which never changes. So a
// handler that reads one never waits while a block is executed or an epoch is hashed.
// Each copy shares the tiles that are as they were in the last.
type balances struct {
	tiles  []*balanceTile // A tile of zeros may be nil.
	totals []total        // by asset
	kernel bool           // No other guest has purses.
}

type balanceTile struct {
	machine.Tile
	assets [2 * audit.TileAccounts]byte
}

func (t *balanceTile) at(i int) (chain.AssetNumber, uint64) {
	if t == nil {
		return 0, 0
	}
	return audit.AssetAt(t.assets[:], i), binary.LittleEndian.Uint64(t.Tile[8*i:])
}

// total has 128 bits, so that it stays exact while a faulty guest's balances pass 64.
type total struct{ high, low uint64 }

func (t *total) add(n uint64) {
	low, carry := bits.Add64(t.low, n, 0)
	*t = total{t.high + carry, low}
}

func (t *total) subtract(n uint64) {
	low, borrow := bits.Sub64(t.low, n, 0)
	*t = total{t.high - borrow, low}
}

var add = audit.Add

func less(a, b uint64) uint64 { return a - min(a, b) }

func balancesIn(state *machine.State, kernel bool) balances {
	b := balances{make([]*balanceTile, balanceTiles), make([]total, abi.MaxAssets), kernel}
	spare := new(balanceTile)
	for id := range state.TileRoots() {
		b.refresh(state, id, spare)
	}
	return b
}

// after returns the balances in a machine, given that b is from the same epoch or its start.
// It compares the tiles that the guest has touched, and takes no message's word for what changed.
func (b balances) after(live *machine.Live) balances {
	next := balances{slices.Clone(b.tiles), slices.Clone(b.totals), b.kernel}
	spare := new(balanceTile)
	for id := range live.Touched() {
		next.refresh(live, id, spare)
	}
	return next
}

// refresh reads again the accounts whose balances or assets lie in a tile of memory. It reads them into spare.
func (b balances) refresh(m machine.Memory, id machine.TileID, spare *balanceTile) {
	const tilesPerTileOfAssets = 4
	if at := id.Address() - abi.Balances; at < 8*abi.MaxAccounts {
		b.read(m, int(at/machine.TileSize), spare)
	} else if at := id.Address() - abi.AssetOf; b.kernel && at < 2*abi.MaxAccounts {
		for i := range tilesPerTileOfAssets {
			b.read(m, int(at/machine.TileSize)*tilesPerTileOfAssets+i, spare)
		}
	}
}

func (b balances) read(m machine.Memory, i int, fresh *balanceTile) {
	old := b.tiles[i]
	m.Read(abi.Balances+uint64(i)*machine.TileSize, fresh.Tile[:])
	if b.kernel {
		m.Read(audit.AssetsOfTile(i), fresh.assets[:])
	}
	if old != nil && *old == *fresh {
		return
	}
	b.tiles[i] = new(*fresh)
	for account := range audit.TileAccounts {
		was, before := old.at(account)
		if is, after := fresh.at(account); is != was || after != before {
			b.totals[was].subtract(before)
			b.totals[is].add(after)
		}
	}
}

func (b balances) at(account chain.Account) (chain.AssetNumber, uint64) {
	if i := int(account / audit.TileAccounts); i < len(b.tiles) {
		return b.tiles[i].at(int(account % audit.TileAccounts))
	}
	return 0, 0
}

// of is an account's balance, in its own asset.
func (b balances) of(account chain.Account) uint64 {
	_, balance := b.at(account)
	return balance
}

func (b balances) assetOf(account chain.Account) chain.AssetNumber {
	asset, _ := b.at(account)
	return asset
}

func (b balances) sums() (sums audit.Sums) {
	for asset, t := range b.totals {
		if t.high > 0 {
			t.low = math.MaxUint64
		}
		if t.low > 0 {
			sums.Add(chain.AssetNumber(asset), t.low)
		}
	}
	return sums
}
