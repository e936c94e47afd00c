package replica

import (
	"context"
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// relay sends a submission to each leader in turn until one decides it. The
// replica had reached height since before it sent the first copy.
func (r *Replica) relay(ctx context.Context, s submission, since uint64) (d decision, err error) {
	resent := false
	err = daemon.Aside(ctx, func() error {
		for {
			route, replaced := r.route.Get()
			if route != nil {
				d, err = route.submit(ctx, s)
				if !errors.Is(err, errRouteClosed) {
					return err
				}
				resent = true
			}
			select {
			case <-replaced:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	if err != nil || !resent {
		return d, err
	}
	return r.reconcile(ctx, s, since, d)
}

var errUndecided = errors.New("an earlier copy of the move may still be waiting")

// reconcile corrects the decision on a second copy, of which the sender knows
// nothing. A move may have been refused only because the first copy was applied.
func (r *Replica) reconcile(ctx context.Context, s submission, since uint64, d decision) (decision, error) {
	if err := r.state.reach(ctx, d.height); err != nil {
		return decision{}, err
	}
	heights, err := r.heightsOf(s, since, d.height)
	if err != nil {
		return decision{}, err
	}
	for i, id := range s.ids {
		if height := heights[id]; height > since {
			d.receipts[i] = chain.Receipt{Reason: chain.OK, Height: height}
		} else if d.receipts[i].Reason == chain.Busy {
			return decision{}, errUndecided
		}
	}
	return d, nil
}

// heightsOf finds the blocks that hold a submission's moves. Game moves have no
// index, so they are looked for in the blocks after since, up to until.
func (r *Replica) heightsOf(s submission, since, until uint64) (map[chain.MoveID]uint64, error) {
	first := s.entries[0]
	if !first.Move.Kind().Game() {
		height, err := r.state.archive.HeightOf(s.ids[0], since+1)
		return map[chain.MoveID]uint64{s.ids[0]: height}, err
	}
	heights := map[chain.MoveID]uint64{}
	for height := since + 1; height <= until; height++ {
		encoded, err := r.state.blocks.load(height, whole)
		if err != nil {
			return nil, err
		}
		b, err := chain.DecodeBlock(encoded)
		if err != nil {
			return nil, err
		}
		for _, e := range b.Entries {
			if e.Sender == first.Sender {
				heights[e.ID(r.chain)] = height
			}
		}
	}
	return heights, nil
}
