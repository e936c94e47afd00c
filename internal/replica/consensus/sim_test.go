package consensus

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

var (
	// -seeds widens the search, from the seed -first. One stall that the usual 100 seeds missed showed in 12 of 1,500 at three
	// replicas, and in 28 at five. It is off by default so that the tests stay quick. Set it after a change to the gate. See
	// journal/lost-logs.md.
	firstSeed = flag.Uint64("first", 0, "the first seed to simulate")
	seedCount = flag.Uint64("seeds", 0, "how many seeds to simulate at each size")
)

func seeds() (first, end uint64) {
	switch {
	case *seedCount > 0:
		return *firstSeed, *firstSeed + *seedCount
	case needs.Long():
		return 0, 2000
	case needs.Cramped():
		return 0, 40
	}
	return 0, 100
}

// storm batters a world at random. Each seed has weather of its own, since a
// fault that is always present hides the bugs that need a calm.
type storm struct {
	*world
	*rand.Rand
	now int // in moments, four to a tick

	loss, repeat, linger, faultRate, lossOfDisks, load float64
	blocked                                            map[[2]ID]bool
	// pace is the chance that a replica's disk and state machine move in a moment.
	pace        map[ID]float64
	pausedUntil map[ID]int
	backups     map[ID][]simDisk
	// absent does not boot. While it is down, only the warm exit is left.
	absent ID
	// anyNumberLost lets a majority lose its logs.
	anyNumberLost bool
	// rekeying is the chance that a fault replaces a key.
	rekeying float64
	// misdirected has a bit for each place whose messages reach old holders, and not their successors.
	misdirected uint64
	// ambush, if set, runs at each moment, so that it can time a fault by what the replicas are doing.
	ambush func()

	spare []packet // The network takes turns with this.
}

const stormMoments = 2500

func newStorm(w *world, seed uint64) *storm {
	s := &storm{
		world: w, Rand: rand.New(rand.NewPCG(seed, uint64(len(w.replicas)))),
		blocked: map[[2]ID]bool{}, pace: map[ID]float64{}, pausedUntil: map[ID]int{}, backups: map[ID][]simDisk{},
	}
	s.loss, s.repeat, s.linger = pick(s, 0, 0.02, 0.2), pick(s, 0, 0.05), pick(s, 0, 0.01, 0.1)
	s.faultRate, s.lossOfDisks, s.load = pick(s, 0.01, 0.02, 0.05, 0.15), pick(s, 0.3, 0.9), pick(s, 0.03, 0.3)
	w.retain = pick(s, 1, 8, 1000)
	for _, r := range w.replicas {
		s.pace[r.id], s.backups[r.id] = 0.8, []simDisk{blankDisk()}
	}
	return s
}

func pick[T any](s *storm, from ...T) T { return from[s.IntN(len(from))] }

func (s *storm) chance(p float64) bool { return s.Float64() < p }

func (s *storm) run() {
	for s.now = 1; s.now < stormMoments; s.now++ {
		if s.chance(s.faultRate) {
			s.strike()
		}
		if s.ambush != nil {
			s.ambush()
		}
		for _, r := range s.processes() {
			if r.core == nil && r.id != s.absent && s.chance(0.05) {
				s.boot(r)
			}
			if r.core != nil && s.now >= s.pausedUntil[r.id] {
				s.live(r)
			}
		}
		s.carry()
	}
	if s.anyNumberLost {
		s.bootAll()
		if s.pass(recoveryTicks/4, everything); s.mostlyLost() {
			s.tally["stalls"]++
			return
		}
	}
	s.recover()
}

// live is one moment of a replica's life. Its clock is erratic.
func (s *storm) live(r *replica) {
	if s.chance(0.25) {
		s.step(r, (*core).tick)
	}
	if len(r.writes) > 0 && s.chance(s.pace[r.id]) {
		s.sync(r, 1+s.IntN(len(r.writes)))
	}
	for len(r.jobs) > 0 && s.chance(s.pace[r.id]) && (r.jobs[0].entry != nil || s.chance(0.2)) {
		s.work(r, func(source ID) bool { return !s.blocked[[2]ID{source, r.id}] && !s.chance(s.loss) })
	}
	if r.core.view().Leading && s.chance(s.load) {
		size := 8
		if s.chance(0.003) {
			size += maxProbeBytes
		}
		s.propose(r, size)
	}
	if s.chance(0.03) {
		s.read(r)
	}
}

func (s *storm) carry() {
	flying := s.network
	s.network, s.spare = s.spare[:0], flying
	for _, p := range flying {
		if p.due == 0 {
			p.due = s.now + s.delay()
		}
		switch {
		case p.due > s.now || s.now < s.pausedUntil[p.to]:
			s.network = append(s.network, p)
		case !s.blocked[[2]ID{p.from, p.to}] && !s.chance(s.loss):
			if s.chance(s.repeat) {
				again := p
				again.due = 0
				if m, ok := p.m.(*pb.Message); ok {
					again.m = proto.Clone(m)
				}
				s.network = append(s.network, again)
			}
			p.toOusted = s.misdirected>>p.from&1 == 1
			s.deliver(p)
		}
	}
}

// delay is sometimes long enough for a message to outlive both of its ends.
func (s *storm) delay() int {
	if s.chance(s.linger) {
		return s.IntN(300)
	}
	return s.IntN(3)
}

func (s *storm) strike() {
	r := pick(s, s.replicas...)
	for _, leader := range s.replicas {
		if leader.core != nil && leader.core.view().Leader == leader.id && s.chance(0.25) {
			r = leader
		}
	}
	if s.rekeying > 0 && s.chance(s.rekeying) {
		s.strikeKey(r)
		return
	}
	switch s.IntN(14) {
	case 0, 1, 2:
		s.fell(r)
	case 3:
		for _, r := range s.replicas {
			if s.chance(0.3) || r.core != nil && r.core.gate != nil {
				s.fell(r)
			}
		}
	case 4:
		s.backups[r.id] = append(s.backups[r.id], r.afterCrash())
	case 5:
		s.pausedUntil[r.id] = s.now + s.IntN(150)
	case 6:
		s.pace[r.id] = pick(s, 0.02, 0.2, 0.8, 0.8)
	case 7, 8:
		s.partition(r.id)
	case 9:
		s.absent = r.id
		s.fell(r)
	case 10, 11:
		s.absent = 0
	default:
		clear(s.blocked)
	}
}

// fell crashes a replica. It may also take its disk, so long as those that
// have lost one and not yet recovered stay a minority.
func (s *storm) fell(r *replica) {
	s.crash(r, s.IntN(len(r.writes)+1))
	if s.anyNumberLost {
		s.loseLog(r)
		return
	}
	if s.mayForget(r) && s.chance(s.lossOfDisks) {
		// The log and the state need not go back to the same moment.
		some := pick(s, s.backups[r.id]...)
		s.swapDisk(r, pick(s, blankDisk(), some, some, simDisk{some.log, r.archive}, simDisk{r.log, some.archive}, simDisk{archive: r.archive}))
		s.tally["lost disks"]++
	}
}

// mayForget reports whether the replicas that have forgotten would still be a minority with this one.
func (s *storm) mayForget(r *replica) bool {
	forgetful := 1
	for _, other := range s.replicas {
		if other != r && other.forgetful {
			forgetful++
		}
	}
	return 2*forgetful < len(s.replicas)
}

// partition makes a replica mute or deaf, splits the world, or cuts links at random.
func (s *storm) partition(victim ID) {
	clear(s.blocked)
	kind, side := s.IntN(4), s.Uint64()
	for _, from := range s.replicas {
		for _, to := range s.replicas {
			s.blocked[[2]ID{from.id, to.id}] = []bool{
				from.id == victim, to.id == victim, side>>from.id&1 != side>>to.id&1, s.chance(0.3),
			}[kind]
		}
	}
}

func TestSimulation(t *testing.T) {
	for _, n := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(n, " replicas"), func(t *testing.T) {
			tally := make(map[string]int)
			for seed, end := seeds(); seed < end; seed++ {
				err := play(t, n, seed, func(w *world) {
					w.tally = tally
					newStorm(w, seed).run()
					tally["entries"] += len(w.committed)
					tally["leaders"] += len(w.leaders)
				})
				if err != nil {
					t.Errorf("replay with -first %d -seeds 1: %v", seed, err)
				}
			}
			t.Log(tally)
			for _, event := range []string{"warm exits", "cold exits", "imports behind the gate", "imports by a follower", "lost disks", "reads"} {
				if n > 1 && *seedCount == 0 && tally[event] == 0 {
					t.Errorf("the simulation saw no %s", event)
				}
			}
		})
	}
}

func TestASeedReplays(t *testing.T) {
	var runs [2]*world
	for i := range runs {
		must(t, play(t, 5, 7, func(w *world) { runs[i] = w; newStorm(w, 7).run() }))
	}
	if !maps.Equal(runs[0].leaders, runs[1].leaders) || !slices.Equal(runs[0].at(1).archive.all(), runs[1].at(1).archive.all()) {
		t.Error("one seed gave two histories")
	}
}

// noGate starts Raft on whatever the disk holds.
func noGate(c *core) {
	if c.gate.phase != phaseSealing {
		c.gate.phase = phaseSealing
		c.store(c.log.unchanged())
	}
}

func TestSimulationLosesEntriesWithoutTheGate(t *testing.T) {
	outcomes := make(map[error]int)
	for seed, end := seeds(); seed < end; seed++ {
		err := play(t, 3, seed, func(w *world) { w.tamper = noGate; newStorm(w, seed).run() })
		outcomes[errors.Unwrap(err)]++
	}
	t.Log(outcomes)
	if outcomes[errForked] == 0 {
		t.Error("no committed entry was lost")
	}
}
