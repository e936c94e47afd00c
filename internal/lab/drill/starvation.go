package drill

import (
	"cmp"
	"os"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/process"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// The promises assume that the leader and the honest validators have their cores. A drill may share
// its machine with anything, so it measures what other programs take from them. It excuses nothing
// that its own processes take, since a flood that starves the leader is an attack that has worked.

// cpuUse is how much processor time has gone by on the drill's cores, up to some moment.
type cpuUse struct {
	at          time.Time
	idle, drill time.Duration // Nobody used the first, and the drill's processes the second.
}

// useSamples is over how many samples the use of the cores is compared, since the kernel counts it in hundredths of a second.
const useSamples = 10

// outsideShare is the share of the processor time between two moments that went to other programs.
// The kernel's threads work for the drill too, so less than a quarter, or than a quarter of one core, is none.
func outsideShare(from, to cpuUse, cores int) float64 {
	span := to.at.Sub(from.at)
	busy := span*time.Duration(cores) - (to.idle - from.idle)
	outside := busy - (to.drill - from.drill)
	if 4*outside <= max(busy, span) {
		return 0
	}
	return min(float64(outside)/float64(busy), 1)
}

// waits is how long each thread of some processes has been ready to run with no core to run on.
type waits map[string]time.Duration

// longestSince is the most that any one thread has waited. Threads wait at the same time, so their sum would be too much.
func (w waits) longestSince(before waits) (longest time.Duration) {
	for thread, waited := range w {
		if earlier, ok := before[thread]; ok {
			longest = max(longest, waited-earlier)
		}
	}
	return longest
}

// starvation is what other programs took from the leader, or from the honest validators.
type starvation struct {
	last   waits
	lapses []record.Lapse // There is at most one for each sample.
}

// sample takes the waits at the end of a span, in which other programs had a share of the processor time.
func (s *starvation) sample(from, to time.Time, now waits, share float64) {
	waited := min(now.longestSince(s.last), to.Sub(from))
	s.last = now
	if lost := int64(share * float64(waited.Milliseconds())); lost > 0 {
		s.lapses = append(s.lapses, record.Lapse{From: from.UnixMilli(), To: to.UnixMilli(), Lost: lost})
	}
}

func (s *starvation) total() (millis int64) {
	for _, l := range s.lapses {
		millis += l.Lost
	}
	return millis
}

// freeze follows the first leader that is found frozen, even once it has handed over. It shows that a fault took effect.
type freeze struct {
	pid   int
	total time.Duration
}

// sample counts a span if the process is frozen at its end.
func (f *freeze) sample(leader int, span time.Duration) {
	if pid := cmp.Or(f.pid, leader); process.Frozen(pid) {
		f.pid, f.total = pid, f.total+span
	}
}

// watchStarvation samples until the run ends. Where the system does not say who waited, nothing is excused.
func (s *supervisor) watchStarvation() error {
	recent := []cpuUse{s.cpuUse()}
	for wait.For(s.ctx, pollTime) {
		last, now := recent[len(recent)-1], s.cpuUse()
		share := outsideShare(recent[0], now, len(s.cores))
		recent = append(recent[max(len(recent)+1-useSamples, 0):], now)

		var honest []int
		for _, v := range s.honest {
			honest = append(honest, v.PID())
		}
		if needsTaps(s.Scenario) || s.cutsLinks() { // Their answers then go through this process.
			honest = append(honest, os.Getpid())
		}
		leader := s.replicas[s.leading()].PID()
		s.frozenLeader.sample(leader, now.at.Sub(last.at))
		s.starvedLeader.sample(last.at, now.at, waitsOf(leader), share)
		s.starvedHonest.sample(last.at, now.at, waitsOf(honest...), share)
	}
	return nil
}

func (s *supervisor) cpuUse() cpuUse {
	now := time.Now()
	use := cpuUse{at: now, idle: idleTime(s.cores), drill: ownCPU()}
	for _, d := range s.cluster.Daemons() {
		use.drill += d.Usage().CPU
	}
	s.mu.Lock()
	floods := slices.Clone(s.flooder.processes)
	s.mu.Unlock()
	for _, p := range floods {
		use.drill += p.Usage().CPU
	}
	return use
}
