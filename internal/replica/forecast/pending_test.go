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

const liar, honest = replicatest.Seated, replicatest.Seated + 1

// afterALie has two closed epochs, and a false claim about the first. The function adds a block with one move.
func afterALie(t *testing.T) (*ledger.Ledger, func(sender int, move chain.Move)) {
	c := replicatest.Constants()
	c.Window, c.CensorshipBudget, c.AbsenceBudget, c.Rules = 200, 1, 1, chain.DefaultRules
	c = chain.Continuous.Fill(c)
	g := replicatest.Genesis(t, c)
	g.Seats = append(g.Seats[:1], genesis.Seat{Account: honest, Stake: 3 * c.Bond})
	l, err := ledger.New(g, nil)
	must(t, err)
	block := func(sender int, move chain.Move) {
		d := l.Draft(0)
		if reason := d.Try(chain.Entry{Sender: replicatest.Account(sender), Expiry: l.Height() + 1, Move: move}); reason != chain.OK {
			t.Fatal(reason)
		}
		must(t, l.Apply(d.BuildAndUndo()))
	}
	closeEpoch := func() {
		for open := l.OpenEpoch(); l.OpenEpoch() == open; {
			block(liar, chain.Transfer{To: replicatest.Account(0), Amount: 1})
		}
	}
	closeEpoch()
	block(liar, overlay.BlankClaim(c, 1, chain.StateRoot{'l'}))
	closeEpoch()
	return l, block
}

func TestAStageDoesNotGoBackWhenTheTrueGameBegins(t *testing.T) { // bug 2641
	l, block := afterALie(t)
	var reached api.Stage
	claim := func(sender int, game uint64, end byte) (next uint64) {
		block(sender, overlay.BlankClaim(l.Constants(), game, chain.StateRoot{end}))
		second, _ := l.Epoch(2)
		stage := Of(l, Observed{}).Outlook(second, second.OpenedAt, 0).Stage
		if stage < reached {
			t.Errorf("claim %c takes it from %v to %v", end, reached, stage)
		}
		reached = stage
		_, claims := l.GameByID(game)
		return claims[len(claims)-1].Next
	}
	_, leading := l.GameByID(1)
	onAnother := claim(honest, 1, 'a')
	claim(honest, onAnother, 'b')
	claim(honest, onAnother, 'c')
	claim(liar, leading[0].Next, 'd')

	second, _ := l.Epoch(2)
	bare := Of(l, Observed{})
	bare.later = []contest{{}} // So it is once every claim about the second epoch has lost with its parent.
	if o := bare.Outlook(second, second.OpenedAt, 0); o.Stage != api.Stage_STAGE_CLAIMED {
		t.Errorf("with all its claims lost, its owner is told %+v", o)
	}
	first, _ := l.Epoch(1)
	if o := bare.Outlook(first, first.OpenedAt, 0); o.Stage != api.Stage_STAGE_DISPUTED {
		t.Errorf("of the first epoch, its owner is told %+v", o)
	}
}

func TestAnEpochIsClaimedThoughNobodyHasBuiltOnTheLieThatLeads(t *testing.T) { // bug 2343
	l, block := afterALie(t)
	c := l.Constants()
	block(honest, overlay.BlankClaim(c, 1, chain.StateRoot{'t'}))
	_, claims := l.GameByID(1)
	block(honest, overlay.BlankClaim(c, claims[1].Next, chain.StateRoot{'u'}))

	second, _ := l.Epoch(2)
	if o := Of(l, Observed{}).Outlook(second, second.OpenedAt, 0); o.Stage != api.Stage_STAGE_CLAIMED || o.Delayed() {
		t.Errorf("its owner is told %+v", o)
	}
}
