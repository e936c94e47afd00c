package forecast

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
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

// Bug 5000 has users wait for a seat whose bucket is empty. Just after one epoch is confirmed, the next is no likelier to be prompt.
func TestASlowSeatThatHasRunDryIsNamedEvenJustAfterAConfirmation(t *testing.T) {
	const prompt, slow, lag = replicatest.Seated, 1, 60
	c := replicatest.Constants()
	c.Rules, c.Bond = chain.KnownRules, replicatest.Funds
	g := replicatest.Genesis(t, chain.Continuous.Fill(c))
	g.Seats = append(g.Seats, genesis.Seat{Account: slow, Stake: c.Bond})
	must(t, g.Finalize())
	l, err := ledger.New(g, nil)
	must(t, err)
	for l.Height() < 700 {
		d := l.Draft(0)
		_ = d.Try(chain.Entry{Sender: replicatest.Account(2), Expiry: l.Height() + 1, Move: chain.Transfer{To: replicatest.Account(3), Amount: 1}})
		for seat, after := range []uint64{prompt: 1, slow: lag} {
			vote := chain.Vote{First: l.ConfirmedEpoch() + 1, Start: l.ConfirmedState()}
			for e, _ := l.Epoch(vote.First); e.ClosedAt > 0 && e.ClosedAt+after <= l.Height()+1; e, _ = l.Epoch(e.Number + 1) {
				vote.Epochs = append(vote.Epochs, chain.VotedEpoch{Inputs: l.InputsOf(e.Number), End: chain.StateRoot{'t'}})
			}
			// The rules refuse a vote that adds nothing.
			_ = d.Lead(chain.Tally{Vote: vote, Signers: []chain.Signer{{Seat: chain.Account(seat), Signature: vote.Sign(l.ID(), replicatest.Secret(seat))}}})
		}
		if m, due := l.AwaitedSettlement(); due {
			_ = d.Lead(m)
		}
		must(t, l.Apply(d.BuildAndUndo()))
		e, _ := l.Epoch(l.OpenEpoch())
		o := Of(l, Observed{}).Outlook(e, l.Height(), 0)
		if l.Height() > 600 && (!strings.Contains(o.Why, replicatest.Account(slow).String()) || o.Expected < l.Height()+lag) {
			t.Fatalf("at block %d it is %+v", l.Height(), o)
		}
	}
	if got := l.Timeliness()(l.Seats()[slow]); got.Tokens > 0 || !got.Awaited || got.OwedBlocks < lag-30 || got.OwedBlocks >= lag {
		t.Errorf("the slow seat stands at %+v", got)
	}
}
