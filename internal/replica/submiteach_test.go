package replica

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A large call waits some blocks for its steps. The leader may die meanwhile, and the call must then go to the next without the others.
func TestNoAnswerOfAStreamedBatchWaitsForASlowerMove(t *testing.T) {
	for name, kill := range map[string]bool{"calm": false, "the leader dies": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const block = 2 * time.Second
				constants := testConstants()
				constants.BlockTime = chain.Duration(block)
				c := startCluster(t, 3, constants)
				leader, followers := c.roles()
				cl := c.dial(leader, followers[0], followers[1])
				batch, want := c.mixedBatch()
				slow := len(batch) - 1
				batch[slow], want[slow] = c.sign(3, chain.Call{Allowance: uint32(constants.ReleasedSteps(12))}), chain.OK

				began, died := time.Now(), make(chan struct{})
				time.AfterFunc(3*block, func() {
					if kill {
						c.cutPower(leader)
					}
					close(died)
				})
				receipts, took := map[int]chain.Receipt{}, make([]time.Duration, len(batch))
				err := cl.SubmitEach(c.ctx, batch, func(i int, r chain.Receipt) {
					if _, twice := receipts[i]; twice {
						t.Errorf("envelope %d is answered twice", i)
					}
					receipts[i], took[i] = r, time.Since(began)
				})
				<-died
				must(t, err)

				saved := map[chain.MoveID]uint64{}
				for _, b := range c.blocks(cl, receipts[slow].Height) {
					for _, e := range b.Entries {
						saved[e.ID(c.genesis.ID())] += b.Height
					}
				}
				for i := range batch {
					r, answered := receipts[i]
					if !answered || r.Height != saved[r.ID] || r.Saved() != (want[i] == chain.OK) || !r.Saved() && r.Reason != want[i] {
						t.Errorf("envelope %d should be %v, is in block %d, and has the receipt %+v", i, want[i], saved[r.ID], r)
					}
					if i != slow && took[i] > block*5/4 || i == slow && took[i] < 4*block {
						t.Errorf("envelope %d is answered after %s", i, took[i])
					}
				}
			})
		})
	}
}
