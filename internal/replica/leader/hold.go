package leader

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// hold delays the pending terms, if they must wait. It follows the block's moves, since one of those may show that the escrow is short.
// The caller holds the ledger's lock.
func (l *Leader) hold(d *ledger.Draft, refused refusals) {
	rules := l.Applied.Ledger
	// Before edition 5 only a new era counts. From then on the rules see to an outage, unless the chain is hourly and so has no witnesses.
	outage, newEra := l.sinceLastBlock()
	c := rules.Constants()
	action, due := holdFor(rules, newEra || outage && c.Has(chain.Witnesses) && !c.Witnessed(), refused)
	if !due {
		return
	}
	if reason := d.Lead(chain.Hold{Height: rules.Height() + 1, Action: action}); reason != chain.OK {
		l.Log.Error("a block refuses its hold", "reason", reason)
	} else if action != chain.PauseNotice {
		l.Log.Warn("the notice of the pending amendment begins again", "amendment", rules.Amended().Serial, "now_clears_scratch", action == chain.UpgradeTerms)
	}
}

// refusals are what keeps users from leaving in one block of a notice.
type refusals struct {
	calls, withdrawals bool // The replicas' disks have no room for them.
	largeCalls         bool // The open epoch or the guard has none.
}

// refusalsBefore adds what the ledger shows before a block to the disks' refusals. Once a notice has run out there are none, since
// users have had all of it. A pause would then only keep the terms from the next close, and an epoch is fullest when it closes.
func refusalsBefore(l *ledger.Ledger, disks refusals) refusals {
	if l.Amended().NoticeLeft == 0 {
		return refusals{}
	}
	disks.largeCalls = !pool.RoomForCalls(l)
	return disks
}

// holdFor decides the hold of a block whose moves the ledger shows.
func holdFor(l *ledger.Ledger, blocksLost bool, refused refusals) (_ chain.HoldAction, due bool) {
	switch next := l.PendingTerms(); {
	case next == nil:
		return 0, false
	case l.Amended().NoticeLeft == 0 && !next.Constants.Has(chain.ClearedMemory) && guest.InheritsOpenScratch(l.Terms(), next):
		return chain.UpgradeTerms, true
	case blocksLost:
		// A cancellation may be among them, and so may the withdrawals of those who objected.
		return chain.RestartNotice, true
	case l.Amended().NoticeLeft == 0 && guest.ScratchIsUnstated(l.Terms(), next):
		// Keeping another's scratch is a theft, and clearing an application's own is a loss. Only the council knows which this is.
		return chain.PauseNotice, true
	case refused.withdrawals, refused.calls && guest.CallsMoveMoney(l.Terms().Guest):
		// It takes a call to get money out of an application.
		return chain.PauseNotice, true
	case refused.largeCalls && !l.InDebt() && guest.CallsMoveMoney(l.Terms().Guest) && (l.Shortfall() == 0 || !keepsHoldings(next)):
		// A thief can use up that room for as long as the escrow is short, so the application's next version must not wait for it.
		// With debts no repair does, since epochs go on closing, and each brings new room for which users can bid.
		return chain.PauseNotice, true
	default:
		// If a repair waited for the escrow too, a thief could keep it short with the broken guest for ever.
		return chain.PauseNotice, l.Shortfall() > 0 && !l.RepairIsPending()
	}
}

func keepsHoldings(next *chain.Terms) bool {
	return next.KeepScratch && guest.CallsMoveMoney(next.Guest)
}

// refuseEarlyTopUp keeps a top-up from the guest that a repair is to replace. From edition 5 the rules do so themselves.
func refuseEarlyTopUp(l *ledger.Ledger, e chain.Entry) chain.Reason {
	if pay, ok := e.Move.(chain.Pay); ok && pay.To == chain.Escrow && l.RepairIsPending() {
		return chain.RepairDue
	}
	return chain.OK
}
