package replica

import (
	"context"
	"sync"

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
	})
	if err != nil {
		return nil, err
	}
	blocks, err := r.state.summaries.upTo(height, r.constants, r.state.blocks)
	going := rates.Going(r.constants, blocks, room)
	return &api.RatesResponse{Height: height, Slot: going.Slot, CallUnit: going.CallUnit, UrgentSlot: going.UrgentSlot}, err
}

// summaries holds what the rates need of the newest blocks, each at its height
// modulo their number. It is safe for concurrent use.
type summaries struct {
	mu   sync.Mutex
	ring [2 * rates.Window]summary
}

type summary struct {
	height uint64
	rates.Block
}

func (s *summaries) add(c chain.Constants, b *chain.Block) rates.Block {
	block := rates.Summarize(c, b)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ring[b.Height%uint64(len(s.ring))] = summary{b.Height, block}
	return block
}

func (s *summaries) find(height uint64) (rates.Block, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.ring[height%uint64(len(s.ring))]
	return found.Block, found.height == height
}

// upTo gives the window that ends at a height. After a start, it reads the blocks from the disk.
func (s *summaries) upTo(height uint64, c chain.Constants, from *blockCache) (blocks []rates.Block, err error) {
	for h := height - min(height, rates.Window) + 1; h <= height; h++ {
		block, ok := s.find(h)
		if !ok {
			encoded, err := from.load(h, whole)
			if err != nil {
				return nil, err
			}
			b, err := chain.DecodeBlock(encoded)
			if err != nil {
				return nil, err
			}
			block = s.add(c, b)
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}
