package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Old disks bring back a stolen key, from a time when the honest seat's bucket was empty. The thief votes with the liar in
// every block of the wait, and the owner repeats the rekey only once it has lost both its budgets.
func TestAKeyThatARestoreBringsBackSettlesNothing(t *testing.T) {
	c, truth, lie := leastWindow(), anyStory('t'), anyStory('x')
	for name, begin := range map[string]func(*world) chain.Entry{
		"the restore is known":    restored,
		"it looks like an outage": func(*world) chain.Entry { return outage() },
	} {
		t.Run(name, func(t *testing.T) {
			w := drained(t, c, liarSeat)
			w.closeWith(chain.Transfer{To: bob, Amount: 1})
			w.last(chain.OK, begin(w))
			steal := func(before ...chain.Entry) {
				entries := append(before, w.transfer(), w.votes(lie, honestSeat), w.votes(lie, liarSeat), settles(2, lie))
				if b, _ := w.try(entries...); b.Outcome.Confirmed != nil {
					t.Fatalf("block %d settles the lie", b.Height)
				}
			}
			for range c.CensorshipBudget + c.AbsenceBudget - 1 {
				steal()
			}
			w.last(chain.OK, w.entry(honest, chain.Rekey{Key: playing(9)}))
			for range 2 * c.Window {
				own := w.votes(truth, 9).Move.(chain.Tally)
				own.Signers[0].Seat = honestSeat
				steal(chain.Entry{Move: own})
			}
			if w.wantTokens(honest, c.WaitBucket().Tokens(0)); w.WaryTicks() > 0 {
				t.Error("the wait is not over")
			}
		})
	}
}
