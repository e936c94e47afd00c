package forecast

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func TestVotesAreExpectedToPayInTheNextBlockUntilASeatIsLate(t *testing.T) {
	c := replicatest.Constants()
	c.Window, c.CensorshipBudget, c.AbsenceBudget, c.CloseBlocks = 200, 1, 1, 1
	c = chain.Continuous.Fill(c)
	c.Rules, c.VoteTicks = chain.KnownRules, 10
	l, err := ledger.New(replicatest.Genesis(t, c), nil)
	must(t, err)
	block := func(moves ...chain.Move) Outlook {
		d := l.Draft(0)
		for _, m := range moves {
			if reason := d.Try(chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: l.Height() + 1, Move: m}); reason != chain.OK {
				t.Fatal(reason)
			}
		}
		must(t, l.Apply(d.BuildAndUndo()))
		e, _ := l.Epoch(1)
		return Of(l, Observed{}).Outlook(e, 1, 0)
	}
	if o := block(chain.Withdraw{To: replicatest.Account(0), Amount: 1}); o.Expected != 2 || o.awaited != nil {
		t.Errorf("after the close it is %+v", o)
	}
	o := block(overlay.BlankClaim(c, 1, chain.StateRoot{'t'}))
	for range 50 {
		o = block()
	}
	if !slices.Contains(o.awaited, replicatest.Account(replicatest.Seated).String()) || o.Expected < c.Window || o.Expected > c.Window+4 {
		t.Errorf("while nobody votes it is %+v", o)
	}
}
