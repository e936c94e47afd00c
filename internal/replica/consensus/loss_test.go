package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// consentNow is what the authority would sign for the replicas as they stand. One that is down is named by no boot.
func (w *world) consentNow() (consent place.Consent) {
	var best Position
	for _, r := range w.replicas {
		var s Status
		if r.core != nil {
			s = Status{Boot: uint64(r.core.boot), Last: r.core.log.last()}
		}
		consent.Boots = append(consent.Boots, s.Boot)
		if best.Behind(s.Last) {
			best = s.Last
		}
	}
	consent.Action, consent.Term, consent.Index = actionFor(best), best.Term, best.Index
	return consent
}

// askedFor checks that every gate waits for the authority, and returns the consent that would open them.
func (w *world) askedFor() place.Consent {
	w.pass(10*electionTicks, everything)
	for _, r := range w.replicas {
		if s := r.core.status(); !strings.HasSuffix(s.Waiting, "run kestrel recover") {
			panic(broken{fmt.Errorf("replica %d does not ask for consent: %+v", r.id, s)})
		}
	}
	return w.consentNow()
}

// give sends every replica a consent, which it may refuse.
func (w *world) give(consent place.Consent) {
	for _, r := range w.replicas {
		w.step(r, func(c *core) { _ = c.takeConsent(consent) })
	}
}

// force has every replica hold a consent, even one that it would refuse.
func (w *world) force(consent place.Consent) {
	for _, r := range w.replicas {
		r.core.consents = []place.Consent{consent}
	}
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
			first := w.askedFor()
			// The second time, replica 1 gets a copy of its disk from while it asked.
			copied := w.at(1).afterCrash()
			for _, disk := range []simDisk{backup, copied} {
				w.give(w.askedFor())
				w.recover()
				w.restore(disk)
				if err := w.at(1).core.takeConsent(first); !errors.Is(err, ErrOtherBoot) {
					t.Errorf("the old consent is answered with %v", err)
				}
				w.force(first)
				w.askedFor()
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
		consent := w.askedFor()
		w.give(consent)
		w.recover()
		for range 10 {
			w.recover()
		}
		w.outage()
		for _, r := range w.replicas {
			w.swapDisk(r, simDisk{r.log, backup.archive})
		}
		w.bootAll()
		w.force(consent)
		w.askedFor()
	}))
}

func TestARecoveryThatAPowerCutInterruptsGoesOnWithANewConsent(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.restore(w.backUp())
		consent := w.askedFor()
		w.give(consent)
		w.pass(10*electionTicks, func(p packet) bool { // Only replica 1 hears any report.
			_, isReport := p.m.(report)
			return !isReport || p.to == 1
		})
		if !w.at(1).core.status().Open || w.at(2).core.status().Open {
			t.Fatal("replica 1 is not the only one that is open, so the test shows nothing")
		}
		w.outage()
		w.bootAll()
		w.force(consent)
		w.give(w.askedFor())
		w.recover()
		if era := w.at(5).log.last().Era(); era == 0 {
			t.Error("the log does not show that a loss was accepted")
		}
	}))
}

// The others hold the consent all the while, and the one that restarts keeps its disk.
func TestConsentLapsesWhenAnyReplicaRestarts(t *testing.T) {
	for id := ID(1); id <= 5; id++ {
		must(t, play(t, 5, 1, func(w *world) {
			w.found()
			w.commitOnThree()
			consent := w.askedFor()
			w.crash(w.at(id), 0)
			w.boot(w.at(id))
			w.network = nil
			w.give(consent)
			w.expectShut()
		}))
	}
}

func TestConsentDoesNotFitOnceTheBestLogHasGrown(t *testing.T) { // bug 423
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.commitOnThree()
		best, consent := w.at(4).log.last().Index, w.askedFor()
		copies := []simDisk{w.at(1).afterCrash(), w.at(2).afterCrash(), w.at(3).afterCrash()}
		w.give(consent)
		w.committed, w.shown = w.committed[:best], Position{}
		w.recover()
		w.outage()
		for i, disk := range copies {
			w.swapDisk(w.replicas[i], disk)
		}
		w.bootAll()
		consent.Boots = w.consentNow().Boots // Only the end of the best log now tells this loss from the last.
		w.give(consent)
		w.expectShut()
	}))
}

// Every disk comes back as it was when the gates asked.
func TestConsentToALossCountsOnceThoughNothingRemembersIt(t *testing.T) { // bug 423
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.commitOnThree()
		best, consent := w.at(4).log.last().Index, w.askedFor()
		var copies []simDisk
		for _, r := range w.replicas {
			copies = append(copies, r.afterCrash())
		}
		w.give(consent)
		w.committed, w.shown = w.committed[:best], Position{}
		w.recover()
		w.outage()
		for i, disk := range copies {
			w.swapDisk(w.replicas[i], disk)
		}
		w.committed, w.shown = w.committed[:best], Position{}
		w.bootAll()
		w.force(consent)
		if again := w.askedFor(); slices.Equal(again.Boots, consent.Boots) {
			t.Error("the gates ask for the same consent again")
		}
	}))
}

// The authority was shown the boot of the thief who holds replica 2's old key. No disk knows of the new one.
func TestTheRosterInAConsentShutsOutAReplacedKey(t *testing.T) { // bug 525
	must(t, play(t, 3, 1, func(w *world) {
		w.found()
		w.restore(w.backUp())
		consent := w.askedFor()
		consent.Roster = place.Roster{certificateOf(3, 2, 2)}
		for _, id := range []ID{1, 3} {
			w.step(w.at(id), func(c *core) { must(t, c.takeConsent(consent)) })
		}
		w.pass(10*electionTicks, func(p packet) bool { return p.to != 2 })
		for _, id := range []ID{1, 3} {
			if r := w.at(id); r.core.gate == nil || !r.log.roster.Refuses(w.at(2).own) {
				t.Errorf("replica %d deals with the old key: %+v", id, r.core.status())
			}
		}
	}))
}

// A consent is no secret, and anyone may send it again. Here one arrives before each report. See bug 742.
func TestConsentsThatAreSentAgainDoNotHoldUpARecovery(t *testing.T) {
	for _, replayed := range []string{"the newest", "one that has lapsed"} {
		must(t, play(t, 5, 1, func(w *world) {
			w.found()
			w.restore(w.backUp())
			lapsed := w.askedFor()
			w.crash(w.at(5), 0)
			w.boot(w.at(5))
			consent := w.askedFor()
			w.give(consent)
			if replayed != "the newest" {
				consent = lapsed
			}
			left := 1000
			w.pass(10*electionTicks, func(p packet) bool {
				if _, isReport := p.m.(report); isReport && left > 0 {
					left--
					w.step(w.at(p.to), func(c *core) { _ = c.takeConsent(consent) })
				}
				return true
			})
			if left == 0 || w.at(1).core.gate != nil {
				t.Errorf("%s was sent %d times, and replica 1 says %q", replayed, 1000-left, w.at(1).core.status().Waiting)
			}
		}))
	}
}
