package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// execute runs beside the session's loop and does its long work: it restores
// the confirmed state, and then executes one epoch after another, each from the
// end of the last without waiting for the ledger to confirm that.
func (s *session) execute(ctx context.Context, p position) error {
	// An inbox can take as long to download as an epoch takes to replay. So the next
	// one comes during a replay, but not before, when it would slow the replay's own downloads.
	early := sync.OnceValues(func() ([]chain.Hash, error) {
		inboxes, _ := s.inboxes.Get()
		return readInbox(ctx, s.Ledger, p.confirmed+1, 0, inboxes.of(p.confirmed+1).count)
	})
	state, err := s.restore(ctx, p.confirmed, slices.Contains(p.unpaid, p.confirmed), func() {
		go func() { _, _ = early() }() // the call below is given the result
	})
	if err == nil || errors.Is(err, ErrFalseConfirmed) {
		s.spawn(func() error { return s.restoreOlder(ctx, p) })
	}
	if err != nil {
		return err
	}
	confirmed := state
	s.runAndReplan(func() { s.state = confirmed })
	first, err := early()
	if err != nil {
		return err
	}
	for epoch := p.confirmed + 1; ; epoch, first = epoch+1, nil {
		t, err := s.derive(ctx, epoch, state, first)
		if err != nil {
			return err
		}
		s.store.put(epoch, t.end, false)
		s.runAndReplan(func() { s.truth = t })
		state = t.end

		// The next epoch can wait until the first answers have had every core.
		select {
		case <-s.recovered:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// restore returns the state after a confirmed epoch, and gives the loop that
// epoch's outbox if it is unpaid.
func (s *session) restore(ctx context.Context, epoch uint64, unpaid bool, linkIdle func()) (*machine.State, error) {
	state, err := s.stateAfter(ctx, epoch, linkIdle)
	if err != nil || !unpaid {
		return state, err
	}
	closed, _, err := s.Ledger.Decided(ctx, epoch)
	if err != nil {
		return nil, err
	}
	pages := outboxOf(closed, state)
	s.runAndReplan(func() { s.outboxes[epoch] = pages })
	return state, nil
}

func (s *session) restoreOlder(ctx context.Context, p position) error {
	for _, epoch := range p.unpaid {
		if epoch == p.confirmed {
			continue
		}
		if _, err := s.restore(ctx, epoch, true, func() {}); errors.Is(err, ErrFalseConfirmed) {
			s.raiseAlarm(err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// derive executes an epoch as its messages arrive, and returns once it is
// closed and hashed, and a sample of its moves has been checked. first holds the
// messages that have been read already.
func (s *session) derive(ctx context.Context, epoch uint64, start *machine.State, first []chain.Hash) (*truth, error) {
	c := s.Genesis.Constants
	h, err := history.New(start, s.Genesis.Program, history.Options{
		Bits: c.TraceBits, Cores: s.Cores, Dir: s.historyDir(epoch), Log: s.Log,
	})
	if err != nil {
		return nil, err
	}
	defer s.tasks.Go(h.Close) // which may wait for the disk
	s.progress.Set(h.Progress)
	defer s.progress.Set(nil)

	h.Append(first)
	closed, err := s.feed(ctx, epoch, h, uint32(len(first)))
	if err != nil {
		return nil, err
	}
	fed := time.Now()
	if err := h.Wait(ctx); err != nil {
		return nil, err
	}
	t := &truth{constants: c, inputs: h.Inputs(), history: h, claim: strategy.Claim(c, epoch, h), end: h.End()}
	switch {
	case t.inputs.Start != closed.Start:
		return nil, fmt.Errorf("%w: epoch %d starts in %s, not in %s", ErrFalseConfirmed, epoch, closed.Start, t.inputs.Start)
	case t.inputs.Inbox != closed.Inbox:
		return nil, wrongInbox(epoch)
	}
	cores := s.Cores
	if s.Secret == nil {
		cores = 1 // each would keep megabytes for replays that a watcher never makes again
	}
	if err := t.rehearse(h.HaltLeaf(), cores); err != nil {
		return nil, err
	}
	t.outbox = outboxOf(*closed, t.end)
	s.Log.Info("executed an epoch", "epoch", epoch, "messages", closed.Messages, "steps", h.Steps(),
		"span", t.claim.Span, "after_inbox", since(fed))
	return t, nil
}

// feed gives a history the rest of its inbox, up to the close.
func (s *session) feed(ctx context.Context, epoch uint64, h *history.History, fed uint32) (*chain.Close, error) {
	for {
		inboxes, changed := s.inboxes.Get()
		in := inboxes.of(epoch)
		if in.count > fed {
			messages, err := in.read(ctx, s.Ledger, fed)
			if err != nil {
				return nil, err
			}
			h.Append(messages)
			fed = in.count
		}
		if in.close != nil {
			h.CloseInbox()
			return in.close, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// read returns the messages from the first'th on, and asks the ledger for them
// unless they all came in the newest block.
func (in inbox) read(ctx context.Context, l Ledger, first uint32) ([]chain.Hash, error) {
	if messages, ok := in.from(first); ok {
		return messages, nil
	}
	return readInbox(ctx, l, in.epoch, first, in.count)
}
