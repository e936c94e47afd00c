package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
)

// A session begins from the recorded state, on the ledger's word, so that it starts quickly. That leaves a gap if the watcher
// was away: it has no verdicts for those epochs, and would not know if a lie had won one. The auditor closes the gap, beside the session.
//
// It has one cursor, which only execution advances: its own, or that of a session whose start it has reached. It gives that
// up only when no epoch can ever be executed from it, or its keeper stays away and the operator vouches for the session's
// state. It then goes on from the oldest later state that the replicas keep, and says which epoch it took on trust.

// phase is what the auditor is doing.
type phase int

const (
	// opening waits for the checkpoint. A session that began after the genesis is not ready.
	opening phase = iota
	// checking keeps a session unready until the cursor has reached its start, since that state may be a lie's.
	checking
	// replaying began at the genesis or at one of the replicas' old states. That can take hours, and a watcher must recover by being started, so it serves meanwhile.
	replaying
	// stranded has waited keeperPatience for the only replicas that may keep its epochs. It serves, and goes on.
	stranded
	// alarmed has found a lie, and does no more.
	alarmed
)

// keeperPatience is how long a gap's epochs may together keep the watcher waiting for replicas. It outlasts
// a replica's restart, unless the watcher would then risk not being ready within the absence budget.
func (p *process) keeperPatience() time.Duration {
	return min(30*time.Second, time.Duration(p.played().AbsenceBudget)*p.blockTime()/3)
}

// progress is all the auditor's state. Only its own goroutine changes that, and the others see copies.
type progress struct {
	phase   phase
	cursor  audit.Cursor
	trusted uint64 // The cursor rests on the state after this epoch, which was taken on the ledger's word. The genesis needs nobody's.
	session *ends  // The cursor has reached the session that has these ends.
	alarm   error
	waited  time.Duration // The present gap has cost it so much time in waiting for replicas.
	// mayWrite is false while the disk has yet to give the checkpoint, which may be ahead of the cursor.
	mayWrite bool
	// recalled is set while the cursor is an earlier process's, and has yet to be compared with the ledger.
	recalled bool
	// earlier is set while it has lost the state that it had reached, and has yet to look for one on the way there.
	earlier *reached
}

// reached is how far an audit had come, without the state itself.
type reached struct {
	epoch, trusted uint64
	end            chain.StateRoot
	session        *ends // Unless it is nil, the way there led through this session.
	hashed         bool  // The histories up to there had been checked too.
}

// reached is zero in the middle of a gap, since the log of ends may then be ahead of what was executed.
func (a progress) reached() reached {
	if a.cursor.End == nil || !a.recalled && a.session == nil {
		return reached{}
	}
	return reached{epoch: a.cursor.Epoch, trusted: a.trusted, end: a.cursor.End.Root(), session: a.session}
}

func (p *process) auditProgress() progress {
	now, _ := p.audited.Get()
	return now
}

var errUnchecked = errors.New("it is checking the epochs that it missed, since a lie may have won one")

// doubt says why the state after an epoch, which a session took on the ledger's word, cannot be believed yet.
func (a progress) doubt(epoch uint64) error {
	if a.cursor.Epoch >= epoch || a.phase != opening && a.phase != checking {
		return a.alarm
	}
	return fmt.Errorf("%w: %d to %d", errUnchecked, a.cursor.Epoch+1, epoch)
}

func (a progress) mayYetExecute(v view, epoch uint64) bool {
	return a.cursor.Epoch < epoch && epoch <= v.from
}

// trustedEpoch is the newest epoch whose end a view has only the ledger's word for.
func (a progress) trustedEpoch(v view) uint64 {
	if v.ends == nil || a.session != v.ends {
		return v.from
	}
	return a.trusted
}

// auditor is the goroutine that owns the progress.
type auditor struct {
	past
	progress
}

// keepAuditing returns when ctx ends, or it has found a false claim. Nothing waits for it.
func (p *process) keepAuditing(ctx context.Context, ledger *client.Client) {
	a := &auditor{past: past{p, ledger}}
	read := make(chan storedCheckpoint, 1)
	go func() { read <- p.readCheckpoint(ctx) }()
	select {
	case stored := <-read:
		a.recall(ctx, stored)
	case <-time.After(readPatience):
		p.log.Warn("the disk has yet to give the last state that it checked, so it serves on the ledger's word meanwhile")
		a.phase = replaying
	}
	for p.audited.Set(a.progress); ctx.Err() == nil && a.phase != alarmed; p.audited.Set(a.progress) {
		v, changed := p.view.Get()
		if len(read) == 0 && a.hasWork(v) {
			a.step(ctx, v)
			continue
		}
		select {
		case stored := <-read:
			a.recall(ctx, stored)
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// recall takes up the cursor of an earlier process, unless the disk took so long that the auditor has a better one.
func (a *auditor) recall(ctx context.Context, stored storedCheckpoint) {
	a.noteLoss(stored.head.lastLoss)
	own := a.progress
	own.mayWrite = true
	if own.phase == opening {
		own.phase = replaying
	}
	recalled, err := stored.head.progress(), stored.err
	if err == nil && own.trusted == 0 && own.cursor.Epoch > recalled.cursor.Epoch {
		a.progress = own
		return
	}
	if err == nil {
		// Putting a state together must not slow the first session's start, which needs only to know if there is a gap.
		recalled.recalled = true
		a.audited.Set(recalled)
		err = a.view.Await(ctx, func(v view) bool { return v.confirmed.end != nil })
	}
	if err == nil {
		recalled, err = a.checkpoint.decode(stored.data)
	}
	if err == nil {
		own, own.mayWrite, own.recalled = recalled, true, true
		a.checkpointed.Store(&recalled.cursor)
	} else if !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
		a.log.Warn("has lost the last state that it checked, so it executes the chain from an older one", "error", err)
	}
	if err != nil && stored.head.epoch > 0 && (own.cursor.Epoch == 0 || own.trusted > stored.head.trusted) {
		own = progress{phase: replaying, mayWrite: true, recalled: true, earlier: &stored.head.reached}
	}
	a.progress = own
}

func (a *auditor) hasWork(v view) bool {
	sound := v.confirmed.end != nil && !errors.Is(v.unready, errFalseConfirmed)
	return sound && (a.session != v.ends || a.cursor.Epoch != v.confirmed.number)
}

// step moves the cursor towards a view's confirmed epoch, or else changes the phase, or else waits.
func (a *auditor) step(ctx context.Context, v view) {
	var err error
	began := time.Now()
	if a.earlier != nil {
		if err := a.resume(ctx, v); err != nil {
			a.pause(ctx, began, err)
		}
		return
	}
	if a.cursor.Epoch < v.from {
		err = a.advance(ctx, &a.cursor, v)
		if err == nil && (!v.open.continuous || a.cursor.Epoch == v.from) { // There may be thousands.
			a.log.Info("checked an epoch that it had missed", "epoch", a.cursor.Epoch)
		}
	}
	arrived := err == nil && a.cursor.Epoch >= v.from
	if arrived {
		err = a.compare(ctx, v)
	}
	switch {
	case err == nil && arrived:
		a.join(v, a.trusted)
	case err == nil:
		a.recalled = false
	case errors.Is(err, errFalseConfirmed) && !a.knowsOf(ctx, a.ledger, err):
		a.phase, a.alarm = alarmed, err
	case errors.Is(err, audit.ErrOtherStart) && a.passedStartOf(v):
		a.join(v, min(a.trusted, v.from))
	case errors.Is(err, audit.ErrOtherStart) && a.cursor.Epoch > 0:
		a.log.Warn("the last state that it checked is not the ledger's, as after a restore", "epoch", a.cursor.Epoch)
		a.progress = progress{phase: replaying, mayWrite: a.mayWrite, recalled: true, earlier: new(a.reached())}
	case unreachable(err), errors.Is(err, audit.ErrOtherStart), errors.Is(err, errKeeperAway) && a.maySkipTo(v):
		if err := a.skipAhead(ctx, v, err); err != nil {
			a.pause(ctx, began, err)
		}
	default:
		a.pause(ctx, began, err)
	}
}

// resume goes on from the newest state on the way to the one that was lost, and so takes nothing more on trust.
// If the replicas keep no such state, it begins at the genesis.
func (a *auditor) resume(ctx context.Context, v view) error {
	earlier := *a.earlier
	if start, known := v.ends.roots.Get(v.from); known && a.passed(earlier, oldState{v.from, start}) {
		a.hashedUpTo(earlier, v.from)
		a.join(v, min(earlier.trusted, v.from))
		return nil
	}
	states, err := a.oldStates(ctx)
	if err != nil {
		return err
	}
	states = slices.DeleteFunc(states, func(s oldState) bool { return s.epoch > v.from || !a.passed(earlier, s) })
	slices.Reverse(states)
	cursor, err := a.fetchFirstOf(ctx, states)
	if err != nil && !errors.Is(err, errNoOldState) {
		return err
	}
	a.hashedUpTo(earlier, cursor.Epoch)
	a.progress = progress{phase: replaying, cursor: cursor, trusted: min(earlier.trusted, cursor.Epoch), mayWrite: a.mayWrite}
	a.audited.Set(a.progress) // The check of histories must not take up an undone cursor again.
	a.recheckHistories(cursor)
	return nil
}

// hashedUpTo tells the check of histories that it need not go over an earlier process's epochs again.
func (a *auditor) hashedUpTo(earlier reached, epoch uint64) {
	if earlier.hashed {
		a.hashedBefore.Store(epoch)
	}
}

// skipAhead takes on trust the oldest state after the cursor that the replicas keep, which may be the session's own.
func (a *auditor) skipAhead(ctx context.Context, v view, why error) error {
	cursor, err := a.oldestBetween(ctx, a.cursor.Epoch, v.from)
	if err != nil && !errors.Is(err, errNoOldState) {
		return err
	}
	a.log.Warn("cannot check all that it missed, so it takes a state on the ledger's word",
		"after", a.cursor.Epoch, "up_to", cmp.Or(cursor.Epoch, v.from), "error", why)
	if err != nil {
		a.join(v, v.from)
		return nil
	}
	a.recheckHistories(cursor)
	a.progress = progress{phase: replaying, cursor: cursor, trusted: cursor.Epoch, mayWrite: a.mayWrite}
	return nil
}

// passedStartOf reports whether the cursor came by way of the state from which a view's session began, as it has after most restores.
func (a *auditor) passedStartOf(v view) bool {
	start, known := v.ends.roots.Get(v.from)
	return known && a.passed(a.reached(), oldState{v.from, start})
}

// passed reports whether an audit came by way of a state.
func (p *process) passed(r reached, s oldState) bool {
	if r.epoch == 0 || s.epoch > r.epoch {
		return false
	}
	if r.session != nil && r.session.roots.Contains(s.epoch) {
		end, _ := r.session.roots.Get(s.epoch)
		return end == s.root
	}
	last, lastErr := p.endLog().endOf(r.epoch)
	end, err := p.endLog().endOf(s.epoch)
	return lastErr == nil && err == nil && last == r.end && end == s.root
}

// maySkipTo reports whether it has waited long enough for epochs that its operator vouches for. The cursor
// must then move on, or a restart would forget that the later ones have been executed.
func (a *auditor) maySkipTo(v view) bool {
	return a.cursor.Epoch < v.from && v.from <= a.trustedUpTo && a.waited > a.keeperPatience()
}

// compare returns audit.ErrOtherStart unless the cursor is at an end that a view's session has passed through.
func (a *auditor) compare(ctx context.Context, v view) error {
	if a.cursor.Epoch > v.confirmed.number {
		return audit.ErrOtherStart
	}
	end, known := v.ends.roots.Get(a.cursor.Epoch)
	if !known && a.cursor.Epoch > 0 {
		said, err := a.epoch(ctx, a.cursor.Epoch)
		if err != nil {
			return err
		}
		end = said.End
	}
	if a.cursor.Epoch > 0 && end != a.cursor.End.Root() {
		return audit.ErrOtherStart
	}
	return nil
}

// join moves the cursor on over the epochs that a session has executed.
func (a *auditor) join(v view, trusted uint64) {
	a.progress = progress{phase: checking, cursor: audit.Cursor{Epoch: v.confirmed.number, End: v.confirmed.end}, trusted: trusted, session: v.ends, mayWrite: a.mayWrite}
}

// pause follows a try that failed, for a reason that may pass. A replica may stay away for days, so the log tells of that only once.
func (a *auditor) pause(ctx context.Context, began time.Time, err error) {
	away := errors.Is(err, errKeeperAway)
	if (!away || a.waited == 0) && ctx.Err() == nil {
		a.log.Warn("cannot check an epoch that it missed, and will try again", "epoch", a.cursor.Epoch+1, "error", err)
	}
	wait.For(ctx, max(a.blockTime(), restartPause))
	if away {
		a.waited += time.Since(began)
	}
	if a.phase == checking && a.waited > a.keeperPatience() {
		a.log.Error("it serves on the ledger's word until a replica that keeps the next epoch is back", "epoch", a.cursor.Epoch+1)
		a.phase = stranded
	}
}
