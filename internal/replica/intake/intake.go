// Package intake takes the public's moves from any replica to the leader, and brings back their receipts.
//
// It checks each signature, answers what this replica's own ledger can, and hands the rest to
// the leader: directly if this replica leads, and otherwise over a stream to the one that does.
package intake

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
	"github.com/kestrel-bridge/kestrel/internal/replica/references"
	"github.com/kestrel-bridge/kestrel/internal/replica/room"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Service is the calls Submit and SubmitBatch of api.LedgerHandler. Set all its exported fields before the first.
type Service struct {
	Chain     chain.ID
	Constants chain.Constants

	Applied    *applied.Chain
	Reads      *barrier.Reader
	References *references.Index
	Room       *room.Guard
	Member     *consensus.Member
	Leader     leader.Config

	Refused       func(chain.Reason) // It counts each answer that is not chain.OK.
	AnswerSeconds prometheus.Observer
	Log           *slog.Logger

	route   wait.Latest[route] // It belongs to Run, and is zero while no leader is known.
	waiting atomic.Int64
	headers headerCache
}

// Waiting counts the moves that have had no answer yet.
func (in *Service) Waiting() int64 { return in.waiting.Load() }

// Mount has the handler of the peers' port take the moves that followers forward.
func (in *Service) Mount(mux *http.ServeMux) { mux.HandleFunc("POST "+forwardPath, in.serveForward) }

// route takes moves to the pool of one leader in one term. Once it is replaced, nothing reads
// from it, and those of its moves that had no decision get none. The zero route takes nothing.
type route struct {
	arrivals chan<- *leader.Pending
	leads    bool // It is set if this replica is that leader, and not if it forwards to it.
	cutOff   bool // It is set while that leader cannot be reached, and then arrivals is nil; see cutoff.go.
}

var errNoBarrier = errors.New("the replica has lost touch with its leader")

// decisions collects the first decision on each of a call's submissions. It is safe for concurrent use.
type decisions struct {
	each []atomic.Pointer[leader.Decision]
	made atomic.Int64
	all  chan struct{} // It is closed once each has one.
}

func (ds *decisions) add(i int, d leader.Decision) {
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

// sendToLeader sends items to each leader in turn until all are decided. It gives up when a barrier
// fails, so that the caller tries another replica.
func (in *Service) sendToLeader(ctx context.Context, some []*item) error {
	if len(some) == 0 {
		return nil
	}
	got := &decisions{each: make([]atomic.Pointer[leader.Decision], len(some)), all: make(chan struct{})}
	failed := in.Reads.Failed()
	err := daemon.Park(ctx, heldBy(some), func() error {
		to, replaced := in.route.Get()
		for next := 0; !to.cutOff; {
			var arrivals chan<- *leader.Pending
			var p *leader.Pending
			i := got.firstOpen(next)
			if i < len(some) {
				arrivals, p = to.arrivals, leader.NewPending(some[i].Submission, func(d leader.Decision) { got.add(i, d) })
			}
			select {
			case arrivals <- p:
				some[i].copies++
				next = i + 1
			case <-replaced:
				if next = got.firstOpen(0); next == len(some) {
					return nil
				}
				to, replaced = in.route.Get()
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
		f.Decision, f.decided = *got.each[i].Load(), true
	}
	return nil
}

// itemBytes is about what an item holds while it waits, besides its envelope.
const itemBytes = 1 << 10

// heldBy adds the copy of each deployment's image that was decoded from its envelope.
func heldBy(items []*item) (bytes int) {
	for _, f := range items {
		deployment, _ := f.Entries[0].Move.(chain.Deploy)
		bytes += itemBytes + len(deployment.Image)
	}
	return bytes
}

var errUndecided = errors.New("an earlier copy of the move may still be waiting")

// reconcile corrects the decision on a second copy, of which the sender knows nothing. A move may
// have been refused only because the first copy was applied. The archive has the decision's block.
// Such a move is a duplicate: the ledger that screened it may have been old, so an earlier call may have saved it.
func (in *Service) reconcile(f *item) error {
	for i := range f.Entries {
		if f.Receipts[i].Reason == chain.OK {
			continue
		}
		height, err := in.Applied.Archive.HeightOf(f.Entries[i].ID(), f.screened+1)
		if err != nil {
			return err
		}
		if height > f.screened {
			f.Receipts[i] = chain.Receipt{Reason: chain.Duplicate, Height: height}
		} else if f.Receipts[i].Reason == chain.Busy {
			return errUndecided
		}
	}
	return nil
}

// Run builds blocks while this replica leads, and otherwise forwards moves
// to the one that does. It starts afresh whenever the leader or the term changes.
func (in *Service) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		view, changed := in.Member.View()
		in.Reads.GateOpen.Store(view.Open)
		during, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			select {
			case <-changed:
			case <-during.Done():
			}
		}()
		err := in.runTerm(during, view)
		in.route.Set(route{})
		if errors.Is(err, consensus.ErrTooLarge) {
			cancel()
			return err
		}
		in.Log.Debug("the way to the leader closed", "leader", view.Leader, "term", view.Term, "error", err)
		wait.For(during, retryPause) // unless the view has changed
		cancel()
	}
	return nil
}

func (in *Service) runTerm(ctx context.Context, view consensus.View) error {
	switch {
	case view.Leading:
		// A proposal that fails may still commit. No second block of its height
		// follows, since it fails only when the term does, and the next term's
		// leader first applies all that went before.
		l := leader.New(in.Leader, view.Term)
		in.route.Set(route{arrivals: l.Arrivals, leads: true})
		return l.Run(ctx)
	case view.Open && view.Leader != 0 && view.Leader != in.Member.ID():
		in.keepForwarding(ctx, view)
	}
	<-ctx.Done()
	return nil
}
