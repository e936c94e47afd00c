package replica

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
)

// An early block paid the name. Each retry comes from a new client, which has stored nothing.
func TestANameIsNotPaidAgainOnceTheLedgerHasForgottenIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const paidAt = 5
		bug, kept := known.Bug(t, 820), []applied.Retention{applied.Forever, applied.Forever, applied.Forever}
		c := startAgedAndEdited(t, unbroken, kept, func(_ chain.ID, height uint64, e *chain.Entry) {
			if height == paidAt {
				e.Reference = client.FirstReference(account(1), "rent")
			}
		})
		rent := oldWithdrawal(c.genesis, paidAt).Moves[0]
		if retry, err := c.payOnce("rent", rent); err != nil || retry.Height != paidAt {
			t.Fatalf("while its block is kept, a retry gives %+v, %v", retry, err)
		}
		for _, m := range c.members {
			m.cfg.Retention = brief
			c.restart(m, m.disk)
			c.awaitFloor(m, true)
		}
		c.awaitReferenceBlocks(c.members[0], brief.Span(c.genesis.Constants))
		if retry, err := c.payOnce("rent", rent); err == nil && retry.Height != paidAt {
			bug.Errorf("it was paid in block %d, and is paid again in block %d", paidAt, retry.Height)
		} else {
			t.Logf("the retry gives %+v, %v", retry, err)
		}
	})
}
