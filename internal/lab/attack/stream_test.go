package attack

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func streamed(t *testing.T, bits int) chain.Constants {
	c := small(bits)
	if c.Rules = chain.StreamRules; !c.Streamed() {
		t.Fatalf("2^%d leaves are not streamed", bits)
	}
	return c
}

// At 14 bits the last split publishes two frames.
func TestStreamedFramesStandEveryKindPlaceAndTactic(t *testing.T) {
	for _, bits := range []int{14, 32} {
		for _, place := range all[Place](placeWords) {
			t.Run(fmt.Sprint(bits, place), func(t *testing.T) {
				var groups []Group
				for _, tactic := range all[Tactic](tacticWords[:VoteOnly]) { // An hourly chain has no votes.
					groups = append(groups, Group{Claims: 8, LieAt: []Place{place}, LieKind: all[Kind](kindWords), Tactics: []Tactic{tactic}})
				}
				w := newWorld(t, streamed(t, bits), groups...)
				if w.truthWon(w.run()); w.falseMax > w.constants.PathMoves()*w.constants.TicksPerMove || !w.truths[1].Inputs().Streamed {
					t.Errorf("a lie reached %d, or the truth is not streamed", w.falseMax)
				}
			})
		}
	}
}

func TestALieAtEveryLeafOfAStreamedHistory(t *testing.T) {
	c := streamed(t, 12)
	c.ClaimQuota = 32
	w := newWorld(t, c, Group{Lies: 1 << 12, LieKind: []Kind{Garbage, Steal, WrongLength}})
	outcomes := w.run()
	if w.truthWon(outcomes); outcomes[0].Lies != 1<<12 || outcomes[0].Refused[chain.BadProof] > 0 {
		t.Errorf("%+v", outcomes[0])
	}
}

func TestNestedLiesProveStreamedSealsWithNoLargerWitness(t *testing.T) {
	const claims = 45
	w := newWorld(t, streamed(t, 32), Group{Claims: claims, LieAt: []Place{Nested}, LieKind: all[Kind](kindWords), Tactics: []Tactic{Prove}})
	if sizes, outcomes := witnessSizes(w); len(sizes) != claims-1 || slices.Max(sizes) != trace.MaxWitnessSize || outcomes[0].Refused[chain.BadProof] > 0 {
		t.Errorf("the liars' witnesses had %v bytes: %+v", sizes, outcomes[0])
	}
}
