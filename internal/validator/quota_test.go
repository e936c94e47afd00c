package validator_test

import (
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The games of the old terms go by the old bond (bug 2006).
func TestASeatNeedsTheOldBondWhileAnOldGameIsOpen(t *testing.T) {
	play(t, func(w *world) {
		w.amend(func(c *chain.Constants) { c.Bond = 1000 }, guest.ELF())
		w.busyUntil(200, func(progress) (inForce bool) {
			w.Look(func(l *ledger.Ledger) { inForce = l.Amended().InForce.Since > 0 })
			return inForce
		})
		w.offer(firstUser, chain.Stake{Amount: 1000})
		w.block()
		o, _ := w.options()
		o.Seat = w.Seat(w.secrets[firstUser])
		p := w.start(o)
		w.block()
		w.expectMetrics(p, "ready 0", "defending 0", "stake_short 1", "seatless 0")
	}, continuous, func(c *chain.Constants) { c.UnbondBlocks = 4 })
}

// A copy of the playing key has put a bond on a lie (bug 2006).
func TestASeatWhoseQuotaIsBurntIsUnreadyBeforeItsNextClaim(t *testing.T) {
	play(t, func(w *world) {
		w.othersAgree()
		w.startAfresh()
		w.closeBusyEpoch()
		w.lieInTheNewestGame(firstLiar, 0)
		w.decide()
		o, _ := w.options()
		o.Seat = w.Seat(w.secrets[firstLiar])
		p := w.start(o)
		w.blocks(2)
		if err := p.Ready(); !errors.Is(err, chain.OverQuota) {
			w.Errorf("it says %v", err)
		}
	}, continuous, func(c *chain.Constants) { c.ClaimQuota = 1 })
}
