package audit

import (
	"encoding/binary"
	"math"
	"slices"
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
	deposits    []uint64 // These are the amounts of those that may be refunded.
}

// Count takes the epoch's next message.
func (o *Outbox) Count(m chain.Message) {
	if m.Type() == abi.Withdraw {
		o.stamp, o.withdrawals = m.Seed, o.withdrawals+1
	} else if m.Refundable() {
		o.stamp, o.deposits = m.Seed, append(o.deposits, m.Amount)
	}
}

// Accepted sums up what some of the records of the epoch with a stamp tell the ledger to pay.
func Accepted(m machine.Memory, stamp uint64, first, end uint32) (sum uint64) {
	page := new(chain.Page)
	for number := first; number < end; number++ {
		m.Read(abi.Outbox+uint64(number)*abi.RecordSize, page[:abi.RecordSize])
		if r := chain.RecordAt(page, 0, stamp); r.Status == abi.Accepted {
			sum = Add(sum, r.Amount)
		}
	}
	return sum
}

// SumTile sums up a tile of balances.
func SumTile(t *machine.Tile) (sum uint64) {
	for word := range slices.Chunk(t[:], 8) {
		sum = Add(sum, binary.LittleEndian.Uint64(word))
	}
	return sum
}

// Supply sums up the balances in one state after another. It reads only the tiles that differ from
// those that it last read. The zero value is ready, and is safe for concurrent use.
type Supply struct {
	mu    sync.Mutex
	tiles map[machine.TileID]tileSum
}

type tileSum struct {
	root chain.Hash
	sum  uint64
}

// Of returns the sum of the balances in a state.
func (s *Supply) Of(state *machine.State) (sum uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tiles == nil {
		s.tiles = map[machine.TileID]tileSum{}
	}
	var tile machine.Tile
	for id, root := range state.TileRoots() {
		if at := id.Address(); at < abi.Balances || at >= abi.Balances+8*abi.MaxAccounts {
			continue
		}
		known := s.tiles[id]
		if known.root != root {
			state.ReadTile(id, &tile)
			known = tileSum{root, SumTile(&tile)}
			s.tiles[id] = known
		}
		sum = Add(sum, known.sum)
	}
	return sum
}
