package forecast

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func TestAForecastCountsTheWaitForARecord(t *testing.T) { // bug 2108
	c := replicatest.Constants()
	c.Window, c.CensorshipBudget, c.AbsenceBudget = 60, 1, 1
	c = chain.Continuous.Fill(c)
	c.Rules, c.PipelineTicks, c.RecordEpochs = chain.ClearingRules, 0, 2
	l, err := ledger.New(replicatest.Genesis(t, c), nil)
	must(t, err)
	outlook := func() Outlook {
		f := Of(l, Observed{})
		return f.Outlook(f.Open, f.Open.OpenedAt, 0)
	}
	for l.OpenEpoch() <= l.RecordedEpoch()+2*c.RecordEpochs {
		agreedBlock(t, l, l.TargetEpoch())
	}
	agreedBlock(t, l, l.TargetEpoch())
	told := outlook()
	for open := l.OpenEpoch(); l.OpenEpoch() == open; {
		agreedBlock(t, l, l.TargetEpoch())
	}
	if closed := l.Height(); told.Delayed() || told.Latest != closed+Promise(c) || told.Expected != closed+2 || !strings.Contains(told.Why, "recorded") {
		t.Errorf("it closed in block %d, and its owner was told %+v", closed, told)
	}

	for range 2 * c.Window {
		agreedBlock(t, l, 0)
	}
	if told = outlook(); told.Expected != 0 || !strings.Contains(told.Why, "recorded") {
		t.Errorf("while no state is recorded, its owner is told %+v", told)
	}
}

// agreedBlock has a message, confirms any pending epoch, and records a state if it may.
func agreedBlock(t *testing.T, l *ledger.Ledger, record uint64) {
	d := l.Draft(0)
	d.Record(record)
	entry := chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: l.Height() + 1, Move: chain.Transfer{To: replicatest.Account(0), Amount: 1}}
	taken := d.Try(entry) == chain.OK
	if game := l.Game(); game != nil {
		claim := overlay.BlankClaim(l.Constants(), game.Epoch(), chain.StateRoot{1})
		entry.Move = claim
		signer := chain.Signer{Seat: replicatest.Seated, Signature: l.Endorsement(claim.Span).Sign(replicatest.Secret(replicatest.Seated))}
		taken = taken && d.Try(entry) == chain.OK && d.Lead(chain.Agreement{Epoch: l.ConfirmedEpoch() + 1, Span: claim.Span, Signers: []chain.Signer{signer}}) == chain.OK
	}
	if must(t, l.Apply(d.BuildAndUndo())); !taken {
		t.Fatalf("block %d refused a move", l.Height())
	}
}
