package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Standing says where the epochs stand, and names all that a node needs to catch up.
func (l *Ledger) Standing() chain.Standing {
	open := l.open()
	s := chain.Standing{State: l.state, Open: chain.Inbox{Epoch: open.Number, Messages: open.Messages, Root: l.inbox.tree.Root(trace.InboxHeight)}}
	closed := l.epoch(l.RecordedEpoch() + 1)
	if s.Stage = closed.Stage(); s.Stage != chain.Resting {
		s.State, s.End, s.Withdrawals = closed.Start, closed.End, closed.Withdrawals
		s.Closed = closed.inbox()
	}
	return s
}

// Progress names the rest of the epochs that follow the recorded state, on a chain that can have more than one.
func (l *Ledger) Progress() chain.Progress {
	if l.constants.RecordEpochs == 0 {
		return chain.Progress{}
	}
	return chain.Progress{Confirmed: l.ConfirmedEpoch(), Paid: l.PaidEpoch(), Target: l.target, Inboxes: chain.InboxesDigest(l.UnrecordedInboxes())}
}

// UnrecordedInboxes lists the inboxes of the closed epochs that follow the recorded state, oldest first.
func (l *Ledger) UnrecordedInboxes() (inboxes []chain.Inbox) {
	for number := l.RecordedEpoch() + 1; number < l.OpenEpoch(); number++ {
		inboxes = append(inboxes, l.epoch(number).inbox())
	}
	return inboxes
}

func (e *Epoch) inbox() chain.Inbox {
	return chain.Inbox{Epoch: e.Number, Messages: e.Messages, Root: e.Inbox}
}

// RecordedInputs is the state and the inbox from which the recorded state came. Both are zero for the genesis.
func (l *Ledger) RecordedInputs() (start chain.StateRoot, inbox chain.Inbox) {
	e, _ := l.Epoch(l.RecordedEpoch())
	return e.Start, e.inbox()
}

// Stage is what the epoch before the open one waits for.
func (l *Ledger) Stage() chain.Stage {
	if len(l.epochs) == 1 {
		return chain.Resting
	}
	return l.epoch(l.OpenEpoch() - 1).Stage()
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
