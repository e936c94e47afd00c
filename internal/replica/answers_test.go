package replica

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/references"
)

// Bug 2052.
func TestACallForAReceiptEndsThoughOnlyTheLastPeerAgrees(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAgedKeeping(t, applied.Forever, applied.Forever, brief, brief, brief)
		for i, m := range c.members {
			c.awaitFloor(m, i > 1)
		}
		c.members[4].stop()
		c.awaitBlocks(20)
		simulated(c.network).SetLink(c.members[1].name, c.members[0].name, simnet.Link{Delay: 50 * time.Millisecond})
		request := &api.AttestRequest{Majority: true, About: &api.AttestRequest_Id{Id: c.oldOrder(7).ID().String()}}
		for range 20 { // That is more than it has tokens.
			ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
			_, err := once(c.members[0]).Attest(ctx, request)
			if cancel(); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Fatalf("it answers %v", err)
			}
		}
	})
}

// Bug 2041.
func TestAFollowerThatLagsCallsASavedOrderADuplicate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 5, testConstants())
		leader, followers := c.roles()
		c.awaitBlocks(20) // By then the follower has its way to the leader.
		c.isolate(followers[0])
		order := c.sign(1, chain.Pay{To: account(2), Amount: 1})
		saved, err := c.dial(leader).Deliver(c.ctx, order)
		must(t, err)
		time.AfterFunc(10*time.Millisecond, func() { c.silence(leader) })
		again, err := once(followers[0]).Submit(c.ctx, &api.SubmitRequest{Envelope: order.Encode()})
		must(t, err)
		if r := again.Receipts[0]; saved.Reason != chain.OK || r.Reason != chain.Duplicate.String() || r.Height != saved.Height {
			t.Errorf("the answers are %+v, and then %v", saved, r)
		}
	})
}

// Bug 2053.
func TestOldBlocksThatComeBackStopNoPayment(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const oldest = "/data/archive/blocks/000000000000.blocks"
		constants := testConstants()
		constants.EpochBlocks, constants.MoveLifetime = 310, 100
		g, disk := testGenesis(t, constants), vfs.NewCrashableMem()
		c := newCluster(t, g, certify(t, g, 3))
		age(t, disk, "/data", g, 4000, 1)
		storeBlankState(t, disk)
		for _, m := range c.members {
			m.disk, m.cfg.Retention = replicatest.Crash(disk), brief
		}
		c.startAllWithoutLogs()
		for _, m := range c.members {
			c.awaitFloor(m, true)
		}
		for _, unnoted := range []bool{false, true} { // A replica that is refilled has no note of what was pruned.
			for _, m := range c.members {
				m.stop()
				if m.cfg.Retention = applied.Forever; unnoted {
					must(t, m.disk.Remove("/data/archive/floor"))
				} else {
					must(t, vfs.CopyAcrossFS(disk, oldest, m.disk, oldest))
				}
				c.start(m)
				c.await(m.name+" to report its gap", func() bool { return len(c.diskOf(m).GetGaps()) > 0 && !c.diskOf(m).GetLost() })
				time.Sleep(2 * references.AskEvery)
			}
			for _, m := range c.members {
				if answer, err := c.submitNamed(m, m.name); err != nil || answer.Receipts[0].Height == 0 || c.diskOf(m).Gaps[0].First == 1 {
					t.Fatalf("unnoted %t: with the gaps %v, %s answers %v, %v", unnoted, c.diskOf(m).Gaps, m.name, answer, err)
				}
			}
		}
	})
}

// Bugs 2042 and 2043.
func TestAReplicaThatStartsKnowsWhatAnAbsentOneKeeps(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAgedKeeping(t, applied.Forever, applied.Forever, applied.Forever, brief, brief)
		short, long := c.members[4], applied.DefaultRetention.Span(c.genesis.Constants)
		c.awaitFloor(short, true)
		time.Sleep(2 * references.AskEvery)
		c.members[0].stop()
		c.restart(short, short.disk)
		c.awaitFloor(short, true)
		if status, err := c.dial(short).Status(c.ctx); err != nil || status.ReferenceBlocks != long {
			t.Errorf("it promises %d blocks of %d: %v", status.GetReferenceBlocks(), long, err)
		}
		stamped, err := c.dial(c.members[1]).CursorAt(c.ctx, "", 7)
		must(t, err)
		for _, cursor := range []string{"7", "7-0", stamped} {
			if _, err := once(short).Feed(c.ctx, &api.FeedRequest{Key: account(1).String(), Cursor: cursor}); !api.IsOlderElsewhere(err) {
				t.Errorf("the cursor %s is answered only %v", cursor, err)
			}
		}
		// A watcher takes the bounds of an application's feed from that of a key with no account (bug 5042).
		if feed, err := once(short).Feed(c.ctx, &api.FeedRequest{Key: account(99_999).String()}); !feed.GetOlderElsewhere() {
			t.Errorf("for a key with no account it does not say that another keeps more: %v", err)
		}
		for m, want := range map[*member]bool{short: true, c.members[1]: false} {
			feed, err := c.dial(m).Feed(c.ctx, &api.FeedRequest{Key: account(1).String()})
			must(t, err)
			list, err := c.dial(m).Withdrawals(c.ctx, account(1), chain.MoveID{}, 0)
			if err != nil || feed.OlderElsewhere != want || list.OlderElsewhere != want {
				t.Errorf("%s says that another keeps more: %t, %t, %v", m.name, feed.OlderElsewhere, list.GetOlderElsewhere(), err)
			}
		}
	})
}

// Bugs 2042 and 2075.
func TestPlainPruningIsNoGapAndCutsNoListShort(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAgedKeeping(t, brief, brief, brief)
		c.awaitFloor(c.members[0], true)
		time.Sleep(2 * references.AskEvery)
		c.members[2].stop()
		feed, err := c.dial().Feed(c.ctx, &api.FeedRequest{Key: account(1).String()})
		if err != nil || feed.OlderElsewhere {
			t.Fatalf("with equal retentions, another is said to keep more: %v", err)
		}
		_, err = once(c.members[0]).Feed(c.ctx, &api.FeedRequest{Key: account(1).String(), Cursor: "1"})
		if err == nil || !strings.HasPrefix(err.Error(), "out_of_range: pruned") {
			t.Errorf("an old cursor is answered %v", err)
		}
	})
}

// Bug 2036.
func TestAReferenceIsTakenOnlyIfNoReplicaWillSaveTheOrder(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := testGenesis(t, shortLived())
		c := newCluster(t, g, certify(t, g, 3))
		for _, m := range c.members {
			m.cfg.Retention = brief
		}
		c.startAll()
		first, err := c.payOnce("rent", chain.Pay{To: account(2), Amount: 1})
		must(t, err)
		told := map[chain.Reason]int{}
		for status := c.status(); status.Height < first.Height+2*status.ReferenceBlocks; status = c.status() {
			other := c.sign(1, chain.Pay{To: account(2), Amount: 2})
			other.Expiry, other.Reference = status.Height+g.Constants.MoveLifetime, chain.HashReference(account(1), "rent")
			answer, err := once(c.members[0]).Submit(c.ctx, &api.SubmitRequest{Envelope: other.Sign(secret(1)).Encode()})
			must(t, err)
			want := chain.ReferenceTaken
			if other.Expiry > first.Height+status.ReferenceBlocks {
				want = chain.ReferenceForgotten
			}
			if told[want]++; answer.Receipts[0].Reason != want.String() {
				t.Fatalf("block %d is remembered for %d, and an order that lasts until %d is answered %v", first.Height, status.ReferenceBlocks, other.Expiry, answer)
			}
			c.awaitBlocks(1)
		}
		if len(told) != 2 {
			t.Errorf("it met only %v", told)
		}
	})
}

// Bug 2176.
func TestReplicasThatKeepLessStillSignThatAnOrderHasExpired(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAgedKeeping(t, applied.Forever, applied.Forever, applied.Forever, brief, brief)
		c.awaitFloor(c.members[3], true)
		pay := chain.Pay{To: account(2), Amount: 1}
		_, err := c.payOnce("paid", pay)
		must(t, err)
		time.Sleep(2 * references.AskEvery)
		c.members[0].stop()
		c.restart(c.members[4], c.members[4].disk) // It has not heard from the one that is down.
		c.awaitFloor(c.members[4], true)
		c.members[1].stop()
		for name, expired := range map[string]bool{"never sent": true, "paid": false} {
			e := c.sign(1, pay)
			e.Expiry, e.Reference = c.status().Height, chain.HashReference(account(1), name)
			answer, err := once(c.members[2]).Attest(c.ctx, &api.AttestRequest{Majority: true, About: &api.AttestRequest_Envelope{Envelope: e.Encode()}})
			if (answer.GetReceipt().GetStatement()["fact"] == "expired") != expired {
				t.Errorf("the payment %q gets %v, %v", name, answer, err)
			}
		}
	})
}

// Bug 5420.
func TestADeadReplicaCutsNoListShortThoughTheOthersAreRestarted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAgedKeeping(t, brief, brief, brief, brief, brief)
		c.awaitFloor(c.members[0], true)
		time.Sleep(2 * references.AskEvery)
		c.members[4].stop()
		for _, m := range c.members[:2] {
			time.Sleep(4 * references.AskEvery)
			c.restart(m, m.disk)
			c.awaitFloor(m, true)
			time.Sleep(references.AskEvery)
			if feed, err := c.dial(m).Feed(c.ctx, &api.FeedRequest{Key: account(1).String()}); err != nil || feed.OlderElsewhere {
				t.Errorf("with equal retentions, %s says that another may keep more: %v", m.name, err)
			}
		}
	})
}
