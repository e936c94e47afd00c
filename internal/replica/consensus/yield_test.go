package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// fifteenSeconds is in ticks at the reference constants.
const fifteenSeconds = blockTicks * 15 / 2

func (l *lasting) leader() *replica {
	for _, r := range l.replicas {
		if r.core != nil && r.core.view().Leading && r.core.view().Term == l.term {
			return r
		}
	}
	fail(errSlow, "nobody leads")
	return nil
}

// onSchedule fails unless nearly every block of the next few is on time.
func (l *lasting) onSchedule(when string) {
	const blocks = 8
	if made := l.run(blocks * blockTicks); made < blocks {
		fail(errSlow, "%s, %d ticks in the time of %d blocks", when, made, blocks)
	}
}

func TestReplicasThatAreEquallySlowKeepTheirLeader(t *testing.T) {
	all := func(times map[ID]int, ticks int) {
		for id := range ID(5) {
			times[id+1] = ticks
		}
	}
	entries := func(l *lasting, ticks int) {
		l.lag = func(p packet) int {
			m, ok := p.m.(*pb.Message)
			return map[bool]int{true: ticks}[ok && m.GetType() == pb.MsgApp && len(m.Entries) > 0]
		}
	}
	for name, c := range map[string]struct {
		slow func(*lasting)
		// Links can only be tried, so these have some elections at first.
		trials int
	}{
		"applying takes 0.4 s":         {func(l *lasting) { all(l.apply, 5) }, 0},
		"applying takes 3 s":           {func(l *lasting) { all(l.apply, 38) }, 0},
		"a flush takes 0.8 s":          {func(l *lasting) { all(l.flush, 10) }, 0},
		"a flush takes 2 s":            {func(l *lasting) { all(l.flush, 25) }, 0},
		"both, and a replica is dead":  {func(l *lasting) { all(l.flush, 10); all(l.apply, 10); l.crash(l.at(5), 0) }, 0},
		"links take 0.3 s each way":    {func(l *lasting) { l.lag = func(packet) int { return 4 } }, 2},
		"an entry takes 2 s to send":   {func(l *lasting) { entries(l, 25) }, 2},
		"an entry takes 10 s to send":  {func(l *lasting) { entries(l, 125) }, 12},
		"two are dead and one is slow": {func(l *lasting) { l.flush[3] = 25; l.crash(l.at(4), 0); l.crash(l.at(5), 0) }, 2},
	} {
		for seed := range uint64(2) {
			err := play(t, 5, seed, func(w *world) {
				l := newLasting(w)
				c.slow(l)
				before := len(w.leaders)
				l.run(100 * blockTicks)
				settled := len(w.leaders)
				if made := l.run(200 * blockTicks); made == 0 || settled-before > c.trials || len(w.leaders) > settled {
					fail(errSlow, "%d elections at first, and then %d elections and %d ticks", settled-before, len(w.leaders)-settled, made)
				}
			})
			if err != nil {
				t.Errorf("%s, seed %d: %v", name, seed, err)
			}
		}
	}
}

// Each leader in turn has the fault, which follows a time when every link was slow. So patience must have worn off.
func TestEveryLeaderInTurnGivesWayWithinFifteenSeconds(t *testing.T) {
	for name, fault := range map[string]func(*lasting, ID){
		"its entries are lost": func(l *lasting, id ID) {
			l.lag = func(p packet) int { return map[bool]int{true: forever}[p.from == id && bulky(p.m)] }
		},
		"its links take 0.4 s each way": func(l *lasting, id ID) {
			l.lag = func(p packet) int { return map[bool]int{true: 5}[touches(p, id)] }
		},
		"it takes 1 s to apply":  func(l *lasting, id ID) { l.apply[id] = 12 },
		"its flushes take 2.4 s": func(l *lasting, id ID) { l.flush[id] = 30 },
		"its flushes take 3 s":   func(l *lasting, id ID) { l.flush[id] = 38 },
	} {
		for seed := range uint64(2) {
			err := play(t, 5, seed, func(w *world) {
				l := newLasting(w)
				l.lag = func(packet) int { return 4 }
				l.run(60 * blockTicks)
				for range 8 {
					l.lag = func(packet) int { return 0 }
					clear(l.apply)
					clear(l.flush)
					l.run(8 * blockTicks)
					fault(l, l.leader().id)
					l.run(fifteenSeconds)
					l.onSchedule("after 15 s")
				}
			})
			if err != nil {
				t.Errorf("%s, seed %d: %v", name, seed, err)
			}
		}
	}
}

func TestOneSlowFlushCostsNoElection(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		l := newLasting(w)
		l.run(8 * blockTicks)
		old := l.leader()
		l.flush[old.id] = stallTicks - electionTicks
		l.run(2*blockTicks - 1)
		clear(l.flush)
		l.run(20 * blockTicks)
		if l.leader() != old {
			t.Error("it has given way")
		}
	}))
}

// Every link is slow for long enough that a leader is excused, and then only that leader's stay so.
func TestALeaderGivesWayOnceTheOthersLinksHaveRecovered(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		l := newLasting(w)
		l.lag = func(packet) int { return 6 }
		l.run(60 * blockTicks)
		slow := l.leader().id
		l.lag = func(p packet) int { return map[bool]int{true: 6}[touches(p, slow)] }
		l.run(fifteenSeconds)
		const blocks = 60
		if made := l.run(blocks * blockTicks); made < blocks*93/100 {
			t.Errorf("after 15 s, %d ticks in the time of %d blocks", made, blocks)
		}
	}))
}

func TestALeaderWhoseDiskHangsGivesWayAtOnceHoweverSlowTheOthersAre(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		l := newLasting(w)
		l.lag = func(p packet) int { return map[bool]int{true: 3 * blockTicks}[bulky(p.m)] }
		l.run(200 * blockTicks)
		old := l.leader()
		l.flush[old.id] = forever
		for old.core.hang == nil {
			l.run(1)
		}
		l.run(electionTicks)
		if old.core.view().Leader == old.id {
			t.Error("it still leads")
		}
	}))
}

// The others are gone, so it would stand for election again and again.
func TestALogThatHangsCollectsNoWritesForEver(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		hung := w.at(5)
		hung.diskHangs = true
		w.propose(w.at(1), 8)
		w.settle(everything)
		for range 40 * maxUnstored {
			w.step(hung, (*core).tick)
			w.network = nil
		}
		if waiting := len(hung.core.unstored); waiting > maxUnstored {
			t.Errorf("%d writes wait in its memory", waiting)
		}
		hung.diskHangs = false
		w.recover()
	}))
}

// The links grow slow by degrees, until an answer takes longer than the election timeout. That costs the first leader its lead.
func TestReplicasWhoseLinksAreAllSlowerThanTheTimeoutKeepALeader(t *testing.T) {
	for _, most := range []int{5, 6, 8, 9} {
		for seed := range uint64(3) {
			err := play(t, 5, seed, func(w *world) {
				l := newLasting(w)
				lag := 0
				l.lag = func(packet) int { return lag }
				for ; lag < most; lag++ {
					l.run(electionTicks)
				}
				l.run(40 * blockTicks)
				settled := len(w.leaders)
				if made := l.run(40 * blockTicks); made < 20 || len(w.leaders) > settled {
					fail(errSlow, "%d elections and %d ticks in the time of 40 blocks", len(w.leaders)-settled, made)
				}
			})
			if err != nil {
				t.Errorf("links of %d ticks each way, seed %d: %v", most, seed, err)
			}
		}
	}
}

// Replica 1 leads, and hears nobody for over a second in each spell. Raft keeps it if some answer arrives in each of its own periods of counting.
func TestALeaderThatIsDeafInSpellsGivesWay(t *testing.T) {
	const period = 3 * electionTicks
	for _, deaf := range []int{16, 18} {
		for phase := range electionTicks {
			err := play(t, 5, 1, func(w *world) {
				l := newLasting(w)
				l.lag = func(p packet) int { return map[bool]int{true: forever}[p.to == 1 && (l.now+phase)%period < deaf] }
				l.keepsUp()
			})
			if err != nil {
				t.Errorf("deaf for %d ticks in %d, at phase %d: %v", deaf, period, phase, err)
			}
		}
	}
}
