package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// outvotes plays an honest seat whose votes always take so many ticks, and reports whether a lie was settled.
// The liar votes for a lie in every epoch that it can, or else for the truth, and closes epochs when it likes.
func outvotes(t *testing.T, c chain.Constants, lag uint64, closes func() bool) bool {
	w, truth, lie := pending(t, c, 1), anyStory('t'), anyStory('x')
	for range 600 {
		first, executed := w.ConfirmedEpoch()+1, 0
		for number := first; number < w.OpenEpoch(); number++ {
			if e, _ := w.Epoch(number); e.ClosedAt+lag <= w.Height()+1 {
				executed++
			}
		}
		entries := []chain.Entry{w.votes(truth, liarSeat)}
		if w.tokens(honest) == 0 {
			entries = []chain.Entry{w.entry(liar, chain.Rekey{Key: playing(liarSeat)}), w.votes(lie, liarSeat)}
		}
		if executed > 0 {
			entries = append(entries, w.tally(w.ballot(first, slices.Repeat([]story{truth}, executed)...), honestSeat))
		}
		if closes() {
			entries = append(entries, w.transfer())
		}
		b, _ := w.try(append(entries, settles(first, lie), settles(first, truth))...)
		if won := b.Outcome.Confirmed; won != nil && won.End == lie.end {
			return true
		}
	}
	return false
}

// The limit is that of docs/votes.md. One tick more loses the veto, so the liar is strong enough.
func TestASlowSeatKeepsItsVetoUpToTheStatedLag(t *testing.T) { // bug 3181
	for _, test := range []struct{ grace, spacing, most uint64 }{{4, 10, 5}, {6, 6, 7}} {
		c := voting()
		c.CensorshipBudget, c.AbsenceBudget, c.Window, c.DormantTicks, c.RecordEpochs = 4, 6, 30, 30, 50
		c.VoteTicks, c.PipelineTicks = test.grace, test.spacing
		b := c.WaitBucket()
		span := b.Token + b.Refill
		if most := min(test.grace+test.spacing*b.Refill/span, test.grace*span/b.Token); most != test.most {
			t.Errorf("%+v: the formula gives %d", test, most)
		}
		rng := rand.New(rand.NewPCG(1, 0))
		for _, oneIn := range []int{1, 3} {
			if outvotes(t, c, test.most, func() bool { return rng.IntN(oneIn) == 0 }) {
				t.Errorf("%+v: it is outvoted, with a message in one block of %d", test, oneIn)
			}
		}
		if !outvotes(t, c, test.most+1, func() bool { return true }) {
			t.Errorf("%+v: a slower seat is never outvoted", test)
		}
	}
}

// Neither a stranger, a seat nor the leader can use a tally or a settlement, however well it is signed.
func TestWithVotesOffATallyChangesNothing(t *testing.T) {
	hourly := small()
	hourly.Rules = chain.KnownRules
	for c, epochs := range map[chain.Constants]int{beforeVotes(): 2, hourly: 1} {
		w, plain, truth, rules := pending(t, c, epochs), pending(t, c, epochs), anyStory('t'), c.Rules
		for _, e := range []chain.Entry{w.votes(truth, honestSeat, liarSeat), {Move: chain.Tally{}}, settles(1, truth), {Move: chain.Settlement{}}} {
			sent := chain.Envelope{Chain: w.ID(), Expiry: w.Height() + 1, Moves: []chain.Move{e.Move}}.Sign(secretOf(byte(liarSeat)))
			if _, reason := chain.DecodeEnvelope(sent.Encode()); reason != chain.Malformed || w.Screen(w.entry(liar, e.Move)) != chain.Malformed {
				t.Errorf("edition %d takes a %s from a user", rules, e.Move.Kind())
			}
			got := w.last(chain.Malformed, e)
			if want, _ := plain.try(); got.Hash() != want.Hash() || !slices.Equal(w.Snapshot(), plain.Snapshot()) {
				t.Errorf("in edition %d, a refused %s has changed the ledger", rules, e.Move.Kind())
			}
		}
	}
}
