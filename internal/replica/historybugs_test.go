package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
)

// The ledger is put back to early images by mistake, and then forward to later ones of the first history.
func TestABareHeightOfAHistoryThatWasLeftByGoingForwardSkipsNoPayment(t *testing.T) {
	simulate(t, func(t *testing.T) {
		bug, c := known.Bug(t, 5019), startCluster(t, 5, testConstants())
		c.awaitBlocks(3)
		early := c.images()
		unseen := c.payment()
		c.awaitBlocks(60)
		late := c.images()

		c.restoreImages(early, true)
		c.blocks(c.dial(), unseen.Height)
		read := c.payAndList(2, "")
		if len(read.Events) != 1 {
			t.Fatalf("the second history lists %v", read.Events)
		}
		c.restoreImages(late, true)
		c.expectUndone(read.Cursor, 0, unseen.Height)
		page, err := c.dial().Feed(c.ctx, &api.FeedRequest{Key: account(2).String(), Cursor: fmt.Sprint(read.Height)})
		if api.UnplacedIn(err) != nil || api.UndoneIn(err) != nil {
			return
		}
		if must(t, err); len(page.Events) == 0 && c.confirms(c.members[0], unseen) {
			bug.Errorf("the feed goes on from height %d, and never lists the payment of block %d", read.Height, unseen.Height)
		}
	})
}

// The archive is that of a chain which was put back to block 100. The cursor is of the lost block 110, which had another time.
func TestALostCursorIsRefusedOnceItsBlockIsPrunedHoweverLittleTimeTheRestoreTook(t *testing.T) {
	for name, after := range map[string]struct {
		term uint64
		late time.Duration
	}{
		"images with memory":                   {1, 300 * time.Millisecond},
		"clocks that went back with the disks": {1 << 10, 7 * time.Millisecond},
	} {
		simulateCase(t, name, func(t *testing.T) {
			bug, blockTime := known.Bug(t, 5019), time.Duration(testConstants().BlockTime).Milliseconds()
			c := startAgedBy(t, func(height uint64) (uint64, int64) {
				if height <= 100 {
					return 1, int64(height) * blockTime
				}
				return after.term, int64(height)*blockTime + after.late.Milliseconds()
			}, applied.Forever, applied.Forever, applied.Forever)
			passes := func() bool {
				c.awaitBlocks(10)
				answer, err := once(c.members[0]).History(c.ctx, &api.HistoryRequest{Cursor: fmt.Sprintf("110-0-%d-0", 110*blockTime)})
				must(t, err)
				return answer.Undone == nil
			}
			if passes() {
				t.Fatal("the cursor passes while block 110 is kept")
			}
			for _, m := range c.members {
				m.cfg.Retention = brief
				c.restart(m, m.disk)
				c.awaitFloor(m, true)
			}
			if passes() {
				bug.Errorf("the cursor passes")
			}
		})
	}
}
