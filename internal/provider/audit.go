package provider

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A session begins from the recorded state, on the ledger's word, since the replicas keep no older one. That leaves a gap if the watcher
// was away: it has no verdicts for those epochs, and would not know if a lie had won one. So it keeps the last state that it
// has checked, and executes the epochs of any gap from there, out of the replicas' old blocks and beside the session.
// Until the gap is closed the session's state may be a lie's, so it answers for no state and buys nothing.

// audit is how far the epochs have been checked without a gap. It is safe for concurrent use.
type audit struct {
	file    checkpointFile
	checked wait.Latest[epoch] // Its end is nil until there is one.
	// owed is the first epoch whose verdicts the audit may yet work out, or 0 if there is none.
	owed    atomic.Uint64
	stalled atomic.Bool           // The disk is taking too long to give the checkpoint, and nothing waits for it meanwhile.
	lost    atomic.Bool           // There was no checkpoint, and the audit has yet to begin afresh.
	found   atomic.Pointer[error] // It is set once a false claim has been found.
	over    atomic.Bool           // An alarm is safe on the disk, and no checkpoint may be.

	// trusted is nil unless the checked epochs began from a state that was taken on the ledger's word. It
	// is set before checked. It equals hopeless once the replay has given up; see replay.go.
	trusted, hopeless atomic.Pointer[trust]
	joined            atomic.Pointer[sync.Map] // The checked epochs reach the start of the session that has these ends.
}

var errUnchecked = errors.New("it is checking the epochs that it missed, since a lie may have won one")

// doubt says why the state after an epoch, which a session took on the ledger's word, cannot be believed yet.
func (a *audit) doubt(epoch uint64) error {
	owed := a.owed.Load()
	if owed == 0 || owed > epoch || a.stalled.Load() || a.lost.Load() {
		return nil
	}
	return fmt.Errorf("%w: %d to %d", errUnchecked, owed, epoch)
}

func (a *audit) mayYetJudge(epoch uint64) bool {
	owed := a.owed.Load()
	gap := a.trusted.Load()
	return owed > 0 && epoch >= owed || epoch <= gap.upTo() && gap != a.hopeless.Load()
}

func (a *audit) alarm() error {
	if found := a.found.Load(); found != nil {
		return *found
	}
	return nil
}

func (a *audit) reach(e epoch) {
	a.owed.Store(e.number + 1)
	a.lost.Store(false)
	a.checked.Set(e)
}

// keeperPatience is how long the audit waits for a replica that may keep what the others have pruned. It outlasts a
// restart. The watcher is not ready meanwhile, so the wait must end; the replay then goes on asking for that replica.
const keeperPatience = 30 * time.Second

var errKeeperAway = errors.New("the replicas that answer have pruned its blocks, but one that does not answer may keep them")

// unlessKeeperAway lets an error say "pruned", which is final, only if every replica has said so.
func unlessKeeperAway(err error) error {
	if errors.Is(err, client.ErrUnheard) {
		return errKeeperAway
	}
	return err
}

// keepAuditing returns when ctx ends, or it has found a false claim. It may wait for the disk for ever, so nothing waits for it.
func (p *provider) keepAuditing(ctx context.Context, ledger *client.Client) {
	last := p.recallCheckpoint(ctx)
	var giveUp time.Time // It is zero unless the epoch after last has had to wait for a replica.
	for ctx.Err() == nil {
		var v view
		err := p.view.Await(ctx, func(next view) bool {
			v = next
			sound := v.confirmed.end != nil && !errors.Is(v.unready, errFalseConfirmed)
			return sound && (last.end == nil || p.audit.joined.Load() != v.ends || v.confirmed.number != last.number || v.confirmed.end.Root() != last.end.Root())
		})
		if err != nil {
			return
		}
		ledger.Forget() // The ledger may have been restored.
		next, err := p.auditNext(ctx, ledger, last, v)
		keeperAway := errors.Is(err, errKeeperAway)
		if keeperAway && giveUp.IsZero() {
			giveUp = time.Now().Add(keeperPatience)
		}
		switch {
		case errors.Is(err, errFalseConfirmed):
			p.audit.found.Store(&err)
			return
		case errors.Is(err, client.ErrPruned), keeperAway && time.Now().After(giveUp):
			p.log.Error("the replicas have pruned epochs that it missed, so it takes them on the ledger's word", "after", last.number, "up_to", v.confirmed.number)
			next = p.audit.beginAfresh(v)
		case err != nil:
			p.log.Warn("cannot check an epoch that it missed, and will try again", "epoch", last.number+1, "error", err)
			wait.For(ctx, max(p.blockTime(), restartPause))
			continue
		}
		last, giveUp = next, time.Time{}
		p.audit.reach(last)
		if last.number >= v.from {
			p.audit.joined.Store(v.ends)
		}
	}
}

// beginAfresh returns the epoch to go on from when nothing that has been checked leads to a session's start.
func (a *audit) beginAfresh(v view) epoch {
	a.takeOnTrust(v.from)
	return v.confirmed
}

// auditNext returns a later epoch than last that has been checked, or else the one to begin from afresh.
func (p *provider) auditNext(ctx context.Context, ledger *client.Client, last epoch, v view) (epoch, error) {
	if last.end == nil || last.number > v.confirmed.number {
		return p.audit.beginAfresh(v), nil
	}
	if last.number >= v.from {
		// The session has executed all since last, unless a restore has undone that.
		if end, ok := v.ends.Load(last.number); !ok || end != last.end.Root() {
			return p.audit.beginAfresh(v), nil
		}
		return v.confirmed, nil
	}
	next, err := p.checkNext(ctx, ledger, last, v)
	if errors.Is(err, errOtherStart) {
		p.log.Warn("the last state that it checked is not the ledger's, as after a restore", "epoch", last.number)
		return p.audit.beginAfresh(v), nil
	}
	return next, err
}

// checkNext executes the epoch after last, keeps its verdicts, and fails unless it ends as the ledger says.
func (p *provider) checkNext(ctx context.Context, ledger *client.Client, last epoch, v view) (epoch, error) {
	// A restore ends the session, and could leave this waiting for blocks that never come.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = p.view.Await(ctx, func(next view) bool { return next.ends != v.ends }) // It fails only once ctx has ended.
		cancel()
	}()
	answer, err := ledger.Epoch(ctx, last.number+1)
	if err != nil {
		return epoch{}, fmt.Errorf("looking it up: %w", unlessKeeperAway(err))
	}
	said := answer.Epoch
	if said.GetConfirmed() == 0 {
		return epoch{}, errRestored
	}
	if said.Start != last.end.Root().String() {
		return epoch{}, errOtherStart
	}
	own, err := p.executeAgain(ctx, ledger, last, said)
	if err != nil {
		return epoch{}, err
	}
	if truth := own.end.Root(); truth.String() != said.End {
		return epoch{}, fmt.Errorf("%w: epoch %d ends in %s, not in %s", errFalseConfirmed, own.number, truth, said.End)
	}
	p.keepVerdicts(own.number, own.end.Root(), own.verdicts)
	p.log.Info("checked an epoch that it had missed", "epoch", own.number)
	return own, nil
}

// executeAgain executes a past epoch from its blocks. It holds their messages to the
// inbox's root, so that neither a restore nor a damaged block can raise a false alarm.
func (p *provider) executeAgain(ctx context.Context, ledger *client.Client, start epoch, said *api.Epoch) (epoch, error) {
	e, err := newExecutor(p.genesis, start)
	if err != nil {
		return epoch{}, err
	}
	var inbox merkle.Frontier
	for b, err := range ledger.Follow(ctx, max(said.Opened, 1), client.GameOnly()) {
		if err == nil && b.Outcome.Epoch == said.Number && len(b.Outcome.Messages) > 0 {
			for _, m := range b.Outcome.Messages {
				inbox.Append(m.Chunk())
			}
			err = e.executeBlock(ctx, b)
		}
		if err != nil {
			return epoch{}, fmt.Errorf("executing its blocks: %w", unlessKeeperAway(err))
		}
		if b.Height >= said.Closed {
			break
		}
	}
	if inbox.Root(trace.InboxHeight).String() != said.Inbox {
		return epoch{}, errors.New("the messages in its blocks do not have its inbox's root")
	}
	err = e.endEpoch(ctx)
	return e.closed, err
}
