package watcher

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// A false history may end in the true state. If one wins it takes no user's money, but it burns the honest bond, and shows that nobody
// was defending. Only the true history tells it apart, and hashing that takes far longer than executing. So each confirmed
// epoch is read and hashed afterwards, on one core, with a cursor of its own. Only the checkpoint waits for that.

// historyCheck is how far that has come.
type historyCheck struct {
	next    uint64        // This epoch is the next to be checked. It is 0 unless the check runs.
	back    *audit.Cursor // Unless it is nil, the check has yet to go back to here.
	alarm   error
	winners trueWinners
	skipped gap
}

// gap spans the epochs whose histories the check has given up. It is zero if there are none.
type gap struct{ after, upTo uint64 }

// with adds some later epochs.
func (g gap) with(after, upTo uint64) gap {
	if g != (gap{}) {
		after = g.after
	}
	return gap{after, upTo}
}

// before is what is left of the gap once the check has gone back to the end of an epoch.
func (g gap) before(epoch uint64) gap {
	if epoch <= g.after {
		return gap{}
	}
	return gap{g.after, min(g.upTo, epoch)}
}

var errFalseHistory = errors.New("a false history has won")

// owes reports whether the check has yet to pass an epoch.
func (c historyCheck) owes(epoch uint64) bool {
	return c.next > 0 && (c.next <= epoch || c.back != nil && c.back.Epoch < epoch)
}

// awaitHistories returns once an epoch's history has been checked, or a restore has undone it.
func (p *process) awaitHistories(ctx context.Context, epoch uint64) error {
	return p.histories.Await(ctx, func(c historyCheck) bool {
		return c.next == 0 || c.back == nil && c.next > min(epoch, p.auditProgress().cursor.Epoch)
	})
}

// recheckHistories has the check go back to a state, if it has passed that. A restore may have had the later epochs played again.
func (p *process) recheckHistories(from audit.Cursor) {
	p.histories.Update(func(c *historyCheck) {
		if c.alarm == nil && (c.back == nil || from.Epoch <= c.back.Epoch) {
			c.back = &from
		}
	})
}

// keepCheckingHistories returns when ctx ends, or it has found a false history.
func (p *process) keepCheckingHistories(ctx context.Context, ledger *client.Client) {
	p.histories.Update(func(c *historyCheck) { c.next = 1 })
	if p.audited.Await(ctx, func(a progress) bool { return a.mayWrite || a.session != nil }) != nil {
		return
	}
	var cursor audit.Cursor
	var ahead audit.Cursor // This is the session's start, until the cursor gets there.
	var winners trueWinners
	var skipped gap
	var uncompared uint64 // Unless it is 0, the winners up to this epoch have yet to be compared with the ledger's.
	if stored := p.checkpointed.Swap(nil); stored != nil {
		cursor, winners = *stored, p.checkpoint.readWinners()
	}
	check := func(p past, ctx context.Context, start *machine.State, said *api.Epoch) (*machine.State, error) {
		if said.Span == "" { // Votes have settled it, and they confirm no history. The auditor has stored its verdicts.
			e, err := p.run(ctx, start, said, spanLists{})
			if err != nil {
				return nil, err
			}
			return e.closed().end, nil
		}
		h, err := p.historyOf(ctx, start, said)
		switch {
		case err != nil:
			return nil, err
		case h.Span(0, h.Inputs().Bits).String() == said.Span:
			winners = winners.with(winnerOf(said))
		case h.End().Root().String() == said.End: // A false end is left to the caller.
			err = p.falseHistory(ctx, said)
		}
		return h.End(), err
	}
	for ctx.Err() == nil {
		p.histories.Update(func(c *historyCheck) {
			if c.back != nil {
				if ahead = *c.back; ahead.Epoch <= cursor.Epoch {
					cursor, skipped = ahead, skipped.before(ahead.Epoch)
				}
				uncompared = cursor.Epoch
			}
			*c = historyCheck{next: cursor.Epoch + 1, winners: winners, skipped: skipped}
		})
		if ahead.Epoch <= cursor.Epoch {
			ahead = audit.Cursor{}
		}
		var retry <-chan time.Time
		if uncompared > 0 {
			switch err := (past{p, ledger}).compareWinners(ctx, winners, uncompared); {
			case err == nil:
				uncompared = 0
			case errors.Is(err, errFalseHistory):
				p.histories.Set(historyCheck{next: cursor.Epoch + 1, alarm: err})
				return
			default:
				p.log.Debug("cannot compare the winners that it has checked, and will try again", "error", err)
				retry = time.After(max(p.blockTime(), restartPause))
			}
		}
		asked, askedAgain := p.histories.Get()
		if asked.back != nil {
			continue
		}
		audited, changed := p.audited.Get()
		if cursor.Epoch >= audited.cursor.Epoch {
			if cursor.Epoch == audited.cursor.Epoch && cursor.Epoch > 0 && cursor.End.Root() == audited.cursor.End.Root() {
				cursor = audited.cursor // One copy of the state is enough.
			}
			select {
			case <-changed:
			case <-askedAgain:
			case <-retry:
			case <-ctx.Done():
			}
			continue
		}
		v, _ := p.view.Get()
		nextState := audited.cursor
		if ahead.End != nil && ahead.Epoch < nextState.Epoch {
			nextState = ahead
		}
		// It waits for a keeper as the auditor does, unless that has given up the next epoch, or the operator vouches for all.
		excused := cursor.Epoch < audited.trusted || nextState.Epoch <= p.trustedUpTo
		if cursor.End == nil && nextState.Epoch <= p.hashedBefore.Load() {
			cursor, winners = nextState, p.checkpoint.readWinners()
			continue
		}
		switch err := (past{p, ledger}).advanceBy(ctx, &cursor, v, check); {
		case err == nil:
		case errors.Is(err, errFalseHistory):
			p.histories.Set(historyCheck{next: cursor.Epoch + 1, alarm: errors.Unwrap(err)})
			return
		case unreachable(err), errors.Is(err, audit.ErrOtherStart), errors.Is(err, errKeeperAway) && excused:
			p.log.Warn("cannot check some epochs' histories", "after", cursor.Epoch, "up_to", nextState.Epoch, "error", err)
			cursor, skipped = nextState, skipped.with(cursor.Epoch, nextState.Epoch)
		default:
			p.log.Debug("cannot check an epoch's history, and will try again", "epoch", cursor.Epoch+1, "error", err)
			wait.For(ctx, max(p.blockTime(), restartPause))
		}
	}
}

// historyOf computes an epoch's history.
func (p past) historyOf(ctx context.Context, start *machine.State, said *api.Epoch) (*history.History, error) {
	var messages []chain.Hash
	last, err := p.readEpoch(ctx, said, func(b *chain.Block) error {
		for _, m := range b.Outcome.Messages {
			messages = append(messages, m.Chunk())
		}
		if len(messages) > chain.MaxEpochMessages {
			return errOtherBlocks
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	t, err := p.rulebook().Of(ctx, last.Outcome.Amended.InForce, said.Number)
	if err != nil {
		return nil, fmt.Errorf("finding its terms: %w", err)
	}
	c := t.Constants
	h, err := history.New(start, t.Program, history.Options{Bits: c.TraceBits, Image: t.Install, Streamed: c.Streamed(), Cores: 1, NoCheckpoints: true})
	if err != nil {
		return nil, err
	}
	defer h.Close()
	h.Append(messages)
	h.CloseInbox()
	return h, h.Wait(ctx)
}

// falseHistory is the alarm for an epoch's winner. It is nil if that had won when the last alarm was raised, since an operator has cleared that.
func (p past) falseHistory(ctx context.Context, said *api.Epoch) error {
	if p.hasRaised(ctx, p.ledger, func(_ string, height uint64) bool { return height >= said.Confirmed }) {
		return nil
	}
	return fmt.Errorf("%w: %w epoch %d, though its end is true", errFalseConfirmed, errFalseHistory, said.Number)
}
