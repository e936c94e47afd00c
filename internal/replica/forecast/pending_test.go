package forecast

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func TestAnEpochIsClaimedThoughNobodyHasBuiltOnTheLieThatLeads(t *testing.T) { // bug 2343
	const liar, honest = replicatest.Seated, replicatest.Seated + 1
	c := replicatest.Constants()
	c.Window, c.CensorshipBudget, c.AbsenceBudget = 200, 1, 1
	c = chain.Continuous.Fill(c)
	g := replicatest.Genesis(t, c)
	g.Seats = append(g.Seats[:1], genesis.Seat{Account: honest, Stake: c.Bond})
	l, err := ledger.New(g, nil)
	must(t, err)
	block := func(sender int, move chain.Move) {
		d := l.Draft()
		if reason := d.Try(chain.Entry{Sender: replicatest.Account(sender), Expiry: l.Height() + 1, Move: move}); reason != chain.OK {
			t.Fatal(reason)
		}
		must(t, l.Apply(d.BuildAndUndo(0)))
	}
	closeEpoch := func() {
		for open := l.OpenEpoch(); l.OpenEpoch() == open; {
			block(liar, chain.Transfer{To: replicatest.Account(0), Amount: 1})
		}
	}
	closeEpoch()
	block(liar, overlay.BlankClaim(c, 1, chain.StateRoot{'l'}))
	closeEpoch()
	block(honest, overlay.BlankClaim(c, 1, chain.StateRoot{'t'}))
	_, claims := l.GameByID(1)
	block(honest, overlay.BlankClaim(c, claims[1].Next, chain.StateRoot{'u'}))

	second, _ := l.Epoch(2)
	if o := Of(l, Observed{}).Outlook(second, second.OpenedAt, 0); o.Stage != api.Stage_STAGE_CLAIMED || o.Delayed() {
		t.Errorf("its owner is told %+v", o)
	}
}
