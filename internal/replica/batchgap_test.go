package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func TestAnEnvelopeThatNeedsAMissingBlockCostsItsNeighboursNoAnswer(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAged(t, 3)
		wiped := c.members[0]
		wiped.stop()
		for _, m := range c.members[1:] {
			must(t, m.disk.Remove("/data/archive/blocks/000000000000.blocks"))
		}
		wiped.disk = vfs.NewCrashableMem()
		c.start(wiped)
		c.awaitServing(wiped, true)
		c.await("all that the peers have", func() bool { return c.diskOf(wiped).GetBlocksLacking() == 1023 })

		good, err := c.dial().Sign(c.ctx, secret(1), chain.Pay{To: account(2), Amount: 1})
		must(t, err)
		stale := good
		stale.Expiry = 1
		bug := known.Bug(t, 1722)
		if _, err := once(wiped).SubmitBatch(c.ctx, &api.SubmitBatchRequest{Envelopes: [][]byte{stale.Sign(secret(2)).Encode(), good.Encode()}}); err != nil {
			bug.Errorf("the whole batch failed: %v", err)
		}
		_, err = c.dial(wiped).Deliver(c.ctx, good)
		must(t, err)
	})
}
