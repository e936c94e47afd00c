package replica

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/links"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// unplugged is a replica that has a ledger, and no log, disk or port.
func unplugged(t *testing.T, constants chain.Constants) *Replica {
	l, err := ledger.New(testGenesis(t, constants), nil)
	must(t, err)
	r := &Replica{applied: &applied.Chain{Ledger: l}, log: slog.New(slog.DiscardHandler), blockTime: time.Duration(constants.BlockTime), links: links.New(links.Config{})}
	r.reads = barrier.New(currentLog{}, r.applied, r.blockTime, r.log)
	return r
}

// currentLog passes every barrier.
type currentLog struct{}

func (currentLog) Barrier(context.Context) error { return nil }
func (currentLog) Status() consensus.Status      { return consensus.Status{} }

// passBarriers returns once an unplugged replica has passed its first barrier.
func passBarriers(t *testing.T, reads *barrier.Reader) {
	reads.GateOpen.Store(true)
	go func() { _ = reads.Run(t.Context()) }() // It ends with the test.
	for !reads.HasPassed() {
		runtime.Gosched()
	}
}

// playUntil applies blocks until a ledger is at a stage. Each takes as many of the moves as it can.
func playUntil(t *testing.T, l *ledger.Ledger, stage chain.Stage, sender chain.Key, moves ...chain.Move) {
	for l.Stage() != stage {
		if l.Height() == 1000 {
			t.Fatalf("the ledger is still %s", l.Stage())
		}
		d := l.Draft()
		for len(moves) > 0 && d.Try(chain.Entry{Sender: sender, Expiry: l.Height() + 1, Salt: uint64(len(moves) - 1), Move: moves[0]}) == chain.OK {
			moves = moves[1:]
		}
		must(t, l.Apply(d.BuildAndUndo(0)))
	}
}

func TestEveryPageOfABankRunIsAskedForAtOnce(t *testing.T) {
	const withdrawals = 10_000
	constants := testConstants()
	constants.EpochBlocks = 10
	r := unplugged(t, constants)
	l, moves := r.applied.Ledger, make([]chain.Move, withdrawals)
	for i := range moves {
		moves[i] = chain.Withdraw{To: account(1), Amount: 1}
	}
	playUntil(t, l, chain.Disputing, account(1), moves...)
	playUntil(t, l, chain.Paying, account(seated), overlay.BlankClaim(constants, 1, chain.StateRoot{1}))
	due := r.lastBlock().List.Payouts[0].Pages
	if len(due) != int(chain.Pages(withdrawals)) {
		t.Errorf("it asks for %d pages of %d", len(due), chain.Pages(withdrawals))
	}
}

func TestABlockThatLeavesOutAMoveOfTheLaneIsNoTick(t *testing.T) {
	constants := testConstants()
	constants.EpochBlocks = 1
	r := unplugged(t, constants)
	l, lead := r.applied.Ledger, newLeader(r, 1)
	playUntil(t, l, chain.Disputing, account(1), chain.Withdraw{To: account(1), Amount: 1})
	for _, want := range []bool{true, false} {
		claim := overlay.BlankClaim(constants, 1, chain.StateRoot{1})
		if !want {
			claim.Span[0]++
		}
		d := l.Draft()
		lead.place(d, hearing.Lane{Tick: true, Entries: []hearing.Entry{{Seat: account(seated), Playing: account(seated), Move: claim}}})
		if b := d.BuildAndUndo(0); b.Tick != want {
			t.Errorf("with %d of 1 moves, it is %t that the block is a tick", len(b.Entries), b.Tick)
		}
	}
}

// A leader that has been deposed, and does not know it, judges moves by an old block.
func TestARefusalWaitsForTheNextBlockToCommit(t *testing.T) {
	lead, cut := newLeader(unplugged(t, testConstants()), 1), make(chan time.Time, 1)
	overdraft := chain.Entry{Sender: account(1), Expiry: 9, Move: chain.Pay{To: account(2), Amount: testFunds + 1}}
	go func() {
		// It fails only once the test has ended.
		lead.arrivals <- newPending(submission{entries: []chain.Entry{overdraft}}, func(d decision) { t.Errorf("it answers %+v with no commit", d) })
		cut <- time.Now()
	}()
	if err := lead.gather(t.Context(), cut); err != nil || len(lead.refused) != 1 {
		t.Errorf("it holds %d refusals: %v", len(lead.refused), err)
	}
}

// The leader's refusal and the block that it names come by different streams, so the block may never come.
func TestARefusalThatOutrunsItsBlockDoesNotHoldTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, arrivals := unplugged(t, testConstants()), make(chan *pending)
		r.intake.Set(intake{arrivals: arrivals})
		go func() { (<-arrivals).done(decision{1, []chain.Receipt{{Reason: chain.NoFunds}}}) }()
		s := submission{entries: []chain.Entry{{Sender: account(1), Expiry: 5, Move: chain.Pay{To: account(2), Amount: 1}}}, ids: []chain.MoveID{{1}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began := time.Now()
		if err := r.decide(ctx, []*filing{{submission: s}}); err == nil || time.Since(began) != r.reads.CallTimeout() {
			t.Errorf("after %s it answers %v", time.Since(began), err)
		}
	})
}

// unpluggedAfter is an unplugged replica whose ledger has confirmed the first epoch's end, and has not recorded it.
func unpluggedAfter(t *testing.T, end chain.StateRoot) *Replica {
	constants := testConstants()
	constants.EpochBlocks = 1
	r := unplugged(t, constants)
	playUntil(t, r.applied.Ledger, chain.Disputing, account(1), chain.Withdraw{To: account(1), Amount: 1})
	playUntil(t, r.applied.Ledger, chain.Paying, account(seated), overlay.BlankClaim(constants, 1, end))
	return r
}

// A peer whose disk is from before an accepted loss lists a recorded state that this ledger will never reach.
func TestWhatThePeersKeepCountsOnlyUntilABarrierHasPassed(t *testing.T) {
	own := partstore.State{Epoch: 1, Root: chain.StateRoot{1}}
	lost := []partstore.State{{Epoch: 5, Root: chain.StateRoot{5}, Recorded: true}}
	r := unpluggedAfter(t, own.Root)
	r.first.packed.Store(&map[parts.ID][]byte{})
	k := newKeptStates(r, partstoretest.Open(t, vfs.NewMem()), peerport.Peers{})
	k.ahead.Store(&lost)
	if kept := k.update(); !slices.Equal(kept, lost) {
		t.Errorf("behind its gate it keeps %v", kept)
	}
	passBarriers(t, r.reads)
	if kept := k.update(); !slices.Equal(kept, []partstore.State{own}) {
		t.Errorf("with its ledger up to date it keeps %v", kept)
	}
	if r.first.packed.Load() == nil {
		t.Error("it has dropped the first state, though its ledger has recorded no other")
	}
}

// After a crash the ledger may be behind, and not know of a state that this replica has said that it holds.
func TestNoStateIsDeletedUntilABarrierHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known, unknown := partstoretest.Noise(1, 1), partstoretest.Noise(2, 1)
		r, disk := unpluggedAfter(t, known.Root()), vfs.NewMem()
		r.reads.GateOpen.Store(true)
		k := newKeptStates(r, partstoretest.Open(t, disk), peerport.Peers{})
		states := []partstore.State{{Epoch: 1, Root: known.Root(), Recorded: true}, {Epoch: 2, Root: unknown.Root()}}
		k.store.Keep(states)
		partstoretest.Fill(t, k.store, known)
		partstoretest.Fill(t, k.store, unknown)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go k.prune(ctx)
		expectFiles := func(want int) {
			t.Helper()
			time.Sleep(r.reads.CallTimeout() / 2)
			if names, err := disk.List(partstoretest.Dir); err != nil || len(names) != want {
				t.Errorf("it has %d files, and should have %d: %v", len(names), want, err)
			}
		}
		expectFiles(4)
		passBarriers(t, r.reads)
		expectFiles(2)
	})
}
