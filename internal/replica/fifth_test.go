package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func TestFourSoundReplicasGoOnAfterAPowerCut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		bug, c := known.Bug(t, 37), startCluster(t, 5, testConstants())
		paid := c.payment()
		c.cutPower(c.members...)
		four, fifth := c.members[:4], c.members[4]
		for _, m := range four {
			c.start(m)
		}
		time.Sleep(time.Minute)
		if !slices.ContainsFunc(four, func(m *member) bool {
			status, err := once(m).Replica(c.ctx, &api.ReplicaRequest{})
			must(t, err)
			return status.Serving
		}) {
			bug.Errorf("after a minute none of the four serves")
		}
		c.start(fifth)
		c.awaitAllWithout()
		if c.payment(); !c.confirms(four[0], paid) {
			t.Error("the payment from before the power cut is lost")
		}
	})
}
