package validator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// ErrFalseConfirmed reports that the ledger has confirmed a state that is not
// the true one, which cannot happen while the budgets hold.
var ErrFalseConfirmed = errors.New("the ledger has confirmed a false claim")

// confirmedRoot is the root of the state after an epoch, if the standing tells it.
func confirmedRoot(s chain.Standing, epoch uint64) (root chain.StateRoot, known bool) {
	if epoch == s.RecordedEpoch() {
		return s.State, true
	}
	return s.End, s.Stage > chain.Disputing && epoch == s.Closed.Epoch
}

// holdings is what the validator has to answer from. Nothing that it refers to changes once it is published.
type holdings struct {
	manifest *genesis.Genesis // It is nil until it has been fetched.
	// states holds at most two, by the epoch that they end. None is known to differ from the
	// confirmed one. It has an older state than the recorded one only while it lacks that.
	states map[uint64]*state
	truth  *truth // It is nil unless the epoch in dispute has been executed.

	progress func() float64 // This is of the oldest epoch that is being executed, or nil.
	alarm    error          // It is nil unless a false claim has been confirmed since the start, or the last retraction.
	// mostReplayed is the most confirmed epochs that it has had to compute in one recovery.
	mostReplayed uint32
}

// confirmed returns the state after an epoch, if it is held and the standing says that it is the confirmed one.
func (h holdings) confirmed(s chain.Standing, epoch uint64) (*state, bool) {
	root, known := confirmedRoot(s, epoch)
	held := h.states[epoch]
	return held, known && held != nil && held.Root() == root
}

// follower keeps the holdings in step with the heads. It needs the newest recorded state, and
// a run of each epoch after that one. One goroutine owns it, and waits only for the next event.
type follower struct {
	*Validator
	ctx   context.Context
	tasks *sync.WaitGroup

	// events brings the results of the tasks. An error from one ends the validator.
	events chan func() error

	holdings
	recorded    uint64             // The standing's recorded state comes after this epoch.
	stopSearch  context.CancelFunc // It is nil unless that state is being looked for.
	runs        map[uint64]*run    // There are at most two, by epoch.
	pruned      uint64             // Nothing from before this epoch's state is left on the disk.
	suspect     uint64             // A history of this epoch has failed a check.
	replayed    uint32             // This is the count of the recovery that is going on.
	retractions int                // It has taken account of so many; see seat.News.
}

func newFollower(ctx context.Context, v *Validator, manifest *genesis.Genesis, tasks *sync.WaitGroup) *follower {
	return &follower{
		Validator: v, ctx: ctx, tasks: tasks, events: make(chan func() error),
		holdings: holdings{manifest: manifest, states: map[uint64]*state{}}, runs: map[uint64]*run{},
	}
}

func (f *follower) run() (err error) {
	for err == nil {
		news, heard := f.seat.News()
		if news.Newest.Serving {
			if news.Retractions != f.retractions {
				f.retractions = news.Retractions
				f.keepOnlyProved(news.Newest.Standing)
			}
			f.follow(news.Newest.Standing)
		}
		f.publish()
		select {
		case <-heard:
		case event := <-f.events:
			err = event()
		case doubt := <-f.doubts:
			if f.truth == doubt.of {
				err = f.distrust(doubt)
			}
		case <-f.ctx.Done():
			err = f.ctx.Err()
		}
	}
	return err
}

// keepOnlyProved drops the work that a standing does not bear out, since earlier heads may have
// been a thief's. If they were true it keeps all that a game needs, so a new key costs no tick.
func (f *follower) keepOnlyProved(s chain.Standing) {
	recorded := s.RecordedEpoch()
	start, proved := f.confirmed(s, recorded)
	keepRun := false
	if r := f.runs[recorded+1]; proved && r != nil && r.from == start.State {
		closed := r.closed.Load()
		// A false head can also have made the loop drop what a true run gave it.
		whole := !r.done.Load() || f.states[r.epoch] != nil && (f.truth != nil || s.Stage != chain.Disputing)
		keepRun = whole && (closed == nil || *closed == s.Closed)
	}
	for epoch := range f.runs {
		if !keepRun || epoch != recorded+1 {
			f.endRun(epoch)
		}
	}
	maps.DeleteFunc(f.states, func(epoch uint64, _ *state) bool {
		kept := proved && epoch == recorded || keepRun && epoch == recorded+1
		return !kept
	})
	f.endSearch()
	// A thief may also have raised the alarm, or left false messages on the disk for epochs that are yet to come.
	f.pruned, f.suspect, f.alarm = 0, 0, nil
	kept := f.runs[recorded+1] != nil
	f.prune(func(epoch uint64, _ string) bool { return epoch > recorded+1 || epoch > recorded && !kept })
}

// spawn starts a task, and has the loop call the function that it returns. It
// does not do so once the task has been stopped, so no result is ever out of date.
func (f *follower) spawn(task func(context.Context) (then func() error)) (stop context.CancelFunc) {
	ctx, stop := context.WithCancel(f.ctx)
	f.tasks.Go(func() {
		then := task(ctx)
		event := func() error {
			if ctx.Err() != nil {
				return nil
			}
			stop()
			return then()
		}
		select {
		case f.events <- event:
		case <-ctx.Done():
		}
	})
	return stop
}

// follow stops the work that the standing has made useless, and starts what it
// calls for. It assumes nothing of the standing before, except that it was not newer.
func (f *follower) follow(s chain.Standing) {
	if s.RecordedEpoch() != f.recorded {
		f.recorded = s.RecordedEpoch()
		f.endSearch()
	}
	for epoch := range f.runs {
		if epoch <= f.recorded {
			f.endRun(epoch)
		}
	}
	if f.truth != nil && !f.truth.backing.About(s) {
		f.setTruth(nil)
	}
	f.checkStates(s)
	f.keepRecorded(s.State)
	for epoch := f.recorded + 1; epoch <= s.Open.Epoch; epoch++ {
		if f.runs[epoch] == nil {
			f.startRun(epoch, s.Stage > chain.Disputing && epoch == s.Closed.Epoch)
		}
		// An epoch starts from the end of the one before, without waiting for the ledger to confirm that.
		if start := f.states[epoch-1]; start != nil {
			f.runs[epoch].begin(start.State)
		}
	}
}

// checkStates raises the alarm if the ledger has confirmed another state than the validator's.
// It then goes on from the ledger's, if it can get it, so that at least no later lie wins too.
func (f *follower) checkStates(s chain.Standing) {
	for epoch, own := range f.states {
		root, known := confirmedRoot(s, epoch)
		if known && root != own.Root() {
			f.alarm = fmt.Errorf("%w: epoch %d ends in %s, not in %s", ErrFalseConfirmed, epoch, own.Root(), root)
			f.log.Error("ALARM: the bridge's promises no longer hold; see the runbook", "error", f.alarm)
			delete(f.states, epoch)
			f.endRun(epoch + 1)
		}
	}
}

// keepRecorded looks for the recorded state if it is not held, and lets go of what is older once it is.
func (f *follower) keepRecorded(root chain.StateRoot) {
	epoch := f.recorded
	switch {
	case f.states[epoch] != nil && f.pruned < epoch:
		f.pruned = epoch
		maps.DeleteFunc(f.states, func(e uint64, _ *state) bool { return e < epoch })
		f.prune(func(e uint64, kind string) bool { return e < epoch || e == epoch && kind != stateFile })
	case f.states[epoch] == nil && f.stopSearch == nil:
		older := maps.Clone(f.states)
		f.stopSearch = f.spawn(func(ctx context.Context) func() error {
			found, err := f.findState(ctx, epoch, root, older)
			return func() error {
				f.states[epoch], f.stopSearch = found, nil
				return err
			}
		})
	}
}

func (f *follower) endSearch() {
	if f.stopSearch != nil {
		f.stopSearch()
		f.stopSearch = nil
	}
}

func (f *follower) startRun(epoch uint64, confirmed bool) {
	r, manifest := newRun(epoch), f.manifest
	f.runs[epoch], r.repeated = r, epoch == f.suspect
	r.stop = f.spawn(func(ctx context.Context) func() error {
		t, err := f.execute(ctx, manifest, r)
		return func() error {
			if doubt, ok := errors.AsType[*UnprovableError](err); ok {
				return f.distrust(doubt)
			}
			if err == nil {
				f.executed(t, confirmed && r.computed)
			}
			return err
		}
	})
}

func (f *follower) endRun(epoch uint64) {
	if r := f.runs[epoch]; r != nil {
		r.stop()
		delete(f.runs, epoch)
	}
}

func (f *follower) executed(t *truth, replayed bool) {
	end, epoch := newState(t.end), t.claim.Epoch
	f.states[epoch] = end
	f.setTruth(t)
	f.file(epoch, stateFile).Save(end.records)
	if replayed {
		f.replayed++
		f.mostReplayed = max(f.mostReplayed, f.replayed)
	} else {
		f.replayed = 0
	}
}

// setTruth publishes a history before it backs it, since the first question can come at once.
func (f *follower) setTruth(t *truth) {
	f.truth = t
	f.publish()
	if t == nil {
		f.seat.Back(seatwire.Backing{})
	} else {
		f.seat.Back(t.backing)
	}
}

// distrust has an epoch executed afresh, without its files. If that has been tried, the fault
// is in the program or the machine, and a claim would only lose the bond.
func (f *follower) distrust(doubt *UnprovableError) error {
	epoch := doubt.Epoch
	if epoch == f.suspect && !errors.Is(doubt.Err, errOtherInbox) {
		return doubt
	}
	f.log.Error("discarding a history, to compute it afresh", "error", doubt)
	f.suspect = epoch
	f.setTruth(nil)
	f.endRun(epoch)
	f.endRun(epoch + 1)
	delete(f.states, epoch)
	f.prune(func(e uint64, _ string) bool { return e == epoch })
	return nil
}

func (f *follower) publish() {
	h := f.holdings
	h.states = maps.Clone(f.states)
	if r := f.runs[f.recorded+1]; r != nil {
		h.progress = r.progress
	}
	f.held.Set(h)
}
