package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The ledger asks this for each top-up that it refuses. Allocations stand for the work, since each window that is tried makes some.
func TestTellingARepairCostsNothingOnATightChain(t *testing.T) { // bug 3522
	c := chain.ReferenceContinuousOf(chain.ProgressRules)
	c.Bond, c.CensorshipBudget = bond, 167
	w := newWorld(t, c)
	w.expect(chain.OK, stranger, w.amendment(w.proposal(func(next *chain.Terms) {
		next.Constants.Rules, next.WriteOff = chain.KnownRules, []chain.Key{alice}
		next.Constants = next.Constants.WithWindowForVotes()
	}), authority))
	for _, when := range []string{"once it is announced", "after a restart"} {
		var pending bool
		if cost := testing.AllocsPerRun(5, func() { pending = w.RepairIsPending() }); cost > 0 || !pending {
			t.Errorf("%s, it makes %.0f allocations, and says %t", when, cost, pending)
		}
		w.reload()
	}
}
