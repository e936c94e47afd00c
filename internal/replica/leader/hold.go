package leader

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// mayHold reports whether the ledger would go on after a hold in the next block. While terms are pending, it waits until that is known.
// Until most replicas are upgraded a notice thus runs as it does whenever one of the others leads.
func (l *Leader) mayHold(ctx context.Context, ask func() hearing.Upgrade) (bool, error) {
	var pending bool
	l.Applied.Look(func(l *ledger.Ledger) { pending = l.PendingTerms() != nil })
	for {
		if u := ask(); u != hearing.UpgradeUnknown || !pending {
			return u == hearing.MostKnowHolds, nil
		}
		if err := l.gather(ctx, time.After(l.BlockTime/16)); err != nil {
			return false, err
		}
	}
}

// hold delays the pending terms, if they must wait. It follows the block's moves, since one of those may show that the escrow is short.
// The caller holds the ledger's lock.
func (l *Leader) hold(d *ledger.Draft) {
	rules := l.Applied.Ledger
	// Only a new era counts. If any outage did, each power cut would cost an amendment its whole notice.
	newEra := consensus.Position{Term: l.term}.Era() != l.Applied.Era
	action, due := holdFor(rules, newEra, refusals{calls: l.Room.Refusing(), withdrawals: l.Room.RefusingWithdrawals()})
	if !due {
		return
	}
	if reason := d.Lead(chain.Hold{Height: rules.Height() + 1, Action: action}); reason != chain.OK {
		l.Log.Error("a block refuses its hold", "reason", reason)
	} else if action != chain.PauseNotice {
		l.Log.Warn("the notice of the pending amendment begins again", "amendment", rules.Amended().Serial, "now_clears_scratch", action == chain.UpgradeTerms)
	}
}

// refusals are the moves for which the replicas' disks have no room.
type refusals struct{ calls, withdrawals bool }

// holdFor decides the hold of a block whose moves the ledger shows.
func holdFor(l *ledger.Ledger, blocksLost bool, refused refusals) (_ chain.HoldAction, due bool) {
	switch next := l.PendingTerms(); {
	case next == nil:
		return 0, false
	case l.Amended().NoticeLeft == 0 && next.Constants.Rules < chain.ClearingRules && guest.InheritsOpenScratch(l.Terms(), next):
		// This waits for the last block, since replicas of an older release stop at a hold.
		return chain.UpgradeTerms, true
	case blocksLost:
		// A cancellation may be among them, and so may the withdrawals of those who objected.
		return chain.RestartNotice, true
	case refused.withdrawals, refused.calls && !guest.IsBuiltIn(l.Terms().Guest):
		// It takes a call to get money out of an application.
		return chain.PauseNotice, true
	default:
		// If a repair waited for the escrow too, a thief could keep it short with the broken guest for ever.
		return chain.PauseNotice, l.Shortfall() > 0 && !next.OnlyReplacesGuestOf(l.Terms())
	}
}
