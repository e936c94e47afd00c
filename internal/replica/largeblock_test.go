package replica

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A block so large is executed before it is committed. A leader that is cut off just then must undo its own, and take its successor's.
func TestALargeBlockIsSavedOnceThoughItsLeaderIsCutOffBeforeTheCommit(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const block, moves = 2 * time.Second, seatwire.MaxOfferMessages + 100
		constants := testConstants()
		constants.BlockTime, constants.BlockMoves = chain.Duration(block), 2*moves
		c := startCluster(t, 3, constants)
		leader, followers := c.roles()
		cl := c.dial(followers...)
		all := make([]chain.Envelope, moves)
		for i := range all {
			all[i] = c.sign(1+i%3, chain.Deposit{To: account(2), Amount: 1})
		}
		before, err := cl.Send(c.ctx, secret(1), chain.Pay{To: account(2), Amount: 1})
		must(t, err)

		var sending sync.WaitGroup
		heights := make(chan uint64, moves)
		for batch := range slices.Chunk(all, api.MaxBatch) {
			sending.Go(func() {
				if err := cl.SubmitEach(c.ctx, batch, func(_ int, r chain.Receipt) { heights <- r.Height }); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(block - 100*time.Millisecond)
		c.isolate(leader)
		sending.Wait()
		c.heal()
		close(heights)
		last := before.Height
		for height := range heights {
			if last = max(last, height); height <= before.Height {
				t.Fatalf("a move is answered with block %d", height)
			}
		}

		theirs, largest := c.blocks(cl, last+1), 0
		for _, b := range theirs {
			largest = max(largest, len(b.Outcome.Messages))
		}
		if largest != moves {
			t.Errorf("the largest block has %d messages, not %d", largest, moves)
		}
		c.awaitServing(leader, true)
		for i, b := range c.blocks(c.dial(leader), last+1) {
			if b.Hash() != theirs[i].Hash() || b.Verify() != nil {
				t.Errorf("the old leader has another block %d", b.Height)
			}
		}
		for _, m := range c.members {
			sender, err := c.dial(m).Account(c.ctx, account(3))
			if want := uint64(testFunds - moves/3); err != nil || sender.GetAccount().GetBalance() != want {
				t.Errorf("%s shows %v, not a balance of %d: %v", m.name, sender, want, err)
			}
		}
	})
}
