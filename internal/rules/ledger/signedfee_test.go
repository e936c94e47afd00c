package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Bug 2011. The first amendment also brings the edition.
func TestAMoveThatNamesNoBlockPaysNoFeeThatRoseAfterItWasSigned(t *testing.T) {
	c := small()
	c.MoveLifetime = 200
	w := newWorld(t, c)
	latest := func() uint64 { return w.Height() + 1 + c.MoveLifetime }
	pays := func(expiry, want uint64) {
		t.Helper()
		e := w.entry(bob, chain.Pay{To: alice, Amount: 1})
		e.Expiry = expiry
		w.restart()
		if got := w.last(chain.OK, e).Outcome.Charges[0].Fee; got != want {
			t.Errorf("in block %d, a move that expires at %d pays %d, and not %d", w.Height(), expiry, got, want)
		}
	}
	w.enact(func(t *chain.Terms) { t.Constants.Rules, t.Constants.MoveFee = chain.KnownRules, 10 })
	afterFirst := latest()
	pays(afterFirst-1, 1)
	pays(afterFirst, 10)
	w.win()
	w.record(1)
	w.enact(func(t *chain.Terms) { t.Constants.MoveFee = 100 })
	afterSecond := latest()
	pays(afterFirst-1, 1)
	pays(afterSecond-1, 10)
	pays(afterSecond, 100)
	for w.Height()+2 < afterSecond {
		w.try()
	}
	pays(afterSecond-1, 10)
	pays(w.Height()+1, 100)
}
