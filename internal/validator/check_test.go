package validator_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// recordEpochs has another seat see some epochs through to their records. The one with a certain number ends falsely.
func (w *world) recordEpochs(count int, lieIn uint64) {
	for range count {
		if w.Standing().Stage != chain.Disputing {
			w.closeEpoch()
		}
		if w.closed.Epoch == lieIn {
			w.state = w.state.Clone()
			w.state.Write(abi.Balances, []byte{byte(lieIn), 0xff, 0xff, 0xff, 0xff, 0xff})
		}
		if w.state.Root() == w.truth.End().Root() {
			w.claimAsAStranger()
		} else {
			w.offer(firstLiar, overlay.BlankClaim(w.genesis.Constants, w.closed.Epoch, w.state.Root()))
		}
		w.decide()
		w.payAsAStranger()
		w.Supply(w.state)
		w.until(chain.Resting)
	}
}

func (w *world) expectTrusted(p *sparring.Player, epoch uint64, when string) {
	w.Helper()
	time.Sleep(2 * time.Minute)
	if s := p.Status(); s.TrustedEpoch != epoch || !s.Ready {
		w.Fatalf("%s it should take only epoch %d on trust, and says %v", when, epoch, s)
	}
}

// It sees epoch 1 through, and misses the next three (bug 26).
func TestFindsALieInAnyEpochThatItMissedWithAnyDisk(t *testing.T) {
	for disk, spoil := range map[string]func(w *world, dir string){
		"intact": func(w *world, _ string) { w.Prune(2) }, // It must not need the first state.
		"empty":  func(w *world, dir string) { w.must(os.RemoveAll(dir)) },
		"torn":   func(w *world, dir string) { w.damage(dir, func(b []byte) []byte { return b[:len(b)/2] }) },
	} {
		for lieIn, alarm := range map[uint64]string{0: "", 2: "epoch 2 ", 3: "epoch 3 ", 4: "epoch 4 "} {
			t.Run(disk+", "+alarm, func(t *testing.T) {
				play(t, func(w *world) {
					o, dir := w.options()
					p := w.start(o)
					w.recordEpochs(1, 0)
					w.must(p.Stop())
					w.recordEpochs(3, lieIn)
					spoil(w, dir)
					p = w.start(o)
					w.expectAlarm(p, alarm, "after its return")
					if alarm == "" {
						w.expectTrusted(p, 0, "after its check")
						w.holds(dir, "4.state")
					}
				})
			})
		}
	}
}

// The replicas lack an old epoch's messages, through a game, a second absence and two restarts.
func TestACheckThatCannotGoOnHoldsUpNoDefenceAndIsNotForgotten(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		p := w.start(o)
		w.recordEpochs(1, 0)
		w.must(p.Stop())
		w.recordEpochs(2, 2)
		w.Prune(2)
		w.WithholdInbox(2)
		w.closeEpoch()
		p = w.start(o)
		w.blockHoldsTheClaim()
		w.lieEverywhere()
		w.win()
		w.until(chain.Resting)
		w.expectTrusted(p, 3, "after a game")
		w.must(p.Stop())
		w.recordEpochs(2, 0)
		p = w.start(o)
		w.expectTrusted(p, 3, "after a second absence")
		w.must(p.Stop())
		w.WithholdInbox(0)
		w.expectAlarm(w.start(o), "epoch 2 ", "once the messages are there")
	})
}

func TestACheckWhoseCallsHangHoldsUpNoDefence(t *testing.T) {
	for name, hangs := range map[string]func(*world, parts.ID) bool{
		"an epoch header": func(_ *world, id parts.ID) bool { return id.Kind == parts.OfEpochHeader },
		"the first state": func(w *world, id parts.ID) bool { return id == parts.IndexOf(w.genesis.Start) },
		"an old inbox":    func(_ *world, id parts.ID) bool { return id.Kind == parts.OfInbox && id.Epoch == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.recordEpochs(2, 0)
				w.intercept(func(s sparring.Step) {
					if want, ok := s.Message.(seatwire.Want); ok && hangs(w, parts.ID(want)) {
						<-w.over
					}
				})
				w.closeEpoch()
				p := w.startAfresh()
				w.blockHoldsTheClaim()
				for range 2 {
					w.lieEverywhere()
					w.win()
					w.closeEpoch()
				}
				if s := p.Status(); s.TrustedEpoch != 2 {
					w.Errorf("it says %v", s)
				}
			})
		})
	}
}

// A recovery hashes none of the ends that it only replays. So having executed an epoch is no check of it.
func TestSaysThatItTookReplayedEpochsOnTrustIfTheyArePrunedBeforeItsCheck(t *testing.T) {
	play(t, func(w *world) {
		w.othersAgree()
		twin := w.startAfresh()
		w.busyUntil(100, func(now progress) bool { return now.paid >= 10 })
		w.must(twin.Stop())
		var asked sync.Map
		pruned := make(chan struct{})
		w.intercept(func(s sparring.Step) {
			if want, ok := s.Message.(seatwire.Want); ok && want.Epoch == 1 {
				if _, again := asked.LoadOrStore(want, true); again { // The check fetches what the recovery has used.
					<-pruned
				}
			}
		})
		p := w.startAfresh()
		w.block()
		w.Prune(2)
		close(pruned)
		w.block()
		time.Sleep(2 * time.Minute)
		if s := p.Status(); s.ReplayedEpochs < 10 || s.TrustedEpoch < 9 || !s.Ready {
			w.Errorf("it should have replayed ten epochs, and compared only the last end, and says %v", s)
		}
		w.must(p.Stop())
		w.Prune(0)
		w.expectTrusted(w.startAfresh(), 0, "with nothing pruned")
	}, continuous)
}

// Nothing can show a lie in an epoch whose messages are gone. The validator says how far its word goes, also after a restart.
func TestSaysWhichEpochItTookOnTrustOnceThatIsPruned(t *testing.T) {
	play(t, func(w *world) {
		w.recordEpochs(3, 1)
		w.Prune(2)
		o, dir := w.options()
		p := w.start(o)
		w.expectTrusted(p, 3, "on an empty disk")
		w.recordEpochs(1, 0)
		w.must(p.Stop())
		w.recordEpochs(2, 0)
		p = w.start(o)
		w.expectTrusted(p, 3, "after it has checked a later gap")
		w.holds(dir, "6.state")
		w.must(p.Stop())
		w.recordEpochs(2, 7)
		w.expectAlarm(w.start(o), "epoch 7 ", "after a later lie")
	})
}

// The old holder's false alarm, or his tale of a pruned past, must not end the search for a true lie.
func TestAnOldKeyCannotEndTheCheck(t *testing.T) {
	for name, change := range map[string]func(*world, *seatwire.Head){
		"he says that all is pruned": func(_ *world, h *seatwire.Head) { h.OldestKept = 3 },
		"he raises a false alarm":    func(w *world, h *seatwire.Head) { *h = w.falseEnd(3) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				stolen, err := w.Rekey(3)
				w.must(err)
				o, _ := w.options()
				p := w.start(o)
				w.block()
				w.must(p.Stop())
				w.recordEpochs(2, 1)
				head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: w.Standing()}
				change(w, &head)
				p = w.meetOldHolder(o, stolen, head, false, func(*sparring.Player) { time.Sleep(10 * time.Second) })
				time.Sleep(time.Minute)
				if s := p.Status(); !strings.Contains(s.Alarm, "epoch 1 ") {
					w.Errorf("it says %v", s)
				}
			})
		})
	}
}

// The old holder tells the truth about the lie, so the alarm that he raises is void once he is known. No operator has cleared it.
func TestAnOldKeyCannotPassALieOffAsOneThatWasCleared(t *testing.T) {
	for name, restarted := range map[string]bool{"it runs on": false, "it is restarted": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				stolen, err := w.Rekey(3)
				w.must(err)
				o, _ := w.options()
				w.closeEpoch()
				p := w.start(o) // It executes the epoch, and is stopped before it is asked for its claim.
				time.Sleep(10 * time.Second)
				w.must(p.Stop())
				head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: w.Standing()}
				w.recordEpochs(2, 1)
				w.Look(func(l *ledger.Ledger) {
					lie, _ := l.Epoch(1)
					head.Standing.Stage, head.Standing.End = chain.Paying, lie.End
				})
				w.WithholdInbox(1)
				p = w.meetOldHolder(o, stolen, head, false, func(p *sparring.Player) {
					w.expectAlarm(p, "epoch 1 ", "while it hears only the old holder")
				})
				w.expectAlarm(p, "", "once it knows of the new key")
				if restarted {
					w.must(p.Stop())
					p = w.start(o)
				}
				w.WithholdInbox(0)
				w.expectAlarm(p, "epoch 1 ", "once it can check the epoch")
			})
		})
	}
}

// The old holder gives the lie's end as the first state, and then leads it through an epoch to the state that is recorded.
func TestAnOldKeyCannotPassALieOffAsTheFirstState(t *testing.T) {
	play(t, func(w *world) {
		stolen, err := w.Rekey(3)
		w.must(err)
		w.recordEpochs(1, 1)
		head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: chain.Standing{State: w.state.Root(), Open: falseInbox(1)}}
		o, _ := w.options()
		w.meetOldHolder(o, stolen, head, false, func(p *sparring.Player) {
			time.Sleep(10 * time.Second)
			if s := p.Status(); s.TrustedEpoch == 0 {
				w.Errorf("it says %v", s)
			}
		})
	})
}

// An operator has cleared the alarm for one lie. While the validator is away, a later epoch is said to end in that same state (bug 341).
func TestAClearedLieDoesNotExcuseTheSameEndOfAnotherEpoch(t *testing.T) {
	play(t, func(w *world) {
		w.recordEpochs(1, 1)
		lie := w.state.Clone()
		o, dir := w.options()
		p := w.start(o)
		w.expectAlarm(p, "epoch 1 ", "after the first lie")
		w.must(p.Stop())
		w.must(os.Remove(filepath.Join(dir, "alarm")))
		p = w.start(o)
		w.recordEpochs(1, 0)
		w.expectAlarm(p, "", "after the operator has cleared it")
		w.must(p.Stop())

		w.closeEpoch()
		w.state = lie
		w.recordEpochs(2, 0)
		w.expectAlarm(w.start(o), "epoch 3 ", "after the second lie")
	})
}

// The epochs after a lie start from a state that nobody keeps. It must not say that it has checked them (bug 341).
func TestSaysThatItHasNotCheckedTheEpochsAfterALieThatWasCleared(t *testing.T) {
	play(t, func(w *world) {
		w.recordEpochs(2, 1)
		w.recordEpochs(2, 3)
		o, dir := w.options()
		p := w.start(o)
		w.expectAlarm(p, "epoch 1 ", "after two lies")
		w.must(p.Stop())
		w.must(os.Remove(filepath.Join(dir, "alarm")))
		w.expectTrusted(w.start(o), 4, "after the operator has cleared the first")
	})
}

// The other replicas still have the epoch of the lie, whichever head came last (bug 342).
func TestOneReplicaWithAShortRetentionDoesNotEndTheCheck(t *testing.T) {
	for replica := 1; replica <= 5; replica++ {
		t.Run(strconv.Itoa(replica), func(t *testing.T) {
			play(t, func(w *world) {
				w.recordEpochs(3, 2)
				w.PruneAt(replica)
				w.WithholdInbox(2)
				p := w.startAfresh()
				for range 200 {
					w.block()
				}
				time.Sleep(2 * time.Minute)
				w.WithholdInbox(0)
				w.expectAlarm(p, "epoch 2 ", "once the messages are there")
			})
		})
	}
}

// The replicas that keep the epoch of the lie are out of reach for a while (bug 342).
func TestACheckWaitsForTheReplicasThatItHasNotHeard(t *testing.T) {
	play(t, func(w *world) {
		w.recordEpochs(3, 2)
		w.PruneAt(sparring.Leader)
		healed := make(chan struct{})
		w.intercept(func(s sparring.Step) {
			if s.Replica != sparring.Leader {
				<-healed
			}
		})
		w.WithholdInbox(2)
		p := w.startAfresh()
		time.Sleep(5 * time.Minute)
		close(healed)
		w.WithholdInbox(0)
		time.Sleep(time.Minute)
		w.expectAlarm(p, "epoch 2 ", "once it reaches the others")
	})
}
