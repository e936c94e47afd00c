package replica

import (
	"context"
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// intake takes moves to the pool of one leader in one term. Once it is replaced, nothing reads
// from it, and those of its moves that had no decision get none. The zero intake takes nothing.
type intake struct {
	arrivals chan<- *pending
	leads    bool // It is set if this replica is that leader, and not if it forwards to it.
	cutOff   bool // It is set while that leader cannot be reached, and then arrivals is nil; see cutoff.go.
}

// pending is a submission of which some moves are not yet answered.
type pending struct {
	submission
	done func(decision) // It must not block.

	receipts []chain.Receipt
	left     int
}

func newPending(s submission, done func(decision)) *pending {
	return &pending{s, done, make([]chain.Receipt, len(s.entries)), len(s.entries)}
}

var errNoBarrier = errors.New("the replica has lost touch with its leader")

// sendToLeader sends a submission to each leader in turn until one decides it. It gives up when a barrier
// fails, so that the caller tries another replica. The replica had reached height since before it sent the first copy.
func (r *Replica) sendToLeader(ctx context.Context, s submission, since uint64) (d decision, err error) {
	copies, decided := 0, make(chan decision, 1)
	_, failed := r.barriers.failed.Get()
	err = daemon.Aside(ctx, func() error {
		for to, replaced := r.intake.Get(); ; {
			if to.cutOff {
				return errCutOff
			}
			select {
			case to.arrivals <- newPending(s, func(d decision) { decided <- d }):
				to.arrivals = nil
				copies++
			case <-replaced:
				if len(decided) > 0 {
					d = <-decided
					return nil
				}
				to, replaced = r.intake.Get()
			case d = <-decided:
				return nil
			case <-failed:
				return errNoBarrier
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	if err != nil || copies == 1 {
		return d, err
	}
	return r.reconcile(ctx, s, since, d)
}

var errUndecided = errors.New("an earlier copy of the move may still be waiting")

// reconcile corrects the decision on a second copy, of which the sender knows
// nothing. A move may have been refused only because the first copy was applied.
func (r *Replica) reconcile(ctx context.Context, s submission, since uint64, d decision) (decision, error) {
	if err := r.reach(ctx, d.height); err != nil {
		return decision{}, err
	}
	for i, id := range s.ids {
		height, err := r.applied.Archive.HeightOf(id, since+1)
		if err != nil {
			return decision{}, err
		}
		if height > since {
			d.receipts[i] = chain.Receipt{Reason: chain.OK, Height: height}
		} else if d.receipts[i].Reason == chain.Busy {
			return decision{}, errUndecided
		}
	}
	return d, nil
}
