package replica

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
	"github.com/kestrel-bridge/kestrel/receipt"
)

// A recovery has taught the replicas the certificate of a place that was never added (bug 2060).
func TestAGrowthThatWasCalledOffSpoilsNoReceipt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 5, testConstants())
		saved, err := c.dial().Send(c.ctx, secret(1), chain.Pay{To: account(2), Amount: 1})
		must(t, err)
		sixth, err := place.Draw(authorityOf(c.genesis), 7, 6, 2)
		must(t, err)
		m := c.members[0]
		m.stop()
		must(t, datadir.WriteRoster(m.disk, "/data", place.Roster{sixth.Certificate}))
		c.start(m)
		c.awaitServing(m, true)
		answer, err := once(m).Attest(c.ctx, &api.AttestRequest{Majority: true, About: &api.AttestRequest_Id{Id: saved.ID.String()}})
		must(t, err)
		must(t, receipt.Verify(answer.Receipt, c.genesis.ID()))
		if status, err := c.dial(m).Replica(c.ctx); err != nil || len(status.Holders) != 5 {
			t.Errorf("it lists the holders %v: %v", status.GetHolders(), err)
		}
	})
}
