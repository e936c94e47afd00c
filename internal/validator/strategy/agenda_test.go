package strategy

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestAnAgendaWorksOutEachAnswerOnceWhileItIsDue(t *testing.T) {
	g, claim := newGame(), Claim(reference, 1, truth)
	var a Agenda
	if a.Plan(g, &claim); len(a.Ready()) != 1 || a.Ready()[0].Kind() != chain.KindClaim {
		t.Fatalf("before any claim, %v is ready", a.Ready())
	}
	play(t, g, truth, lieAt(77))
	a.Plan(g, &claim)
	n, ok := a.Start()
	if !ok || a.Working() != 1 || a.Unanswered() != 1 || len(a.Ready()) > 0 {
		t.Fatalf("after a lie: %+v", a)
	}
	a.Plan(g, &claim)
	if _, again := a.Start(); again {
		t.Fatal("a node that is being worked out was started again")
	}
	if !a.Finish(n, Answer(reference, n, truth)) || a.Working() != 0 || a.Unanswered() != 0 {
		t.Fatalf("after the answer: %+v", a)
	}
	a.Plan(g, &claim) // as if the answer had been lost
	if _, again := a.Start(); again || len(a.Ready()) != 1 {
		t.Fatalf("the answer was not kept: %+v", a)
	}
	play(t, g, truth)
	if a.Plan(g, &claim); a.Finish(n, Answer(reference, n, truth)) || len(a.Ready()) > 0 {
		t.Fatalf("an answer that is in a block is still owed: %+v", a)
	}
}
