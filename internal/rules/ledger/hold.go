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
		l.noticeLeft, l.noticeAdded = l.constants.UnbondBlocks, 0
		if m.Action == chain.UpgradeTerms {
			next := *l.pending
			next.terms = next.terms.UpgradedByHold()
			next.Terms = next.terms.Hash()
			l.pending = next.after(l.inForce())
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
