package drill

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/process"
)

// Costs are what each saved request took, from the first answer to the last. They hold all
// else that the nodes did meanwhile, so they mean something only under a heavy load.
type Costs struct {
	LeaderCPUUS   float64 `json:"leader_cpu_us"`   // of whichever replica led
	FollowerCPUUS float64 `json:"follower_cpu_us"` // the mean of the others that ran
	DrillCPUUS    float64 `json:"drill_cpu_us"`    // of the users, the seats and the observers
	// WrittenBytes has an entry for each million requests, and is of the median replica. WrittenGrowth is the highest over the first.
	WrittenBytes  []uint64 `json:"written_bytes"`
	WrittenGrowth float64  `json:"written_growth"`
}

const million = 1_000_000

// costSample is what had been consumed when so many requests were saved.
type costSample struct {
	saved    int
	drill    time.Duration
	replicas []process.Usage
}

// costs adds up samples.
type costs struct {
	first, mark, last costSample // The second began the current million.
	leader, follower  time.Duration
	written           []uint64
}

// add takes the next sample, and which replica has led since the last. Answers come in a
// burst after each block, and what is spent between two bursts counts with the second.
func (c *costs) add(now costSample, leader int) {
	if now.saved == c.last.saved {
		return
	}
	if c.last.saved == 0 {
		c.first, c.mark, c.last = now, now, now
	}
	var others, running time.Duration
	for i, u := range now.replicas {
		if spent := u.CPU - c.last.replicas[i].CPU; i == leader {
			c.leader += spent
		} else if spent > 0 {
			others, running = others+spent, running+1
		}
	}
	c.follower, c.last = c.follower+others/max(running, 1), now
	if now.saved/million > c.mark.saved/million {
		c.written, c.mark = append(c.written, c.writtenSinceMark()), now
	}
}

func (c *costs) writtenSinceMark() uint64 {
	var each []uint64
	for i, u := range c.last.replicas {
		each = append(each, (u.Written-c.mark.replicas[i].Written)/uint64(c.last.saved-c.mark.saved))
	}
	slices.Sort(each)
	return each[len(each)/2]
}

func (c *costs) each() Costs {
	saved := c.last.saved - c.first.saved
	if saved == 0 {
		return Costs{WrittenBytes: []uint64{}}
	}
	written := c.written
	if len(written) == 0 {
		written = []uint64{c.writtenSinceMark()}
	}
	micros := func(d time.Duration) float64 { return math.Round(10*float64(d.Microseconds())/float64(saved)) / 10 }
	return Costs{
		micros(c.leader), micros(c.follower), micros(c.last.drill - c.first.drill),
		written, float64(slices.Max(written)) / float64(max(written[0], 1)),
	}
}

func (s *supervisor) measureCosts() {
	now := costSample{saved: s.load.Progress().Saved, drill: ownCPU()}
	for _, r := range s.replicas {
		now.replicas = append(now.replicas, r.Usage())
	}
	s.costs.add(now, s.leading())
}
