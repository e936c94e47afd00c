package consensus

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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

func TestEmptyDisksFoundNothingWithTheConsentThatFoundedTheChain(t *testing.T) {
	for _, n := range []int{1, 3, 5} {
		must(t, play(t, n, 1, func(w *world) {
			w.found()
			spent := w.consentNow()
			spent.Action, spent.Term, spent.Index = actionFor(Position{}), 0, 0
			for _, r := range w.replicas {
				w.wipe(r.id)
			}
			w.force(spent)
			w.expectNoFounding(t)
			for _, r := range w.replicas {
				if r.log.vouched {
					t.Errorf("replica %d no longer says that it has lost its log", r.id)
				}
			}
		}))
	}
}

func TestConsentToALossFoundsNoChain(t *testing.T) {
	must(t, play(t, 3, 1, func(w *world) {
		w.founded = true // So the world gives no consent by itself.
		w.bootAll()
		consent := w.consentNow()
		consent.Action = actionFor(Position{Index: 1})
		w.give(consent)
		w.expectNoFounding(t)
		w.give(w.consentNow())
		w.recover()
	}))
}

func TestReplicasThatWereDownAtTheFoundingDoNotFoundTheChainAgain(t *testing.T) {
	for _, keepRunning := range []bool{false, true} {
		for _, keepTheirDisks := range []bool{false, true} {
			must(t, play(t, 5, 1, func(w *world) {
				// Replicas 4 and 5 vouch for their empty logs, and say so. They then hear no report, and keep their consent.
				w.tamper = func(c *core) { c.held = c.id > 3 }
				for _, r := range w.replicas {
					w.boot(r)
				}
				w.pass(5*electionTicks, everything)
				if len(w.committed) == 0 || w.at(4).core.gate == nil || w.at(5).core.gate == nil {
					t.Fatal("the chain was not founded without replicas 4 and 5")
				}
				w.tamper = nil
				for _, r := range w.replicas {
					switch {
					case r.id > 3 && keepRunning:
						r.core.held = false
					case r.id > 3 && keepTheirDisks:
						w.crash(r, 0)
						w.boot(r)
					default:
						w.wipe(r.id)
					}
				}
				w.expectNoFounding(t)
			}))
		}
	}
}

func TestAPowerCutAtAnyMomentOfTheFirstStartNeedsAtMostANewConsent(t *testing.T) {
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
		}))
	}
}

func TestFormattedLogsFoundATrialOnceThroughAnyPowerCut(t *testing.T) {
	disk := vfs.NewMem()
	must(t, Format(disk, "log"))
	if Format(disk, "log") == nil {
		t.Error("a log was formatted twice")
	}
	store, formatted, err := openStore(disk, "log", slog.New(slog.DiscardHandler), func(error) {})
	must(t, err)
	must(t, store.close())
	for steps := range 260 {
		must(t, play(t, 5, 1, func(w *world) {
			w.founded = true // So the world gives no consent by itself.
			for _, r := range w.replicas {
				r.log = formatted
				w.boot(r)
			}
			left := steps
			w.settle(func(packet) bool { left--; return left >= 0 })
			w.outage()
			if steps%2 == 1 {
				w.wipe(1)
				w.wipe(5)
			}
			w.recover()
			for _, r := range w.replicas {
				w.wipe(r.id)
			}
			w.expectNoFounding(t)
		}))
	}
}
