package leader

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
)

func TestARekeysBlockSettlesByTheNewKeysVoteAndNeverByTheOldOnes(t *testing.T) {
	const old, next, other = replicatest.Seated, 1, 2
	for name, c := range map[string]struct {
		named, signer int // The owner names the first key, and the second has signed in the name of the next.
		settled       bool
	}{
		"the next key is named": {next, next, true},
		"its vote is forged":    {next, other, false},
		"another key is named":  {other, next, false},
	} {
		constants := replicatest.Constants()
		constants.Rules = chain.KnownRules
		r := unplugged(t, chain.Continuous.Fill(constants))
		l, lead, owner := r.Applied.Ledger, New(r, 1), replicatest.Account(old)
		for l.OpenEpoch() == 1 {
			d := l.Draft(0)
			_ = d.Try(chain.Entry{Sender: owner, Expiry: 9, Salt: l.Height(), Move: chain.Withdraw{To: owner, Amount: 1}}) // No epoch closes if all are refused.
			must(t, l.Apply(d.BuildAndUndo()))
		}
		vote := chain.Vote{First: 1, Start: l.ConfirmedState(), Epochs: []chain.VotedEpoch{{Inputs: l.InputsOf(1), End: chain.StateRoot{1}}}}
		signedBy := func(key int) chain.Tally {
			return chain.Tally{Vote: vote, Signers: []chain.Signer{{Signature: vote.Sign(l.ID(), replicatest.Secret(key))}}}
		}
		lane := hearing.Lane{Tick: true, MaySettle: true, Votes: []hearing.Entry{
			{Seat: owner, Playing: owner, Move: signedBy(old)},
			{Seat: owner, Playing: replicatest.Account(next), Move: signedBy(c.signer), Unchecked: true},
		}}

		d := l.Draft(0)
		refused := lead.place(d, lane)
		if reason := d.Try(chain.Entry{Sender: owner, Expiry: 9, Move: chain.Rekey{Key: replicatest.Account(c.named)}}); reason != chain.OK {
			t.Fatal(reason)
		}
		refused = lead.tally(d, lane.Votes) || refused
		lead.settle(d, lane)
		if b := d.BuildAndUndo(); refused || !b.Tick || (b.Outcome.Confirmed != nil) != c.settled {
			t.Errorf("%s: the block confirms %+v, and it is %t that it is a tick", name, b.Outcome.Confirmed, b.Tick)
		}
	}
}
