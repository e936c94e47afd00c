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

// Bug 1364. A replica gives up its own entries to a later era, so a minority's word must begin none.
func TestOldImagesBeginAnEraOnlyIfAMajoritySaysSo(t *testing.T) {
	for told := range 6 {
		must(t, play(t, 5, uint64(told), func(w *world) {
			w.found()
			for _, r := range w.replicas {
				w.crash(r, 0)
			}
			for i, r := range w.replicas {
				w.boot(r)
				r.core.restored = i < told
			}
			w.recover()
			era := w.at(5).log.last().Era()
			if era > 0 != (told >= 3) {
				t.Errorf("%d replicas were told, and the era is %d", told, era)
			}
			for _, r := range w.replicas { // The setting is left on, but one disk at a time loses nothing.
				w.crash(r, 0)
				w.boot(r)
				r.core.restored = true
				w.recover()
			}
			if now := w.at(5).log.last().Era(); now != era {
				t.Errorf("a rolling restart went from era %d to %d", era, now)
			}
		}))
	}
}

// Bug 2340. The last replica started a few seconds after the others, and its disk is slow to take the new term.
func TestOneRestoreBeginsOneEra(t *testing.T) {
	for _, late := range []string{"disk", "reports"} {
		must(t, play(t, 5, 1, func(w *world) {
			w.found()
			before := len(w.committed)
			for _, r := range w.replicas {
				w.crash(r, 0)
			}
			for i, r := range w.replicas {
				w.boot(r)
				r.core.restored, r.core.bootedAt = true, firstEraAt+1000+int64(i)
			}
			if late == "reports" { // Two gates open before the others have their reports, which then show the new term.
				w.pass(electionTicks, func(p packet) bool { _, isReport := p.m.(report); return !isReport || p.to <= 2 })
			}
			eras := map[uint64]bool{}
			w.at(5).diskHangs = true
			w.pass(5*electionTicks, everything)
			w.at(5).diskHangs = false
			w.pass(5*electionTicks, everything)
			w.recover()
			for _, e := range w.committed[before:] {
				eras[positionOf(e).Era()] = true
			}
			if delete(eras, 0); len(eras) != 1 || !eras[1004] {
				t.Errorf("with late %s, the eras are %v", late, eras)
			}
		}))
	}
}

// The witnesses may be wrong, so an era that they call for must lose nothing. Replica 5 is cut off meanwhile.
func TestALeaderBeginsAnEraOnlyWhileItLeadsAndKeepsEveryEntry(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		leader, term := w.at(1), w.at(1).core.view().Term
		w.propose(leader, 8)
		w.settle(among(1, 2, 3))
		w.step(w.at(2), func(c *core) { c.beginEra(term, firstEraAt+1000) })
		w.step(leader, func(c *core) { c.beginEra(term-1, firstEraAt+1000) })
		if w.pass(3, among(1, 2, 3, 4)); leader.core.view().Term != term {
			t.Fatalf("a follower, or the leader of an earlier term, took the term to %d", leader.core.view().Term)
		}
		w.step(leader, func(c *core) { c.beginEra(term, firstEraAt+1000) })
		w.settle(among(1, 2, 3, 4))
		if now := leader.core.log.last(); !leader.core.view().Leading || now.Era() != 1000 || !now.OpensEra() {
			t.Errorf("with no tick, the log ends at %v, and the leader's view is %+v", now, leader.core.view())
		}
		w.recover()
	}))
}
