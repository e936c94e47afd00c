package drill

import (
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/process"
)

func TestCostsFollowTheLeadAndLeaveOutTheIdleEnds(t *testing.T) {
	var c costs
	sample := func(saved, leader int, written uint64, seconds ...time.Duration) {
		now := costSample{saved: saved}
		for _, s := range seconds {
			now.replicas = append(now.replicas, process.Usage{CPU: s * time.Second, Written: written * million})
		}
		c.add(now, leader)
	}
	sample(0, 0, 1, 1, 1, 1)
	sample(1, 0, 9, 5, 5, 5)
	sample(1+million, 0, 109, 55, 25, 45)
	sample(1+million, 1, 200, 55, 30, 50)
	sample(1+2*million, 1, 309, 55, 95, 75) // The first replica is down.
	sample(1+2*million, 1, 999, 55, 999, 999)
	want := Costs{LeaderCPUUS: 60, FollowerCPUUS: 30, WrittenBytes: []uint64{100, 200}, WrittenGrowth: 2}
	if got := c.each(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
