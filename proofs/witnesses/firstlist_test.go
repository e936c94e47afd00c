package main

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// firstListFoundedTwice is a shortest theft. The search finds it in 16 million states, if growing is given forgets.
var firstListFoundedTwice = []string{
	"witness 1 is offered the head",
	"witness 2 is offered the head",
	"the authority reseeds witness 3",
	"witness 3 is offered the head",
	"the change of the witnesses goes a stage further",
	"witness 1 is offered the head",
	"witness 2 is offered the head",
	"the change of the witnesses goes a stage further",
	"witness 1 is emptied",
	"witness 2 is emptied",
	"image 0 is swapped with the disks",
	"a tick passes",
	"witness 0 is offered the head",
	"witness 1 is offered the head",
	"witness 2 is offered the head",
	"the change of the witnesses goes a stage further",
	"image 0 is swapped with the disks",
	"the watched block is committed",
	"witness 1 is offered the head",
	"witness 3 is offered the head",
	"image 0 is put back",
	"witness 0 is offered the head",
	"witness 2 is offered the head",
	"the witnesses' answers end the wait",
}

// theftAfter takes the steps with these names, and reports whether any state on the way allows a theft.
func theftAfter(t *testing.T, m model, names []string) bool {
	s, steps := m.start(), m.watchedSteps()
	for _, name := range names {
		i := slices.IndexFunc(steps, func(s step) bool { return s.name == name })
		if i < 0 {
			t.Fatalf("the model has no step %q", name)
		}
		steps[i].apply(&s)
		if m.tidy(&s); m.harm(&s, theft) != "" {
			return true
		}
	}
	return false
}

func TestNoTheftFollowsWhenAFirstListForgetsThatItWasChanged(t *testing.T) {
	bug, m := known.Bug(t, 5018), growing
	if theftAfter(t, m, firstListFoundedTwice) {
		t.Error("there is a theft though one of the first list has kept its file")
	}
	if m.forgets = true; theftAfter(t, m, firstListFoundedTwice) {
		bug.Errorf("%s", theft)
	}
}
