package consensus

import (
	"slices"
	"testing"
)

// Bug 2401. The last gate has three reports from before the others opened, and one from after they had elected a leader.
func TestOneOutageIsCountedOnce(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		for _, r := range w.replicas {
			w.crash(r, 0)
		}
		for _, r := range w.replicas {
			w.boot(r)
		}
		w.pass(5*electionTicks, func(p packet) bool {
			r, isReport := p.m.(report)
			return p.to != 5 || !isReport || r.Probe.Round == 1 || p.from != 1 && !r.Open
		})
		led := w.at(1).core.log.last()
		if w.at(5).core.gate == nil || led.Outages() != 1 {
			t.Fatalf("the others have reached %v, and the last gate is %v", led, w.at(5).core.gate)
		}
		w.pass(1, func(p packet) bool { return p.to != 5 || p.from == 1 })
		w.recover()
		if last := w.at(5).core.log.last(); last.Term != led.Term {
			t.Errorf("the last gate took the term from %d to %d", led.Term, last.Term)
		}
	}))
}

// Bug 2401. A term that begins a run is far ahead of the last, but no election has failed.
func TestAJumpOfTheTermDoesNotSlowTheElection(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		late := w.at(5)
		w.crash(late, 0)
		w.boot(late)
		w.pass(5*electionTicks, func(p packet) bool { return p.to != 5 && p.from != 5 })
		w.step(late, func(c *core) { c.store(c.vouching(firstTermAfterOutage(c.log.last()))) })
		jumped := func(id ID) bool { return w.at(id).core.term() >= 1<<outageShift }
		// The late replica cannot win, since it is cut off once it has deposed the leader.
		w.pass(6*electionTicks, func(p packet) bool { return p.from != 5 || !slices.ContainsFunc([]ID{1, 2, 3, 4}, jumped) })
		if last := w.at(1).core.log.last(); last.Outages() != 1 {
			t.Errorf("no leader has followed %v", last)
		}
	}))
}
