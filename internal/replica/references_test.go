package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/references"
)

// payOnce is a machine that has nothing but the key of account 1, and knows some replicas.
func (c *cluster) payOnce(name string, move chain.Move, members ...*member) (chain.Receipt, error) {
	return c.dial(members...).SendOnce(c.ctx, secret(1), name, move)
}

// paidUnder lists the ids of the moves that the blocks hold under each reference.
func (c *cluster) paidUnder() map[chain.ReferenceHash][]chain.MoveID {
	paid := map[chain.ReferenceHash][]chain.MoveID{}
	for _, b := range c.blocks(c.dial(), c.status().Height) {
		for _, e := range b.Entries {
			paid[e.Reference] = append(paid[e.Reference], e.ID(c.genesis.ID()))
		}
	}
	return paid
}

func shortLived() chain.Constants {
	c := testConstants()
	c.MoveLifetime = 20
	return c
}

func TestEveryMachineGetsTheFirstReceiptOfAReference(t *testing.T) {
	simulate(t, testEveryMachineGetsTheFirstReceiptOfAReference)
}

func testEveryMachineGetsTheFirstReceiptOfAReference(t *testing.T) {
	c := startCluster(t, 3, shortLived())
	all := chain.Pay{To: account(2), Amount: testFunds} // A second try could not even be paid for.
	o, err := c.dial().PrepareOnce(c.ctx, account(1), "row-17", all)
	must(t, err)
	if earlier, err := c.dial().Recall(c.ctx, o); earlier.Saved() || err != nil {
		t.Fatalf("before it is sent: %+v, %v", earlier, err)
	}
	first, err := c.payOnce("row-17", all)
	must(t, err)
	want := chain.Receipt{ID: first.ID, Reason: chain.Duplicate, Height: first.Height, Salt: first.Salt}

	for _, when := range []string{"while the ledger remembers it", "once only the index does"} {
		for _, m := range c.members {
			again, err := c.payOnce("row-17", all, m)
			stored, storedErr := c.dial(m).SendOrder(c.ctx, secret(1), o) // The second time it has expired.
			recalled, recallErr := c.dial(m).Recall(c.ctx, o)
			if err := errors.Join(err, storedErr, recallErr); again != want || stored != want || recalled != want || err != nil {
				t.Errorf("%s, %s answers %+v, %+v and %+v with %v, want %+v", when, m.name, again, stored, recalled, err, want)
			}
			other := o
			other.Move = chain.Withdraw{To: account(2), Amount: testFunds}
			_, recallErr = c.dial(m).Recall(c.ctx, other)
			if got, err := c.payOnce("row-17", other.Move, m); got.Saved() || !errors.Is(err, chain.ReferenceTaken) || !errors.Is(recallErr, chain.ReferenceTaken) {
				t.Errorf("%s, %s answers another move with %+v, %v and %v", when, m.name, got, err, recallErr)
			}
		}
		c.awaitBlocks(2 * c.genesis.Constants.MoveLifetime)
	}

	feed, err := c.dial().Feed(c.ctx, &api.FeedRequest{Key: account(2).String()})
	must(t, err)
	if len(feed.Events) != 1 || feed.Events[0].Move.Reference != o.Reference.String() || feed.Events[0].Move.Salt != first.Salt || first.Salt == 0 {
		t.Errorf("the recipient's feed is %v, after %+v", feed, first)
	}
	if back, err := c.dial().SendOnce(c.ctx, secret(2), "row-17", chain.Pay{To: account(1), Amount: 1}); err != nil || back.ID == first.ID {
		t.Errorf("another sender's use of the name gives %+v, %v", back, err)
	}
	for _, bad := range []*api.MoveRequest{
		{Sender: account(1).String()}, {Reference: o.Reference.String()}, {Sender: account(1).String(), Reference: "row-17"},
		{Id: first.ID.String(), Sender: account(1).String(), Reference: o.Reference.String()},
	} {
		if _, err := once(c.members[0]).Move(c.ctx, bad); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%v gives %v", bad, err)
		}
	}
}

// Each row is paid by three machines at once, through three replicas. One of them has the amount wrong.
func TestReferencesPayOnceThroughAKilledLeaderAndAWipedReplica(t *testing.T) {
	simulate(t, testReferencesPayOnceThroughAKilledLeaderAndAWipedReplica)
}

func testReferencesPayOnceThroughAKilledLeaderAndAWipedReplica(t *testing.T) {
	c := startCluster(t, 5, shortLived())
	type try struct {
		row    int64
		amount uint64
		chain.Receipt
	}
	var (
		mu    sync.Mutex
		tries []try
		rows  atomic.Int64
		done  atomic.Bool
	)
	var machines []*client.Client
	for i := range c.members {
		machines = append(machines, c.dial().Fork(i))
	}
	race := func(row int64, first int) {
		var racing sync.WaitGroup
		for i, amount := range []uint64{1, 1, 2} {
			racing.Go(func() {
				receipt, err := machines[(first+i)%len(machines)].SendOnce(c.ctx, secret(1), fmt.Sprint(row), chain.Pay{To: account(2), Amount: amount})
				if err != nil && !errors.Is(err, chain.ReferenceTaken) {
					t.Errorf("row %d: %v", row, err)
					done.Store(true)
				}
				mu.Lock()
				defer mu.Unlock()
				tries = append(tries, try{row, amount, receipt})
			})
		}
		racing.Wait()
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	defer done.Store(true)
	for worker := range 8 {
		workers.Go(func() {
			for !done.Load() {
				row := rows.Add(1)
				race(row, worker)
				race(1+row/3, worker+1) // This is mostly older than the ledger's memory.
			}
		})
	}
	goOn := func() {
		until := rows.Load() + 40
		c.await("more rows", func() bool { return rows.Load() >= until || done.Load() })
	}
	goOn()
	leader, followers := c.roles()
	c.cutPower(leader)
	goOn()
	c.restart(followers[0], vfs.NewCrashableMem())
	c.start(leader)
	c.awaitServing(followers[0], true)
	c.awaitBlocks(c.genesis.Constants.MoveLifetime)
	goOn()
	done.Store(true)
	workers.Wait()
	late, err := c.payOnce("1", chain.Pay{To: account(2), Amount: 3}, followers[0])
	if !errors.Is(err, chain.ReferenceTaken) {
		t.Errorf("the wiped replica answers a new move for the first row with %+v, %v", late, err)
	}

	paid, amounts, sum := c.paidUnder(), map[int64]uint64{}, uint64(0)
	for _, try := range tries {
		if ids := paid[chain.HashReference(account(1), fmt.Sprint(try.row))]; len(ids) != 1 || try.Saved() && try.ID != ids[0] {
			t.Fatalf("row %d was paid by %v, and a machine was told %+v", try.row, ids, try.Receipt)
		}
		if try.Saved() && amounts[try.row] == 0 {
			amounts[try.row], sum = try.amount, sum+try.amount
		}
	}
	for _, try := range tries {
		if try.Saved() != (try.amount == amounts[try.row]) {
			t.Fatalf("row %d paid %d, and a machine that asked for %d was told %+v", try.row, amounts[try.row], try.amount, try.Receipt)
		}
	}
	recipient, err := c.dial().Account(c.ctx, account(2))
	if err != nil || recipient.Account.Balance != testFunds+sum || int64(len(amounts)) != rows.Load() {
		t.Errorf("%d of %d rows came to %d, and the recipient has %v, %v", len(amounts), rows.Load(), sum, recipient, err)
	}
}

// The follower has searched its index, and its move is on the way to the leader, while a rival is saved.
func TestARivalThatIsSavedWhileAMoveIsForwardedIsFound(t *testing.T) {
	simulate(t, testARivalThatIsSavedWhileAMoveIsForwardedIsFound)
}

func testARivalThatIsSavedWhileAMoveIsForwardedIsFound(t *testing.T) {
	c := startCluster(t, 3, shortLived())
	leader, followers := c.roles()
	pay := chain.Pay{To: account(2), Amount: 1}
	var sent [2]chain.Envelope
	for i := range sent {
		o, err := c.dial().PrepareOnce(c.ctx, account(1), "row-17", pay)
		must(t, err)
		sent[i], err = o.Sign(secret(1), 0)
		must(t, err)
	}
	simulated(c.network).SetLink(followers[0].name, leader.name, simnet.Link{Delay: 3 * time.Duration(c.genesis.Constants.BlockTime)})
	var slow chain.Receipt
	var slowErr error
	var forwarding sync.WaitGroup
	forwarding.Go(func() { slow, slowErr = c.dial(followers[0]).Deliver(c.ctx, sent[0]) })
	quick, err := c.dial(leader).Deliver(c.ctx, sent[1])
	forwarding.Wait()
	want := chain.Receipt{ID: quick.ID, Reason: chain.Duplicate, Height: quick.Height, Salt: sent[1].Salt}
	if err := errors.Join(err, slowErr); err != nil || slow != want || len(c.paidUnder()[sent[0].Reference]) != 1 {
		t.Errorf("the slow one is answered %+v, want %+v; %v", slow, want, err)
	}
}

// submitNamed tries a new payment once, at one replica.
func (c *cluster) submitNamed(m *member, name string) (*api.SubmitResponse, error) {
	o, err := c.dial().PrepareOnce(c.ctx, account(1), name, chain.Pay{To: account(2), Amount: 1})
	must(c.t, err)
	e, err := o.Sign(secret(1), 0)
	must(c.t, err)
	return once(m).Submit(c.ctx, &api.SubmitRequest{Envelope: e.Encode()})
}

func TestAReplicaWithAGapTakesNoMoveWithAReference(t *testing.T) {
	simulate(t, testAReplicaWithAGapTakesNoMoveWithAReference)
}

func testAReplicaWithAGapTakesNoMoveWithAReference(t *testing.T) {
	c := startAged(t, 3)
	wiped, first := c.members[0], "/data/archive/blocks/000000000000.blocks"
	wiped.stop()
	backup := wiped.disk
	for _, m := range c.members[1:] {
		must(t, m.disk.Remove(first))
	}
	wiped.disk = vfs.NewCrashableMem()
	c.start(wiped)
	c.awaitServing(wiped, true)
	c.await("all that the peers have", func() bool { return c.diskOf(wiped).GetBlocksLacking() == 1023 })

	reference := chain.HashReference(account(1), "row-17")
	answer, err := c.submitNamed(wiped, "row-17")
	found, findErr := once(wiped).Move(c.ctx, &api.MoveRequest{Sender: account(1).String(), Reference: reference.String()})
	if connect.CodeOf(err) != connect.CodeUnavailable || connect.CodeOf(findErr) != connect.CodeUnavailable {
		t.Errorf("without its first blocks it answers %v, %v and %v, %v", answer, err, found, findErr)
	}
	_, err = c.dial(wiped).Send(c.ctx, secret(1), chain.Pay{To: account(2), Amount: 1})
	must(t, err)

	must(t, vfs.CopyAcrossFS(backup, first, c.members[1].disk, first))
	c.awaitWhole(wiped)
	if found, err := c.dial(wiped).FindReference(c.ctx, account(1), reference); err != nil || found.Move != nil {
		t.Errorf("the move that it did not take is %v, %v", found, err)
	}
	_, err = c.payOnce("row-17", chain.Pay{To: account(2), Amount: 1}, wiped)
	must(t, err)
}

func (c *cluster) awaitReferenceBlocks(m *member, want uint64) {
	c.await(fmt.Sprint(m.name, " to promise ", want, " blocks"), func() bool {
		status, err := once(m).Status(c.ctx, &api.StatusRequest{})
		return err == nil && status.ReferenceBlocks == want
	})
}

func TestAReplicaThatKeepsLessThanAMajorityLeavesReferencesToTheOthers(t *testing.T) {
	simulate(t, testAReplicaThatKeepsLessThanAMajorityLeavesReferencesToTheOthers)
}

func testAReplicaThatKeepsLessThanAMajorityLeavesReferencesToTheOthers(t *testing.T) {
	c := startAgedKeeping(t, brief, applied.Forever, applied.Forever)
	short := c.members[0]
	c.awaitFloor(short, true)
	c.awaitReferenceBlocks(short, applied.DefaultRetention.Span(c.genesis.Constants))
	if answer, err := c.submitNamed(short, "row-17"); connect.CodeOf(err) != connect.CodeOutOfRange {
		t.Errorf("it answers %v, %v", answer, err)
	}
	_, err := c.payOnce("row-17", chain.Pay{To: account(2), Amount: 1}) // It starts with the short one.
	must(t, err)

	c.members[1].cfg.Retention = brief
	c.restart(c.members[1], c.members[1].disk)
	for _, m := range c.members {
		c.awaitReferenceBlocks(m, brief.Span(c.genesis.Constants))
	}
	_, err = c.payOnce("row-18", chain.Pay{To: account(2), Amount: 1}, short)
	must(t, err)
}

// Two of three replicas keep everything, and both lose one file. Any reference may have been in it.
func TestABlockThatEveryReplicaHasLostStopsNewReferencesUntilItIsGivenUp(t *testing.T) {
	simulate(t, testABlockThatEveryReplicaHasLostStopsNewReferencesUntilItIsGivenUp)
}

func testABlockThatEveryReplicaHasLostStopsNewReferencesUntilItIsGivenUp(t *testing.T) {
	constants := testConstants()
	constants.EpochBlocks, constants.MoveLifetime = 310, 100
	g, disk := testGenesis(t, constants), vfs.NewCrashableMem()
	c := newCluster(t, g, certify(t, g, 3))
	age(t, disk, "/data", g, 4000, 1)
	storeBlankState(t, disk)
	for i, m := range c.members {
		m.disk, m.cfg.Retention = replicatest.Crash(disk), []applied.Retention{brief, applied.Forever, applied.Forever}[i]
	}
	c.startAllWithoutLogs()
	c.awaitFloor(c.members[0], true)
	keepers := c.members[1:]
	for _, m := range keepers {
		m.stop()
		must(t, errors.Join(m.disk.RemoveAll("/data/archive/index"), m.disk.Remove("/data/archive/blocks/000000001024.blocks")))
	}
	for _, m := range keepers {
		c.start(m)
	}
	for _, m := range keepers {
		c.await(m.name+" to report its gap", func() bool { return len(c.diskOf(m).GetGaps()) > 0 && c.diskOf(m).GetBlocksLacking() == 0 })
	}
	c.awaitBlocks(uint64(2 * references.AskEvery / time.Duration(constants.BlockTime)))
	if receipt, err := c.payOnce("row-17", chain.Pay{To: account(2), Amount: 1}); !errors.Is(err, client.ErrPruned) {
		t.Errorf("with the gap it gives %+v, %v", receipt, err)
	}
	for _, m := range keepers {
		m.cfg.KeepFrom = 2048
		c.restart(m, m.disk)
		c.awaitServing(m, true)
	}
	c.await("a payment", func() bool {
		_, err := c.payOnce("row-17", chain.Pay{To: account(2), Amount: 1})
		return err == nil
	})
}

func TestALongerRetentionPromisesOnlyWhatIsKeptAndStopsNoPayment(t *testing.T) {
	simulate(t, testALongerRetentionPromisesOnlyWhatIsKeptAndStopsNoPayment)
}

func testALongerRetentionPromisesOnlyWhatIsKeptAndStopsNoPayment(t *testing.T) {
	c := startAgedKeeping(t, brief, brief, brief)
	for _, m := range c.members {
		c.awaitFloor(m, true)
	}
	for _, m := range c.members {
		m.cfg.Retention = applied.Forever
		c.restart(m, m.disk)
		c.awaitFloor(m, true)
	}
	c.awaitBlocks(uint64(2 * references.AskEvery / time.Duration(c.genesis.Constants.BlockTime)))
	_, err := c.payOnce("row-17", chain.Pay{To: account(2), Amount: 1})
	status, floor := c.status(), c.awaitFloor(c.members[0], true)
	if err != nil || status.ReferenceBlocks > status.Height+1-floor || status.ReferenceBlocks <= brief.Span(c.genesis.Constants) {
		t.Errorf("it promises %d blocks, has those from %d to %d, and a payment gives %v", status.ReferenceBlocks, floor, status.Height, err)
	}
}

// Each replica first claims its whole retention, until it has found that nobody has the older blocks (bug 700).
func TestAPaymentJustAfterAnOutageIsNotToldThatItsReferenceIsPruned(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAgedKeeping(t, brief, brief, brief)
		for _, m := range c.members {
			c.awaitFloor(m, true)
		}
		for _, retention := range []applied.Retention{brief, applied.Forever, applied.Forever} {
			for _, m := range c.members {
				m.stop()
				m.cfg.Retention = retention
			}
			c.startAll()
			if _, err := c.payOnce(fmt.Sprint(c.salt.Add(1)), chain.Pay{To: account(2), Amount: 1}); err != nil {
				t.Errorf("with a retention of %d, a payment gives %v", retention, err)
			}
		}
	})
}

// A replica keeps little, and cannot reach the peer whose longer retention has given a majority the long one (bug 5020).
func TestAReplicaDoesNotGoByWhatAPeerOnceKept(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAgedKeeping(t, brief, brief, brief, applied.Forever, applied.Forever)
		lead, _ := c.roles()
		followers := slices.DeleteFunc(slices.Clone(c.members[:3]), func(m *member) bool { return m == lead })
		short, changed := followers[0], followers[1]
		long := applied.DefaultRetention.Span(c.genesis.Constants)
		c.awaitFloor(short, true)
		c.awaitReferenceBlocks(short, brief.Span(c.genesis.Constants))

		changed.stop()
		c.cut([2]*member{short, changed})
		changed.cfg.Retention = applied.Forever
		c.restart(changed, vfs.NewCrashableMem()) // It gets every block from the last two.
		c.awaitReferenceBlocks(changed, long)
		c.awaitBlocks(c.genesis.Constants.MoveLifetime)
		if answer, err := c.submitNamed(short, "row-17"); err == nil {
			t.Fatalf("it has searched only its own few blocks, and answers %v", answer)
		}
		_, err := c.payOnce("row-17", chain.Pay{To: account(2), Amount: 1})
		must(t, err)
		c.awaitReferenceBlocks(short, long)

		changed.cfg.Retention = brief
		c.restart(changed, changed.disk)
		c.awaitReferenceBlocks(short, brief.Span(c.genesis.Constants)) // It must not go on promising what the others no longer search.
	})
}

// The replicas that keep little cannot tell that the dead one did too, but a receipt needs one of them (bug 5421).
func TestAMajoritySignsAnExpiryThoughOneThatKeepsLittleIsDown(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAgedKeeping(t, applied.Forever, applied.Forever, brief, brief, brief)
		c.awaitFloor(c.members[2], true)
		c.awaitFloor(c.members[3], true)
		unsent, err := c.namedOrder("rent", chain.Pay{To: account(2), Amount: 1}).Sign(secret(1), 0)
		must(t, err)
		c.members[4].stop()
		c.awaitBlocks(c.genesis.Constants.MoveLifetime + uint64(5*references.AskEvery/time.Duration(c.genesis.Constants.BlockTime)))
		request := &api.AttestRequest{About: &api.AttestRequest_Envelope{Envelope: unsent.Encode()}, Majority: true}
		if answer, err := once(c.members[0]).Attest(c.ctx, request); err != nil || answer.GetReceipt().GetStatement()["fact"] != "expired" {
			t.Errorf("it gives %v and %v", answer, err)
		}
	})
}
