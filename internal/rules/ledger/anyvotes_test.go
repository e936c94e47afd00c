package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The honest seat loses its budgets in every span. The liar does all that it can without playing a game, in any order,
// and tries to settle a lie in every block. The world checks each block's undoing, its snapshot and its money.
func TestNoOrderOfVotesSettlesALie(t *testing.T) {
	c := voting()
	c.CensorshipBudget, c.AbsenceBudget, c.Window, c.DormantTicks, c.RecordEpochs, c.UnbondBlocks = 4, 6, 28, 28, 50, 100
	truth, lie := anyStory('t'), anyStory('x')
	for seed := range uint64(4) {
		rng, w := rand.New(rand.NewPCG(seed, 0)), pending(t, c, 1)
		lost := make([]bool, c.Bounds().BudgetTicks) // There is one for each of the last counted ticks.
		for range 250 {
			spent := len(slices.DeleteFunc(slices.Clone(lost[1:]), func(l bool) bool { return !l }))
			away := spent < 10 && rng.IntN(8) > 0
			entries := []chain.Entry{w.votes(truth, liarSeat), w.votes(lie, liarSeat), w.transfer()}
			for _, m := range []chain.Move{
				chain.Rekey{Key: playing(liarSeat)}, chain.Unstake{Amount: chain.WholeStake}, chain.Stake{Amount: 2 * bond},
			} {
				if rng.IntN(10) == 0 {
					entries = append(entries, w.entry(liar, m))
				}
			}
			for _, d := range w.Disputes() {
				if rng.IntN(3) == 0 {
					entries = append(entries, w.entry(liar, truth.claim(d.Game.Epoch())))
				}
			}
			rng.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
			if !away {
				entries = slices.Insert(entries, 0, w.votes(truth, honestSeat))
			}
			if rng.IntN(150) == 0 {
				entries = slices.Insert(entries, 0, restored(w))
			}
			for epoch := w.ConfirmedEpoch() + 1; epoch < w.OpenEpoch(); epoch++ {
				entries = append(entries, settles(epoch, lie), settles(epoch, truth))
			}
			counted := w.PaidEpoch()+1 < w.OpenEpoch()
			w.noTicks = rng.IntN(6) == 0
			b, _ := w.try(entries...)
			if counted && b.Tick {
				lost = append(lost[1:], away)
			}
			for _, won := range b.Outcome.Confirmations() {
				if won.End != truth.end {
					t.Fatalf("seed %d: block %d confirms a lie", seed, b.Height)
				}
			}
			if bucket := c.WaitBucket(); w.tokens(honest) < bucket.Tokens(0)-bucket.Cover {
				t.Fatalf("seed %d: after block %d the honest seat has %d tokens", seed, b.Height, w.tokens(honest))
			}
		}
		if w.ConfirmedEpoch() < 50 {
			t.Errorf("seed %d: only %d epochs were confirmed", seed, w.ConfirmedEpoch())
		}
	}
}
