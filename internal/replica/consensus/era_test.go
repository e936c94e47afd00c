package consensus

import "testing"

// The three that are lost had gone on to later terms than any survivor has heard of.
func TestALogFromBeforeAnAcceptedLossNeverOvertakesTheNewOne(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		best := w.at(4).log.last().Index
		for range 3 {
			for id := range ID(3) {
				w.crash(w.at(id+1), 0)
				w.boot(w.at(id + 1))
			}
			w.pass(5*electionTicks, func(p packet) bool { // The survivors answer the probes, and hear nothing else.
				_, isProbe := p.m.(probe)
				return p.to <= 3 || isProbe
			})
		}
		givenUp := w.at(1).log.last()
		if givenUp.Index <= best {
			t.Fatal("the three committed nothing, so the test shows nothing")
		}
		for id := range ID(3) {
			w.wipe(id + 1)
		}
		for _, r := range w.replicas[3:] {
			w.crash(r, 0)
			w.boot(r)
		}
		w.give(w.askedFor())
		w.committed, w.shown = w.committed[:best], Position{}
		clear(w.leaders)
		w.recover()
		if now := w.at(5).log.last(); !givenUp.Behind(now) || givenUp.Era() == now.Era() {
			t.Errorf("the log that was given up ends at %v, and the new one at %v", givenUp, now)
		}
	}))
}

func TestTwoLossesThatAreAcceptedFromOneBackupHaveErasOfTheirOwn(t *testing.T) {
	const now = firstEraAt + 1000
	if firstTermAfterLoss(7, now) >= firstTermAfterLoss(7, now+1) {
		t.Error("the later loss does not have the later term")
	}
	for _, wrongClock := range []int64{-1, 0, 1 << 62} {
		first := firstTermAfterLoss(7, wrongClock)
		if first <= 7 || firstTermAfterLoss(first, wrongClock) <= first {
			t.Errorf("with a clock at %d, the terms do not rise", wrongClock)
		}
	}
}
