package replica

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// Bug 1722.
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

		good := c.signBare(chain.Pay{To: account(2), Amount: 1})
		stale := good
		stale.Expiry = 1
		stale = stale.Sign(secret(2))
		got, err := once(wiped).SubmitBatch(c.ctx, &api.SubmitBatchRequest{Envelopes: [][]byte{stale.Encode(), good.Encode()}})
		must(t, err)
		if a := got.Answers; !a[0].Pruned || len(a[0].Receipts) > 0 || a[1].Receipts[0].Height == 0 {
			t.Errorf("the answers are %v", a)
		}
		receipts, err := c.dial(wiped).SubmitBatch(c.ctx, []chain.Envelope{stale, good})
		if !errors.Is(err, client.ErrUndecided) || receipts[0].Height > 0 || receipts[0].Reason != chain.OK || receipts[1].Height == 0 {
			t.Errorf("the client gave %v and %v", receipts, err)
		}
		_, err = c.dial(wiped).Deliver(c.ctx, good)
		must(t, err)
	})
}
