package replica

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/api"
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

// mostArrivals is how many submissions an intake's queue holds, so that a batch is handed over, forwarded and
// admitted in one go. Further calls wait in their order, and the public port bounds them.
const mostArrivals = 2 * api.MaxBatch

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

// decisions collects the first decision on each of a call's submissions. It is safe for concurrent use.
type decisions struct {
	each []atomic.Pointer[decision]
	made atomic.Int64
	all  chan struct{} // It is closed once each has one.
}

func (ds *decisions) add(i int, d decision) {
	if ds.each[i].CompareAndSwap(nil, &d) && ds.made.Add(1) == int64(len(ds.each)) {
		close(ds.all)
	}
}

// firstOpen is the first submission from i on that has no decision, or else their number.
func (ds *decisions) firstOpen(i int) int {
	for i < len(ds.each) && ds.each[i].Load() != nil {
		i++
	}
	return i
}

// sendToLeader sends filings to each leader in turn until all are decided. It gives up when a barrier
// fails, so that the caller tries another replica.
func (r *Replica) sendToLeader(ctx context.Context, some []*filing) error {
	if len(some) == 0 {
		return nil
	}
	got := &decisions{each: make([]atomic.Pointer[decision], len(some)), all: make(chan struct{})}
	failed := r.reads.Failed()
	err := daemon.Park(ctx, len(some)*filingBytes, func() error {
		to, replaced := r.intake.Get()
		for next := 0; !to.cutOff; {
			var arrivals chan<- *pending
			var p *pending
			i := got.firstOpen(next)
			if i < len(some) {
				arrivals, p = to.arrivals, newPending(some[i].submission, func(d decision) { got.add(i, d) })
			}
			select {
			case arrivals <- p:
				some[i].copies++
				next = i + 1
			case <-replaced:
				if next = got.firstOpen(0); next == len(some) {
					return nil
				}
				to, replaced = r.intake.Get()
			case <-got.all:
				return nil
			case <-failed:
				return errNoBarrier
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return errCutOff
	})
	if err != nil {
		return err
	}
	for i, f := range some {
		f.decision, f.decided = *got.each[i].Load(), true
	}
	return nil
}

// filingBytes is about what a filing holds while it waits, besides its envelope.
const filingBytes = 1 << 10

var errUndecided = errors.New("an earlier copy of the move may still be waiting")

// reconcile corrects the decision on a second copy, of which the sender knows nothing. A move may
// have been refused only because the first copy was applied. The archive has the decision's block.
func (r *Replica) reconcile(f *filing) error {
	for i, id := range f.ids {
		height, err := r.applied.Archive.HeightOf(id, f.screened+1)
		if err != nil {
			return err
		}
		if height > f.screened {
			f.receipts[i] = chain.Receipt{Reason: chain.OK, Height: height}
		} else if f.receipts[i].Reason == chain.Busy {
			return errUndecided
		}
	}
	return nil
}
