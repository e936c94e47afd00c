package leader

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The second seat is new. No block of these tests is a tick, so its bucket stays empty.
const promptSeat, drySeat = replicatest.Seated, 1

type twoSeats struct {
	*testing.T
	rules *ledger.Ledger
	lead  *Leader
}

// newTwoSeats has settled epoch 1 without the dry seat.
func newTwoSeats(t *testing.T) twoSeats {
	c := replicatest.Constants()
	c.Rules, c.Bond = chain.KnownRules, replicatest.Funds
	l, err := ledger.New(replicatest.Genesis(t, chain.Continuous.Fill(c)), nil)
	must(t, err)
	s := twoSeats{t, l, New(Config{Applied: &applied.Chain{Ledger: l}, Log: slog.New(slog.DiscardHandler)}, 1)}
	must(t, l.Apply(s.block(drySeat, chain.Stake{Amount: c.Bond})))
	must(t, l.Apply(s.block(promptSeat, chain.Transfer{To: replicatest.Account(2), Amount: 1})))
	must(t, l.Apply(s.block(0, nil, s.vote(1, promptSeat))))
	if l.ConfirmedEpoch() != 1 || l.PaidEpoch() != 1 {
		t.Fatalf("epoch %d is confirmed, and %d paid", l.ConfirmedEpoch(), l.PaidEpoch())
	}
	return s
}

// block builds one as the leader does, with at most one move and some votes.
func (s twoSeats) block(sender int, move chain.Move, votes ...hearing.Entry) *chain.Block {
	d := s.rules.Draft(0)
	d.WithholdTick()
	if move != nil {
		if reason := d.Try(chain.Entry{Sender: replicatest.Account(sender), Expiry: 9, Salt: s.rules.Height(), Move: move}); reason != chain.OK {
			s.Fatal(reason)
		}
	}
	s.lead.tally(d, votes)
	s.lead.settle(d, hearing.Lane{MaySettle: true})
	return d.BuildAndUndo()
}

func (s twoSeats) vote(epoch uint64, seat int) hearing.Entry {
	e, _ := s.rules.Epoch(epoch)
	vote := chain.Vote{First: epoch, Start: e.Start, Epochs: []chain.VotedEpoch{{Inputs: s.rules.InputsOf(epoch), End: chain.StateRoot{byte(epoch)}}}}
	signer := chain.Signer{Signature: vote.Sign(s.rules.ID(), replicatest.Secret(seat))}
	return hearing.Entry{Seat: replicatest.Account(seat), Playing: replicatest.Account(seat), Move: chain.Tally{Vote: vote, Signers: []chain.Signer{signer}}}
}

// Bugs 5000 and 5001.
func TestTheLeaderWaitsForASeatWithNoTokenThatHasVotedForTheConfirmedEnd(t *testing.T) {
	s := newTwoSeats(t)
	must(t, s.rules.Apply(s.block(0, nil, s.vote(1, drySeat))))
	closing := s.block(promptSeat, chain.Transfer{To: replicatest.Account(2), Amount: 1})
	if o, _ := offerOf(s.rules, closing); !slices.Contains(o.Awaited, replicatest.Account(drySeat)) {
		t.Errorf("the offer goes to %v", o.Awaited)
	}
	must(t, s.rules.Apply(closing))
	must(t, s.rules.Apply(s.block(0, nil, s.vote(2, promptSeat))))
	if _, allowed := s.rules.Settlement(); !allowed || s.rules.ConfirmedEpoch() != 1 {
		t.Fatalf("epoch %d is confirmed, and it is %t that the rules would take a settlement", s.rules.ConfirmedEpoch(), allowed)
	}
	if must(t, s.rules.Apply(s.block(0, nil, s.vote(2, drySeat)))); s.rules.ConfirmedEpoch() != 2 {
		t.Error("both have voted, and nothing is settled")
	}
}

func TestNoAppendixPassesOverASeatThatItsOwnBlockHasBroughtBack(t *testing.T) {
	for _, back := range []bool{false, true} {
		s := newTwoSeats(t)
		var votes []hearing.Entry
		if back {
			votes = append(votes, s.vote(1, drySeat))
		}
		b := s.block(promptSeat, chain.Transfer{To: replicatest.Account(2), Amount: 1}, votes...)
		o, worthwhile := offerOf(s.rules, b)
		if !worthwhile || len(o.Awaited) != 1 {
			t.Fatalf("the offer goes to %v", o.Awaited)
		}
		vote := chain.Vote{First: o.Epoch, Start: o.Start, Epochs: []chain.VotedEpoch{{Inputs: o.Inputs, End: chain.StateRoot{2}}}}
		accepted := &hearing.Acceptance{Vote: vote, Signatures: map[chain.Key]chain.Signature{o.Awaited[0]: vote.Sign(s.rules.ID(), replicatest.Secret(promptSeat))}}
		longer, err := s.rules.Append(b, func(d *ledger.Draft) { appendVotes(s.rules, d, accepted) })
		if settled := err == nil && longer.Outcome.SettlesOwn(); settled == back {
			t.Errorf("it is %t that the seat is back, and %t that the appendix settles: %v", back, settled, err)
		}
	}
}
