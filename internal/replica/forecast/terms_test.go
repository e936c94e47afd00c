package forecast

import (
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Bugs 1103 and 1366. The one seat claims and signs each epoch at once, and each state is recorded as soon as the rules let it.
func TestTheFirstEpochOfNewTermsKeepsItsForecast(t *testing.T) {
	c := replicatest.Constants()
	c.Window, c.CensorshipBudget, c.AbsenceBudget, c.Seats, c.ClaimQuota = 60, 1, 1, 1, 1
	c.Rules = chain.ProgressRules // It signs agreements.
	c = chain.Continuous.Fill(c)
	var longest uint64
	for c.UnbondBlocks = 1; c.UnbondBlocks < 4*c.RecordEpochs; c.UnbondBlocks += 15 {
		fee, game := c, c
		fee.AccountFee++
		game.Bond--
		for next, bound := range map[chain.Constants]uint64{fee: Promise(c), game: SwitchBound(c, game)} {
			told, saved, paid := forecastsAcrossASwitch(t, c, next)
			longest = max(longest, uint64(len(told)))
			for _, o := range told {
				if o.Delayed() || o.Latest < paid || o.Latest > min(told[0].Latest, saved+bound) || o.Expected+3 < paid || o.Expected > paid+3 {
					t.Fatalf("after a notice of %d it can be paid in block %d, and its owner is told %+v", c.UnbondBlocks, paid, o)
				}
			}
		}
	}
	if longest > 6 { // Two records, a close and a claim take no more.
		t.Errorf("an epoch waited for %d blocks", longest)
	}
}

func TestTheStatedWaitForANewGameIs2000Blocks(t *testing.T) {
	if c := chain.ReferenceContinuous(); SwitchBound(c, c) != 2000 {
		t.Errorf("it is %d", SwitchBound(c, c))
	}
}

// forecastsAcrossASwitch follows a withdrawal of the first block of new terms, until its epoch is confirmed.
func forecastsAcrossASwitch(t *testing.T, c, amended chain.Constants) (told []Outlook, saved, paid uint64) {
	g := replicatest.Genesis(t, c)
	g.Authority = replicatest.Account(0)
	l, err := ledger.New(g, nil)
	must(t, err)
	next := g.Terms()
	next.Constants = amended
	amend := chain.Amend{Serial: 1, Terms: next.Encode()}
	amend.Approvals = []chain.Approval{{Key: replicatest.Account(0), Signature: chain.Signature(ed25519.Sign(replicatest.Secret(0), amend.ToSign(g.ID())))}}
	for {
		moves, agreement := []chain.Move{amend, chain.Transfer{To: replicatest.Account(0), Amount: 1}}, chain.Agreement{}
		if game := l.Game(); game != nil {
			claim := overlay.BlankClaim(c, game.Epoch(), chain.StateRoot{1})
			e := l.Endorsement(claim.Span)
			moves, agreement = append(moves, claim), chain.Agreement{Epoch: e.Epoch, Span: e.Span, Signers: []chain.Signer{{Seat: replicatest.Seated, Signature: e.Sign(replicatest.Secret(replicatest.Seated))}}}
		}
		d := l.Draft(0)
		d.Record(l.TargetEpoch())
		for _, m := range moves {
			_ = d.Try(chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: l.Height() + 1, Move: m}) // The amendment is taken only once.
		}
		_ = d.Lead(agreement) // It is refused if there is no game.
		must(t, l.Apply(d.BuildAndUndo()))
		switch first, opened := l.Epoch(l.Amended().InForce.Since); {
		case first.ConfirmedAt > 0:
			return told, first.OpenedAt, first.ConfirmedAt + 1
		case opened:
			told = append(told, Of(l, Observed{}).Outlook(first, first.OpenedAt, 0))
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
