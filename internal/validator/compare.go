package validator

import (
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// The validator executes an epoch before the ledger confirms it, and may not hear that confirmation. That a later end is the ledger's
// shows nothing, since the next epoch overwrites a false payout. So each end is either compared itself, or is left to a check (check.go).

func (f *follower) markCompared(epoch uint64) {
	if held := f.states[epoch]; held.uncompared {
		compared := *held
		compared.uncompared, f.states[epoch] = false, &compared
	}
}

// beatenClaim is a history of the validator's own, in place of which the ledger has confirmed another.
type beatenClaim struct {
	inputs
	end   chain.StateRoot
	claim seatwire.Winner
	noted bool // It is only from the note of claims, so a false end is left to the check, which knows what an operator has cleared.
}

// noteBeaten follows the confirmation of a true end, and notes if another history has won that epoch or one that led to it.
func (f *follower) noteBeaten(last uint64) {
	if !f.states[last].uncompared {
		return
	}
	for epoch, own := range f.states {
		if epoch <= last && own.uncompared && f.agenda.beats(own.claim) {
			f.beaten[epoch] = beatenClaim{own.inputs, own.Root(), own.claim, false}
		}
	}
}

// noteBeatenClaims does the same for the noted claims, whose histories a restart has lost.
func (f *follower) noteBeatenClaims() {
	for _, c := range f.claims {
		if _, known := f.beaten[c.Inbox.Epoch]; !known && f.agenda.beats(c.history) {
			f.beaten[c.Inbox.Epoch] = beatenClaim{inputs{start: c.Start, inbox: c.Inbox}, c.End, c.history, true}
		}
	}
}

// compareHistories raises the alarm for a beaten claim once its inputs are known to be the ledger's.
// An equal end does not show that, since a restore may have put the same messages in another order.
func (f *follower) compareHistories() {
	for _, epoch := range slices.Sorted(maps.Keys(f.beaten)) {
		own := f.beaten[epoch]
		said, known := f.agenda.inputs(epoch)
		beaten := f.agenda.beats(own.claim)
		if beaten && !known {
			return // The alarm is to name the first.
		}
		delete(f.beaten, epoch)
		end, _ := f.agenda.end(epoch) // It is known whenever the inputs are.
		covered := f.evidence.covers(evidence{epoch: epoch, own: own.end, confirmed: end})
		if beaten && said.start == own.start && said.inbox == own.inbox && !covered && (!own.noted || end == own.end) {
			f.raiseAlarm(epoch, own.end, end)
		}
	}
}

// beats reports whether another claim is known to have won the epoch of one.
func (a agenda) beats(claim seatwire.Winner) bool {
	return slices.ContainsFunc(a.Winners, func(w seatwire.Winner) bool { return w.Beats(claim) })
}

// dropState lets go of the state after an epoch.
func (f *follower) dropState(epoch uint64) {
	f.distrustAfter(epoch)
	delete(f.states, epoch)
}

// distrustUncompared calls distrustAfter for each state before an epoch.
func (f *follower) distrustUncompared(before uint64) {
	for epoch := range f.states {
		if epoch < before {
			f.distrustAfter(epoch)
		}
	}
}

// distrustAfter gives up waiting to compare the end of a confirmed epoch. All that follows it then rests on the ledger's word, until a check has gone over it.
func (f *follower) distrustAfter(epoch uint64) {
	own := f.states[epoch]
	if !own.uncompared || epoch > f.agenda.Confirmed {
		return
	}
	f.markCompared(epoch)
	raise := func(b basis) basis { return basis{max(b.trusted, epoch), b.lie} }
	f.rebase(epoch+1, raise)
	for later, r := range f.runs {
		if later > epoch {
			r.basis = raise(r.basis)
		}
	}
	// A check that was under way may have begun after the epoch.
	if epoch <= f.check.trusted {
		f.endCheck()
		f.reached = nil
	}
}
