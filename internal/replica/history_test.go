package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
)

// images copies every disk at one instant.
func (c *cluster) images() (disks []*vfs.MemFS) {
	for _, m := range c.members {
		disks = append(disks, copyOf(m.disk))
	}
	return disks
}

// restoreImages starts every replica on a copy of its image.
func (c *cluster) restoreImages(disks []*vfs.MemFS, told bool) {
	for _, m := range c.members {
		m.stop()
	}
	for i, m := range c.members {
		m.disk, m.cfg.Restored = copyOf(disks[i]), told
	}
	c.startAll()
}

// payAndList pays account 2, and returns its feed from a cursor.
func (c *cluster) payAndList(amount uint64, cursor string) *api.FeedResponse {
	c.t.Helper()
	cl := c.dial()
	_, err := cl.Send(c.ctx, secret(1), chain.Pay{To: account(2), Amount: amount})
	must(c.t, err)
	page, err := cl.Feed(c.ctx, &api.FeedRequest{Key: account(2).String(), Cursor: cursor})
	must(c.t, err)
	return page
}

// expectUndone checks that every replica refuses a cursor, and names one that it takes, between two heights.
func (c *cluster) expectUndone(cursor string, least, most uint64) {
	c.t.Helper()
	for _, m := range c.members {
		cl := c.dial(m)
		_, err := cl.Feed(c.ctx, &api.FeedRequest{Key: account(2).String(), Cursor: cursor})
		undone := api.UndoneIn(err)
		if undone == nil || undone.Height < least || undone.Height > most {
			c.t.Fatalf("%s answers the cursor %s with %v, and should go back to between %d and %d", m.name, cursor, err, least, most)
		}
		_, err = cl.Feed(c.ctx, &api.FeedRequest{Key: account(2).String(), Cursor: undone.BackTo})
		must(c.t, err)
	}
}

// expectUnplaced checks that no replica goes on from a bare height, and that each names the last block before the first outage.
func (c *cluster) expectUnplaced(cursor string, least, most uint64) {
	c.t.Helper()
	for _, m := range c.members {
		_, err := c.dial(m).Feed(c.ctx, &api.FeedRequest{Key: account(2).String(), Cursor: cursor})
		unplaced := api.UnplacedIn(err)
		if unplaced == nil || unplaced.Height < least || unplaced.Height > most {
			c.t.Fatalf("%s answers the height %s with %v, and should name a block between %d and %d", m.name, cursor, err, least, most)
		}
		_, err = c.dial(m).Feed(c.ctx, &api.FeedRequest{Key: account(2).String(), Cursor: unplaced.Cursor})
		must(c.t, err)
	}
}

// A cursor was good again once the restored chain had its height, and the feed left out all that lay between (bug 2020).
func TestACursorOfUndoneBlocksIsRefusedForGood(t *testing.T) {
	for name, told := range map[string]bool{"the replicas are told": true, "they are not": false} {
		simulateCase(t, name, func(t *testing.T) {
			c := startCluster(t, 5, testConstants())
			kept := c.payAndList(1, "")
			c.awaitBlocks(3)
			images := c.images()
			lost := c.payAndList(2, kept.Cursor)
			parted := lost.Events[0].At.Height - 1
			c.awaitBlocks(20)
			lost = c.payAndList(3, lost.Cursor)
			plain, err := once(c.members[0]).Feed(c.ctx, &api.FeedRequest{Key: account(2).String()})
			must(t, err)
			undone := []string{plain.Cursor, lost.Cursor, lost.Events[0].Resume, lost.Events[0].Cursor}

			c.restoreImages(images, told)
			c.expectUndone(lost.Cursor, kept.Height, parted)
			if page := c.payAndList(4, fmt.Sprint(kept.Height)); len(page.Events) != 1 || page.Events[0].Received != 4 {
				t.Fatalf("after a bare height that stands comes %v", page)
			}
			c.blocks(c.dial(), plain.Height+5)
			c.expectUnplaced(fmt.Sprint(lost.Height), kept.Height, parted)
			c.expectUndone(lost.Cursor, kept.Height, parted)
			for _, cursor := range undone {
				c.expectUndone(cursor, 0, parted)
			}
			second := c.payAndList(5, kept.Events[0].Cursor)

			c.restoreImages(images, told)
			c.blocks(c.dial(), second.Height+5)
			for _, cursor := range append(undone, second.Cursor, second.Events[1].Cursor) {
				c.expectUndone(cursor, 0, parted)
			}
			cl := c.dial()
			if _, err := cl.History(c.ctx, kept.Cursor); err != nil {
				t.Errorf("a block that stands: %v", err)
			}
			now, err := cl.History(c.ctx, second.Cursor)
			if !errors.Is(err, client.ErrUndone) {
				t.Errorf("a block that is undone: %v", err)
			}
			same, err := cl.CursorAt(c.ctx, now, lost.Height)
			must(t, err)
			if page := c.payAndList(6, same); len(page.Events) != 1 {
				t.Errorf("after the new block %d comes %v", lost.Height, page)
			}
		})
	}
}

func TestEveryCursorOutlastsAnOutageThatLosesNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 5, testConstants())
		for _, told := range []bool{false, false, true} {
			page := c.payAndList(1, "")
			last := page.Events[len(page.Events)-1]
			plain, err := once(c.members[0]).Feed(c.ctx, &api.FeedRequest{Key: account(2).String()})
			must(t, err)
			c.restoreImages(c.images(), told)
			for i, cursor := range []string{page.Cursor, last.Resume, last.Cursor, plain.Cursor, plain.Resume} {
				if next := c.payAndList(2, cursor); len(next.Events) != i+1 {
					t.Errorf("after %s come %d events of %d", cursor, len(next.Events), i+1)
				}
			}
		}
	})
}

// The chain was restored after block 100, and has pruned that. A backup must bring the record of it to every replica (bug 2203).
func TestABackupKeepsTheRecordOfAPrunedRestore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		now := time.Now()
		ago := func(blocks uint64) int64 {
			return now.Add(-time.Duration(blocks) * time.Duration(testConstants().BlockTime)).UnixMilli()
		}
		c := startAgedBy(t, func(height uint64) (uint64, int64) {
			if height <= 100 {
				return 1, ago(agedBlocks + 500 - height)
			}
			return 2 << 24, ago(agedBlocks - height)
		}, applied.Forever, applied.Forever, applied.Forever)
		c.awaitBlocks(10)
		for _, m := range c.members {
			m.cfg.Retention = brief
			c.restart(m, m.disk)
			c.awaitFloor(m, true)
		}
		backup := backUp(t, c.members[0])
		c.awaitBlocks(20)
		lost := c.status().Cursor
		for _, m := range c.members {
			m.stop()
			m.disk = vfs.NewCrashableMem()
		}
		c.members[0].disk = backup
		for _, m := range c.members {
			c.start(m)
		}
		c.acceptLoss(c.members[0])
		c.awaitBlocks(180)
		for _, m := range c.members {
			for cursor, refused := range map[string]bool{
				lost: true, c.status().Cursor: false,
				fmt.Sprintf("90-0-%d-0", ago(agedBlocks+500-90)): false, fmt.Sprintf("110-0-%d-0", ago(agedBlocks+500-110)): true,
			} {
				_, err := c.dial(m).History(c.ctx, cursor)
				if errors.Is(err, client.ErrUndone) != refused || !refused && err != nil {
					t.Errorf("%s answers the cursor %s with %v", m.name, cursor, err)
				}
			}
		}
	})
}

// After block 100 the ledger was down for 2,000 blocks' time. At first one replica keeps the blocks that show it, and then none does (bugs 2020, 2030 and 2203).
func TestAnOutageIsRememberedAfterItsBlocksArePrunedAndByAWipedReplica(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAgedBy(t, func(height uint64) (uint64, int64) {
			if height <= 100 {
				return unbroken(height)
			}
			return 1 << 10, int64(height) + 2000*time.Duration(testConstants().BlockTime).Milliseconds()
		}, brief, brief, applied.Forever)
		for range 3 {
			c.awaitFloor(c.members[0], true)
			c.awaitBlocks(10)
			for _, m := range c.members {
				for cursor, undone := range map[string]bool{"100-0-100-0": false, "101-0-101-0": true, "2200-0-2200-0": true} {
					if answer, err := once(m).History(c.ctx, &api.HistoryRequest{Cursor: cursor}); err != nil || answer.Undone != nil != undone {
						t.Errorf("%s answers the cursor %s with %v, %v", m.name, cursor, answer, err)
					}
				}
				m.cfg.Retention = brief
			}
			c.expectUnplaced(fmt.Sprint(c.status().Height), 100, 100)
			c.restoreImages(c.images(), false)
			c.restart(c.members[1], vfs.NewCrashableMem())
		}
	})
}
