package watcher

import (
	"cmp"
	"errors"
	"fmt"
)

// whyNotVouching is the one place that decides whether money may be risked on this node's word. Its status, its
// metrics and its quotes all go by it.
//
// It returns nil only if the view is current, there is no alarm, and the node has executed every epoch since the
// genesis or since the one that its operator vouches for. It must also have hashed those that were confirmed before
// its session began. Later ones are hashed as they come, and a false end of one is seen at once.
func (p *process) whyNotVouching(v view) error {
	// A check raises its alarm before it moves on, so its progress is read first.
	audited, unchecked := p.auditProgress(), p.unchecked(v)
	histories, _ := p.histories.Get()
	return cmp.Or(v.unready, audited.alarm, histories.alarm, p.alarmIn(v), unchecked)
}

// unchecked names the epochs that neither the node's own checks nor its operator's word cover, or is nil.
func (p *process) unchecked(v view) error {
	owed, trusted := p.stillChecking(v), p.trustedEpoch(v)
	switch {
	case owed && v.missed > p.trustedUpTo:
		return fmt.Errorf("%w, up to %d", errUnchecked, v.missed)
	case trusted > p.trustedUpTo:
		return trustNeeded{upTo: trusted, forGood: !owed && p.auditProgress().session == v.ends}
	}
	return nil
}

// trustNeeded says that the node has only the ledger's word for some epochs.
type trustNeeded struct {
	upTo    uint64
	forGood bool // It has checked all that it ever can.
}

func (t trustNeeded) Error() string {
	return fmt.Sprintf("it has not checked all epochs up to %d, and money may have been lost in one; "+
		"if a watcher that has checked them has no alarm, its operator may set trust_up_to = %[1]d", t.upTo)
}

// vouchesForKept takes what whyNotVouching has returned. It reports whether nothing but epochs that are gone stands in the way.
func vouchesForKept(doubt error) bool {
	needed, _ := errors.AsType[trustNeeded](doubt)
	return doubt == nil || needed.forGood
}

// stillChecking reports whether it is yet to execute or to hash some epoch that a view's session missed, and is trying to.
func (p *process) stillChecking(v view) bool {
	histories, _ := p.histories.Get()
	return p.auditProgress().mayYetExecute(v, v.from) || histories.owes(v.missed)
}

// trustedEpoch is the newest epoch for which it has only the ledger's word, or 0.
func (p *process) trustedEpoch(v view) uint64 {
	histories, _ := p.histories.Get()
	return max(p.auditProgress().trustedEpoch(v), histories.skipped.upTo)
}
