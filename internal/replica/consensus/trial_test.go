package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus/handover"
)

// slowLinks makes the links of some replicas take so many ticks each way, and the rest none.
func (l *lasting) slowLinks(ticks int, ids ...ID) {
	l.lag = func(p packet) int {
		return map[bool]int{true: ticks}[slices.Contains(ids, p.from) || slices.Contains(ids, p.to)]
	}
}

// Every replica has the fault until a leader is excused, and then only that leader has it.
func TestAnExcusedLeaderIsGoneFifteenSecondsAfterTheOthersRecover(t *testing.T) {
	for name, fault := range map[string]func(*lasting, ...ID){
		"links of 0.4 s":  func(l *lasting, ids ...ID) { l.slowLinks(5, ids...) },
		"links of 0.64 s": func(l *lasting, ids ...ID) { l.slowLinks(8, ids...) },
		"entries that take 2 s": func(l *lasting, ids ...ID) {
			l.lag = func(p packet) int { return map[bool]int{true: 25}[slices.Contains(ids, p.from) && bulky(p.m)] }
		},
	} {
		for seed := range uint64(4) {
			err := play(t, 5, seed, func(w *world) {
				l := newLasting(w)
				for range 2 {
					fault(l, 1, 2, 3, 4, 5)
					l.run(60*blockTicks + int(seed)*11)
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

// uplinks has each replica send its bulky messages one after another, at so many bytes in a tick. It counts the bytes of trials.
func (l *lasting) uplinks(rate map[ID]int, trialBytes *int) {
	freeAt := map[ID]float64{}
	l.lag = func(p packet) int {
		if !bulky(p.m) {
			return 0
		}
		if m, ok := p.m.(*pb.Message); ok && handover.IsTrial(m) {
			*trialBytes += weight(m)
		}
		freeAt[p.from] = max(freeAt[p.from], float64(l.now)) + float64(weight(p.m))/float64(rate[p.from])
		return int(freeAt[p.from]) - l.now
	}
}

// Small messages are quick all along, so only a trial of an entry's size can tell a thin link from one that has recovered.
func TestTrialsTellThinLinksFromRecoveredOnesAndTakeLittleOfThem(t *testing.T) {
	const entry, thin, wide = 256 << 10, 32 << 10, 8 << 20
	must(t, play(t, 5, 1, func(w *world) {
		l := newLasting(w)
		l.extraBytes = entry
		rate, trialBytes := map[ID]int{1: thin, 2: thin, 3: thin, 4: thin, 5: thin}, 0
		l.uplinks(rate, &trialBytes)
		l.run(40 * blockTicks)
		settled, ticks := len(w.leaders), 60*blockTicks
		trialBytes = 0
		if made := l.run(ticks); made < 30 || len(w.leaders) > settled || trialBytes == 0 || trialBytes > ticks*thin/2 {
			t.Errorf("%d ticks, %d elections, and %d bytes of trials where one link carries %d", made, len(w.leaders)-settled, trialBytes, ticks*thin)
		}
		for id := range rate {
			rate[id] = wide
		}
		rate[l.leader().id] = thin
		l.run(fifteenSeconds)
		l.onSchedule("15 s after the other links grew wide")
	}))
}

// The path holds back real entries, and lets trials pass.
func TestTrialsThatMisleadCostEverFewerElections(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		l := newLasting(w)
		l.lag = func(p packet) int {
			m, ok := p.m.(*pb.Message)
			return map[bool]int{true: 25}[ok && bulky(m) && !handover.IsTrial(m)]
		}
		l.run(400 * blockTicks)
		before := len(w.leaders)
		if made := l.run(400 * blockTicks); made < 200 || len(w.leaders)-before > 2*len(w.replicas) {
			t.Errorf("%d elections and %d ticks in the time of 400 blocks", len(w.leaders)-before, made)
		}
	}))
}

// No heir could do without the slow replica, whether that leads or follows.
func TestReplicasThatAnswerNobodyCostNoElection(t *testing.T) {
	for _, slow := range []ID{1, 3} {
		must(t, play(t, 5, 1, func(w *world) {
			l := newLasting(w)
			l.flush[slow] = blockTicks
			l.crash(l.at(4), 0)
			l.crash(l.at(5), 0)
			before := len(w.leaders)
			if made := l.run(100 * blockTicks); made < 50 || len(w.leaders) > before {
				t.Errorf("with replica %d slow, %d elections and %d ticks", slow, len(w.leaders)-before, made)
			}
		}))
	}
}

// The faults are those of [TestSimulationOfLastingFaultsOnAMinority]. Here no block may be late once the second is 15 s old.
func TestSimulationOfTheFifteenSecondsAfterAFault(t *testing.T) {
	for seed, end := seeds(); seed < end; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		var names []string
		err := play(t, 5, seed, func(w *world) {
			w.retain = 8
			l := newLasting(w)
			for _, id := range []ID{1, 2} {
				l.run(random.IntN(4 * blockTicks))
				names = append(names, l.afflict(w.at(id), random))
			}
			l.run(fifteenSeconds)
			l.onSchedule("after 15 s")
		})
		if err != nil {
			t.Errorf("%q, replay with -first %d -seeds 1: %v", names, seed, err)
		}
	}
}
