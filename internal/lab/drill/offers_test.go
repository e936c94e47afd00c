package drill

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

func TestAnAnswerWaitsUntilTheDirectorHasActedOnItsBlock(t *testing.T) {
	fault := scenario.Fault{Epoch: 1, On: scenario.FirstRival, Who: []scenario.Who{{Role: scenario.Honest, Number: 1}}}
	d := newDirector(t.Context(), &stage{Scenario: new(scenario.Scenario), stuffer: new(attack.Stuffer)})
	b := newBout(0)
	d.disputes = []*dispute{b.dispute}
	answer := []chain.Name{chain.NameOf(chain.Prove{Node: b.game.Root(b.truth)})}
	expect := func(when string, want bool) {
		t.Helper()
		if behind, _ := (offerGate{d}).behind(answer); behind != want {
			t.Errorf("%s, the answer waits: %v", when, behind)
		}
		if behind, _ := (offerGate{d}).behind(pageOffer.Names); behind {
			t.Errorf("%s, a page waits", when)
		}
	}
	expect("with no trigger awaited", false)
	d.Faults = []scenario.Fault{fault}
	expect("before the director has seen the rival", true)
	b.play(t, 2)
	expect("once it has", false)
	d.injector.striking++
	expect("while the fault is on its way", true)
	d.injector.struck(fault)
	expect("once it has struck", false)
}
