package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Standing says where the epochs stand, and names all that a node needs to catch up.
func (l *Ledger) Standing() chain.Standing {
	open := l.open()
	s := chain.Standing{State: l.state, Open: chain.Inbox{Epoch: open.Number, Messages: open.Messages, Root: l.inbox.tree.Root(trace.InboxHeight)}}
	s.Stage = l.Stage()
	if s.Stage != chain.Resting {
		closed, _ := l.Epoch(open.Number - 1)
		s.State, s.End, s.Withdrawals = closed.Start, closed.End, closed.Withdrawals
		s.Closed = chain.Inbox{Epoch: closed.Number, Messages: closed.Messages, Root: closed.Inbox}
	}
	return s
}

// RecordedInputs is the state and the inbox from which the recorded state came. Both are zero for the genesis.
func (l *Ledger) RecordedInputs() (start chain.StateRoot, inbox chain.Inbox) {
	e, _ := l.Epoch(l.RecordedEpoch())
	return e.Start, chain.Inbox{Epoch: e.Number, Messages: e.Messages, Root: e.Inbox}
}

// Stage is what the epoch before the open one waits for.
func (l *Ledger) Stage() chain.Stage {
	closed, _ := l.Epoch(l.OpenEpoch() - 1)
	return closed.Stage()
}

// Stage is what an epoch waits for. One that has not closed is Resting.
func (e Epoch) Stage() chain.Stage {
	switch {
	case e.ClosedAt == 0 || e.RecordedAt > 0:
		return chain.Resting
	case e.ConfirmedAt == 0:
		return chain.Disputing
	case e.PaidAt == 0:
		return chain.Paying
	}
	return chain.Recording
}
