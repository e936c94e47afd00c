package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Whether users can leave depends on things that the rules cannot see, such as the replicas' disks. So the
// leader states it, as it does a tick. A hold only ever delays terms. Package leader decides when to add one.

func checkHold(v view, used usage, m chain.Hold) (effect, chain.Reason) {
	switch {
	case used.held, m.Height != v.Height()+1, v.Amended().Pending == chain.Hash{},
		m.Action < chain.PauseNotice, m.Action > chain.UpgradeTerms, m.Action == chain.UpgradeTerms && !v.upgradable():
		return nil, chain.Malformed
	}
	return func(d *Draft) {
		l := d.l
		d.used.held = true
		if m.Action == chain.PauseNotice {
			l.noticeLeft = max(l.noticeLeft, d.before.noticeLeft, 1)
			return
		}
		l.noticeLeft = l.constants.UnbondBlocks
		if m.Action == chain.UpgradeTerms {
			next := *l.pending
			next.terms = next.terms.UpgradedByHold()
			next.Terms = next.terms.Hash()
			l.pending = &next
		}
	}, chain.OK
}

// upgradable reports whether the pending terms install a guest by an edition that cannot clear memory.
func (l *Ledger) upgradable() bool {
	t := l.pending.terms
	return len(t.Image) > 0 && !t.Constants.Has(chain.ClearedMemory)
}

// RoomForCalls is how many messages and steps the open epoch and the guard leave for calls, released or not. No rule reads it.
func (l *Ledger) RoomForCalls() (places, steps uint64) {
	r := roomFor(l, usage{}, abi.Call)
	return r.places, r.steps
}

// TakesTopUps reports whether a payment can go into the escrow. Where none can, only a deposit covers a shortfall. No rule reads it.
func (l *Ledger) TakesTopUps() bool { return isTopUp(l, chain.Pay{To: chain.Escrow}) }

// WouldStopNotice reports whether the block after a draft would have no room for a withdrawal, if the draft took
// one more move that has messages. No rule reads it.
func (l *Ledger) WouldStopNotice(m chain.Move) bool {
	next := blockAfter{Ledger: l, messages: chain.Slots(m), steps: chain.Steps(m)}
	if m.Kind() == chain.KindCall && l.constants.Kernel() { // A Block message may go before it.
		next.messages, next.steps = next.messages+1, next.steps+abi.BasicAllowance
	}
	return !roomToWithdraw(next)
}

// blockAfter shows roomFor the ledger one block later, with some more messages in the open epoch.
type blockAfter struct {
	*Ledger
	messages, steps uint64
}

func (b blockAfter) Height() uint64 { return b.Ledger.Height() + 1 }

func (b blockAfter) UsedSteps() uint64 { return b.Ledger.UsedSteps() + b.steps }

func (b blockAfter) Epoch(number uint64) (Epoch, bool) {
	e, kept := b.Ledger.Epoch(number)
	if number == b.OpenEpoch() {
		e.Messages += uint32(b.messages)
	}
	return e, kept
}

func (b blockAfter) unrecorded() load {
	now, size := b.Ledger.unrecorded(), max(chain.PackedSize(abi.Withdraw), chain.PackedSize(abi.Transfer))
	return load{now.bytes + b.messages*size, now.steps + b.steps}
}
