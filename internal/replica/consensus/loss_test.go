package consensus

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// askedFor returns the number for which every gate asks an operator.
func (w *world) askedFor() uint64 {
	w.pass(10*electionTicks, everything)
	var first uint64
	for _, r := range w.replicas {
		var number uint64
		s := r.core.status()
		_, told, _ := strings.Cut(s.Waiting, "--accept-loss-after ")
		if _, err := fmt.Sscan(told, &number); err != nil || first != 0 && number != first {
			panic(broken{fmt.Errorf("replica %d does not ask for the others' number: %+v", r.id, s)})
		}
		first = number
	}
	return first
}

// backUp makes a backup of replica 1, which is a state and no log.
func (w *world) backUp() simDisk {
	for range 5 {
		w.propose(w.at(1), 8)
		w.settle(everything)
	}
	return simDisk{archive: w.at(1).archive.afterCrash()}
}

// restore starts replica 1 on a backup, and the others on empty disks.
func (w *world) restore(backup simDisk) {
	w.outage()
	for _, r := range w.replicas {
		w.swapDisk(r, blankDisk())
	}
	w.swapDisk(w.at(1), backup)
	w.bootAll()
	w.committed, w.shown = w.committed[:backup.archive.Saved().Index], Position{}
	clear(w.leaders)
}

func TestConsentToOneRestoreDoesNotFitTheNext(t *testing.T) { // bug 423
	for _, size := range []int{3, 5} {
		must(t, play(t, size, 1, func(w *world) {
			w.found()
			backup := w.backUp()
			w.restore(backup)
			number := w.askedFor()
			// The second time, replica 1 gets a copy of its disk from while it asked, with the brand.
			copied := w.at(1).afterCrash()
			for _, disk := range []simDisk{backup, copied} {
				w.at(1).core.acceptLossAfter = w.askedFor()
				w.recover()
				w.restore(disk)
				w.at(1).core.acceptLossAfter = number
				if w.askedFor() == number {
					t.Error("two losses have one number")
				}
			}
		}))
	}
}

// The logs are kept here, and are dropped only because the states are too old for them.
func TestConsentDoesNotFitABackupThatIsCopiedOverTheOldDisks(t *testing.T) { // bug 423
	must(t, play(t, 3, 1, func(w *world) {
		w.retain = 2
		w.found()
		backup := w.backUp()
		w.restore(backup)
		number := w.askedFor()
		w.at(1).core.acceptLossAfter = number
		w.recover()
		for range 10 {
			w.recover()
		}
		w.outage()
		for _, r := range w.replicas {
			w.swapDisk(r, simDisk{r.log, backup.archive})
		}
		w.bootAll()
		w.at(1).core.acceptLossAfter = number
		w.askedFor()
	}))
}

// An operator may restart any of the replicas to consent, and the power may fail while only some gates have opened.
func TestTheNumberOfALossOutlastsRestartsAndTheFirstGatesThatOpen(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.restore(w.backUp())
		number := w.askedFor()
		w.outage()
		w.bootAll()
		if w.askedFor() != number {
			t.Error("a restart changed the number")
		}
		w.at(3).core.acceptLossAfter = number
		w.pass(10*electionTicks, func(p packet) bool { // Only replica 1 hears any report.
			_, isReport := p.m.(report)
			return !isReport || p.to == 1
		})
		if !w.at(1).core.status().Open || w.at(2).core.status().Open {
			t.Fatal("replica 1 is not the only one that is open, so the test shows nothing")
		}
		w.outage()
		w.bootAll()
		w.at(3).core.acceptLossAfter = number
		w.recover()
	}))
}

// The lost disks come back as they were when the gates asked, so only the end of the best log tells this loss from the last.
func TestConsentDoesNotFitOnceTheBestLogHasGrown(t *testing.T) { // bug 423
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.commitOnThree()
		best, number := w.at(4).log.last().Index, w.askedFor()
		copies := []simDisk{w.at(1).afterCrash(), w.at(2).afterCrash(), w.at(3).afterCrash()}
		w.at(5).core.acceptLossAfter = number
		w.committed, w.shown = w.committed[:best], Position{}
		w.recover()
		w.outage()
		for i, disk := range copies {
			w.swapDisk(w.replicas[i], disk)
		}
		w.bootAll()
		w.at(5).core.acceptLossAfter = number
		w.expectShut()
	}))
}

// Every disk comes back as it was when the gates asked, and no record says that the consent has been used.
func TestConsentToALossCountsOnceThoughNothingRemembersIt(t *testing.T) {
	bug := known.Bug(t, 423)
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.commitOnThree()
		best, number := w.at(4).log.last().Index, w.askedFor()
		var copies []simDisk
		for _, r := range w.replicas {
			copies = append(copies, r.afterCrash())
		}
		w.at(5).core.acceptLossAfter = number
		w.committed, w.shown = w.committed[:best], Position{}
		w.recover()
		w.outage()
		for i, disk := range copies {
			w.swapDisk(w.replicas[i], disk)
		}
		w.committed, w.shown = w.committed[:best], Position{}
		w.bootAll()
		if again := w.askedFor(); again == number {
			bug.Errorf("the gates ask for %d again, so a setting that was left in a file opens them", again)
		}
	}))
}
