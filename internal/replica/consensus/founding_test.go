package consensus

import (
	"strings"
	"testing"
)

func (w *world) expectNoFounding(t *testing.T) {
	t.Helper()
	w.pass(10*electionTicks, everything)
	for _, r := range w.replicas {
		if r.core.gate == nil || !strings.Contains(r.core.waiting(), "every log is empty") {
			t.Fatalf("replica %d does not wait for an operator: %+v", r.id, r.core.status())
		}
	}
}

func TestEmptyDisksFoundNothingUnlessEachHasTheWord(t *testing.T) {
	for _, n := range []int{1, 3, 5} {
		for words := range n {
			must(t, play(t, n, 1, func(w *world) {
				w.found()
				for i, r := range w.replicas {
					r.wordless = r.wordless && i >= words // The first few are given a copy of theirs.
					w.wipe(r.id)
				}
				w.expectNoFounding(t)
				for _, r := range w.replicas {
					if r.log.vouched {
						t.Errorf("replica %d no longer says that it has lost its log", r.id)
					}
				}
			}))
		}
	}
}

func TestReplicasThatWereDownAtTheFoundingDoNotFoundTheChainAgain(t *testing.T) {
	for _, keepTheirDisks := range []bool{false, true} {
		must(t, play(t, 5, 1, func(w *world) {
			// Replicas 4 and 5 vouch for their empty logs, and say so. The write that would open their gates never ends.
			w.tamper = func(c *core) { w.at(c.id).diskHangs = c.id > 3 && c.gate.phase == phaseSealing }
			for _, r := range w.replicas {
				w.boot(r)
			}
			w.pass(5*electionTicks, everything)
			if len(w.committed) == 0 || w.at(4).wordless || w.at(5).wordless {
				t.Fatal("the chain was not founded without replicas 4 and 5")
			}
			w.tamper = nil
			for _, r := range w.replicas {
				if r.id > 3 && keepTheirDisks {
					w.crash(r, 0)
					w.boot(r)
				} else {
					w.wipe(r.id)
				}
			}
			w.expectNoFounding(t)
		}))
	}
}

func TestAPowerCutAtAnyMomentOfTheFirstStartNeedsNoOperator(t *testing.T) {
	for steps := range 260 {
		must(t, play(t, 5, 1, func(w *world) {
			for _, r := range w.replicas {
				w.boot(r)
			}
			left := steps
			w.settle(func(packet) bool { left--; return left >= 0 })
			for _, r := range w.replicas {
				w.crash(r, 0)
			}
			if steps%2 == 1 { // It may take a minority of the disks too.
				w.wipe(1)
				w.wipe(5)
			}
			w.recover()
			for _, r := range w.replicas {
				if !r.wordless {
					t.Errorf("after %d steps, replica %d serves and still has its word", steps, r.id)
				}
			}
		}))
	}
}
