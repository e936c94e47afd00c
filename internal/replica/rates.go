package replica

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Rates implements api.LedgerHandler.
func (r *Replica) Rates(ctx context.Context, _ *api.RatesRequest) (*api.RatesResponse, error) {
	var height uint64
	var room rates.Room
	err := r.read(ctx, func(l *ledger.Ledger) {
		height = l.Height()
		room.Withdrawals, room.CallSteps = l.Room()
		room.Transfers = l.RoomForTransfers()
	})
	if err != nil {
		return nil, err
	}
	blocks, err := r.applied.summaries.upTo(height, r.constants, r.applied.blocks)
	going := rates.Going(r.constants, blocks, room)
	return &api.RatesResponse{Height: height, Slot: going.Slot, CallUnit: going.CallUnit, UrgentSlot: going.UrgentSlot}, err
}

// summaries holds what the rates need of the newest blocks, by their heights. It is safe for concurrent use.
type summaries struct {
	byHeight *lru.Cache[uint64, rates.Block]
}

func newSummaries() summaries {
	cache, _ := lru.New[uint64, rates.Block](2 * rates.Lookback) // only a size below 1 is refused
	return summaries{cache}
}

func (s summaries) add(c chain.Constants, b *chain.Block) rates.Block {
	block := rates.Summarize(c, b)
	s.byHeight.Add(b.Height, block)
	return block
}

// upTo gives the blocks that the rates look back on from a height. After a start, it reads the blocks from the disk.
func (s summaries) upTo(height uint64, c chain.Constants, from *blockCache) (blocks []rates.Block, err error) {
	for h := height - min(height, rates.Lookback) + 1; h <= height; h++ {
		block, ok := s.byHeight.Get(h)
		if !ok {
			b, err := from.decoded(h)
			if err != nil {
				return nil, err
			}
			block = s.add(c, b)
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}
