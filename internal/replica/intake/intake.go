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

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
	"github.com/kestrel-bridge/kestrel/internal/replica/references"
	"github.com/kestrel-bridge/kestrel/internal/replica/room"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Service is the calls Submit, SubmitBatch and SubmitEach of api.LedgerHandler. Set all its exported fields before the first.
type Service struct {
	Chain     chain.ID
	Constants chain.Constants

	Applied    *applied.Chain
	Reads      *barrier.Reader
	References *references.Index
	Room       *room.Guard
	Member     *consensus.Member
	Leader     leader.Config

	Limit         func() *api.Limit  // It says why moves wait, or is nil.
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
