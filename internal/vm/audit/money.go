package audit

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Add stops at the largest sum, which is more than any escrow holds.
func Add(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// Outbox lists the records that the ledger will read at the end of an epoch. The zero value has none.
type Outbox struct {
	stamp       uint64
	withdrawals uint32
	deposits    []deposit // These are those that may be refunded.
}

type deposit struct {
	to     chain.Account
	amount uint64
}

// Count takes the epoch's next message.
func (o *Outbox) Count(m chain.Message) {
	if m.Type() == abi.Withdraw {
		o.stamp, o.withdrawals = m.Seed, o.withdrawals+1
	} else if m.Refundable() {
		o.stamp, o.deposits = m.Seed, append(o.deposits, deposit{m.To, m.Amount})
	}
}

// Accepted sums up what some of the records of the epoch with a stamp tell the ledger to pay.
func Accepted(m machine.Memory, stamp uint64, first, end uint32, assets Assets) (sums Sums) {
	page := new(chain.Page)
	for number := first; number < end; number++ {
		m.Read(abi.Outbox+uint64(number)*abi.RecordSize, page[:abi.RecordSize])
		if r := chain.RecordAt(page, 0, stamp); r.Status == abi.Accepted {
			sums.Add(assets(r.To), r.Amount)
		}
	}
	return sums
}

// Supply sums up the balances in dollars in one state after another. It reads only the tiles that differ from
// those that it last read. The zero value is ready, and is safe for concurrent use.
type Supply struct {
	mu    sync.Mutex
	tiles map[machine.TileID]tileSum
}

type tileSum struct {
	roots tileRoots
	sum   uint64
}

// tileRoots are those of a tile of balances, and of the tile that has their assets. That is zero if all are dollars.
type tileRoots struct{ balances, assets chain.Hash }

// Of returns the sum of the balances in dollars in a state, given whether its guest is the kernel.
func (s *Supply) Of(state *machine.State, kernel bool) (sum uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tiles == nil {
		s.tiles = map[machine.TileID]tileSum{}
	}
	assetRoots := map[uint64]chain.Hash{}
	for id, root := range state.TileRoots() {
		if kernel && id.Address()-abi.AssetOf < 2*abi.MaxAccounts {
			assetRoots[id.Address()/machine.TileSize] = root
		}
	}
	for id, root := range state.TileRoots() {
		at := id.Address() - abi.Balances
		if at >= 8*abi.MaxAccounts {
			continue
		}
		assets := AssetsOfTile(int(at / machine.TileSize))
		known, roots := s.tiles[id], tileRoots{root, assetRoots[assets/machine.TileSize]}
		if known.roots != roots {
			known = tileSum{roots, sumDollars(state, id, assets, roots.assets != chain.Hash{})}
			s.tiles[id] = known
		}
		sum = Add(sum, known.sum)
	}
	return sum
}

func sumDollars(state *machine.State, id machine.TileID, assetsAt uint64, hasPurses bool) (sum uint64) {
	var tile machine.Tile
	var assets [2 * TileAccounts]byte
	if state.ReadTile(id, &tile); hasPurses {
		state.Read(assetsAt, assets[:])
	}
	for i := range TileAccounts {
		if AssetAt(assets[:], i) == 0 {
			sum = Add(sum, binary.LittleEndian.Uint64(tile[8*i:]))
		}
	}
	return sum
}
