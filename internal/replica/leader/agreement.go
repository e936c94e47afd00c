package leader

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// These are the leader's own two entries in a block of a continuous chain. The caller holds the ledger's lock.

// callRoll begins a block.
//
// A term's first block lists only seats that are silent already, and is then no tick. So it adds to no silence, and wakes no dead seat.
func (l *Leader) callRoll(d *ledger.Draft, lane hearing.Lane, restored bool) {
	rules := l.Applied.Ledger
	if !rules.Constants().Continuous() {
		return
	}
	roll := chain.Roll{Height: rules.Height() + 1}
	if restored {
		roll.Restored = true
	} else if rules.Played().Voting() {
		return // The rules see for themselves who is late.
	} else {
		for _, s := range rules.Seats() {
			if !lane.Present.Has(s.Key) && (!lane.First || s.Silent > 0) {
				roll.Absent = append(roll.Absent, s.Account)
			}
		}
		if len(roll.Absent) == 0 {
			return
		}
		if lane.First {
			d.WithholdTick()
		}
	}
	if reason := d.Lead(roll); reason != chain.OK {
		l.Log.Error("a block refuses its roll", "reason", reason)
	}
}

// agree ends a block with an agreement, if every seat that is awake has endorsed one claim.
func (l *Leader) agree(d *ledger.Draft, endorsements hearing.Endorsements) {
	rules := l.Applied.Ledger
	if len(endorsements) == 0 || rules.Game() == nil || !rules.Played().Continuous() || rules.Played().Voting() {
		return
	}
	a, complete := agreementOf(d.Awake(), endorsements, rules.Endorsement)
	if !complete {
		return
	}
	// The claim may be yet to come, and a ledger that has been restored takes no agreement for a while.
	if reason := d.Lead(a); reason != chain.OK && reason != chain.UnknownNode && reason != chain.Early {
		l.Log.Error("a block refuses an agreement", "epoch", a.Epoch, "reason", reason)
	}
}

// agreementOf takes only endorsements of the ledger's own statement, by the keys that the seats have now. Their call may be older than either.
func agreementOf(awake []ledger.Seat, endorsements hearing.Endorsements, statementOf func(chain.Span) chain.Endorsement) (a chain.Agreement, complete bool) {
	if len(awake) == 0 {
		return a, false
	}
	statement := statementOf(endorsements[awake[0].Key].Statement.Span)
	a.Epoch, a.Span = statement.Epoch, statement.Span
	for _, s := range awake {
		e := endorsements[s.Key]
		if e.Statement != statement || e.Playing != s.Playing {
			return a, false
		}
		a.Signers = append(a.Signers, chain.Signer{Seat: s.Account, Signature: e.Signature})
	}
	return a, true
}
