package supply

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
)

// An epoch takes a block, and a state is recorded every 50. The replica has kept none before the height at which it is upgraded.
func TestTheFloorFollowsAStateAndLagsTheRetentionOnlyALittle(t *testing.T) { // bug 2667
	const span = 10_000
	for _, upgraded := range []uint64{0, 3 * span} {
		p := oldPlan{span: span, keptFrom: 1, recordGap: 100}
		if upgraded == 0 {
			p.states = []partstore.OldState{{Next: 1}}
		}
		for height := upgraded + 1; height < 8*span; height++ {
			if p.recorded = height / 50 * 50; p.recorded > upgraded {
				if s := (partstore.OldState{Epoch: p.recorded, Next: p.recorded + 1}); p.wants(s) {
					p.states = append(p.states, s)
				}
			}
			first := max(height, span+1) - span
			p.keptFrom = max(p.keptFrom, p.firstToKeep(first))
			p.states = slices.DeleteFunc(p.states, func(s partstore.OldState) bool { return s.Next < p.keptFrom })
			if p.keptFrom > first || first-p.keptFrom > span/oldStatesKept+50 || len(p.states) > oldStatesKept+2 {
				t.Fatalf("at block %d it keeps %d states, and the blocks from %d", height, len(p.states), p.keptFrom)
			}
			if first > upgraded+50 && p.states[0].Next != p.keptFrom {
				t.Fatalf("at block %d its floor is %d, and its first state is %+v", height, p.keptFrom, p.states[0])
			}
		}
	}
}

func TestNoMissingStateMakesAReplicaKeepFarMoreThanItsRetention(t *testing.T) {
	p := oldPlan{states: []partstore.OldState{{Epoch: 10, Next: 11}}, span: 1000, recorded: 5000, recordGap: 100}
	if kept := p.firstToKeep(4000); kept != 4000 {
		t.Errorf("it keeps the blocks from %d", kept)
	}
	// On a quiet chain the next record comes many blocks later, and none is missing.
	if p.recorded = 60; p.firstToKeep(4000) != 11 {
		t.Errorf("on a quiet chain it keeps the blocks from %d", p.firstToKeep(4000))
	}
}
