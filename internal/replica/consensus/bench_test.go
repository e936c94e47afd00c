package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// timeCluster reports the median and the worst of what once returns, for five
// replicas at the default timeout, near each other and far apart.
func timeCluster(b *testing.B, once func(c *cluster, leader ID) time.Duration) {
	for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond} {
		b.Run(fmt.Sprint("round trip ", roundTrip), func(b *testing.B) {
			c := newCluster(b, 5, DefaultElectionTimeout)
			c.delay.Store(int64(roundTrip / 2))
			var times []time.Duration
			for b.Loop() {
				leader := c.write(10, 100)
				c.checkAll()
				times = append(times, once(c, leader))
			}
			slices.Sort(times)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(times[len(times)-1].Seconds()*1000, "worst-ms")
		})
	}
}

// From a leader's death to the next entry applied.
func BenchmarkFailover(b *testing.B) {
	timeCluster(b, func(c *cluster, leader ID) time.Duration {
		defer c.start(leader)
		start := time.Now()
		c.cutPower(leader)
		c.write(1, 100)
		return time.Since(start)
	})
}

// From a follower's boot with an empty disk to its first read.
func BenchmarkRecovery(b *testing.B) {
	timeCluster(b, func(c *cluster, leader ID) time.Duration {
		id := c.others(leader)[0]
		c.cutPower(id)
		c.members[id].disk = emptyDisk()
		start := time.Now()
		c.start(id)
		c.eventually("the replica answers", func() bool { return c.tryRead(c.node(id), time.Second) == nil })
		return time.Since(start)
	})
}

// From proposing the largest block to applying it.
func BenchmarkLargeEntry(b *testing.B) {
	timeCluster(b, func(c *cluster, leader ID) time.Duration {
		start := time.Now()
		if c.write(1, 9<<20) != leader {
			b.Error("the entry cost the leader its post")
		}
		return time.Since(start)
	})
}
