package replica

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/replica/round"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// unplugged is a replica that has a ledger, and no log, disk or port.
func unplugged(t *testing.T, constants chain.Constants) *Replica {
	l, err := ledger.New(testGenesis(t, constants), nil)
	must(t, err)
	return &Replica{applied: &appliedChain{ledger: l}, log: slog.New(slog.DiscardHandler), blockTime: time.Duration(constants.BlockTime)}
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
	l, moves := r.applied.ledger, make([]chain.Move, withdrawals)
	for i := range moves {
		moves[i] = chain.Withdraw{To: account(1), Amount: 1}
	}
	playUntil(t, l, chain.Disputing, account(1), moves...)
	playUntil(t, l, chain.Paying, account(seated), overlay.BlankClaim(constants, 1, chain.StateRoot{1}))
	due := (&desk{r, new(ledger.Lane)}).Due(make([]round.Backer, 1))[0].Questions
	if len(due) != int(chain.Pages(withdrawals)) {
		t.Errorf("it asks for %d pages of %d", len(due), chain.Pages(withdrawals))
	}
}

func TestABlockThatLeavesOutAMoveOfTheLaneIsNoTick(t *testing.T) {
	constants := testConstants()
	constants.EpochBlocks = 1
	r := unplugged(t, constants)
	l, lead := r.applied.ledger, newLeader(r, 1)
	playUntil(t, l, chain.Disputing, account(1), chain.Withdraw{To: account(1), Amount: 1})
	for sender, want := range map[int]bool{seated: true, 1: false} {
		lead.lane.Entries = []chain.Entry{{Sender: account(sender), Expiry: l.Height() + 1, Move: overlay.BlankClaim(constants, 1, chain.StateRoot{1})}}
		d := l.Draft()
		lead.placeLane(d, true)
		if b := d.BuildAndUndo(0); b.Tick != want {
			t.Errorf("with %d of 1 moves, it is %t that the block is a tick", len(b.Entries), b.Tick)
		}
	}
}

// A leader that has been deposed, and does not know it, judges moves by an old block.
func TestARefusalWaitsForTheNextBlockToCommit(t *testing.T) {
	lead, cut := newLeader(unplugged(t, testConstants()), 1), make(chan bool, 1)
	overdraft := chain.Entry{Sender: account(1), Expiry: 9, Move: chain.Pay{To: account(2), Amount: testFunds + 1}}
	go func() {
		// It fails only once the test has ended.
		lead.arrivals <- newPending(submission{entries: []chain.Entry{overdraft}}, func(d decision) { t.Errorf("it answers %+v with no commit", d) })
		cut <- true
	}()
	if _, err := lead.gather(t.Context(), cut); err != nil || len(lead.refused) != 1 {
		t.Errorf("it holds %d refusals: %v", len(lead.refused), err)
	}
}

func TestAPeersSnapshotSurvivesAPowerCutOnceItIsAdopted(t *testing.T) {
	g, disk := testGenesis(t, testConstants()), vfs.NewCrashableMem()
	source, target := openOn(t, vfs.NewMem(), g), openOn(t, disk, g)
	extend(t, source, 3, 2)
	must(t, fetchFrom(t, target, peerOf(source)).Import(source.Export()))
	expectSame(t, target, source)
	expectSame(t, openOn(t, crash(disk), g), source)

	// That replica could replay every block. The blocks before the recorded state are not fetched at first, so most could not.
	disk = vfs.NewCrashableMem()
	target = openOn(t, disk, g)
	target.fetch = func(archive.Range) error { return nil }
	must(t, target.Import(source.Export()))
	expectSame(t, openOn(t, crash(disk), g), source)
}

// After a crash the ledger may be behind, and not know of a state that this replica has said that it holds.
func TestNoStateIsDeletedUntilABarrierHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, disk := unplugged(t, testConstants()), vfs.NewMem()
		r.gateOpen.Store(true)
		k := newKeptStates(r, partstoretest.Open(t, disk), consensus.Peers{})
		known, unknown := partstoretest.Noise(1, 1), partstoretest.Noise(2, 1)
		states := []partstore.State{{Epoch: 1, Root: known.Root(), Recorded: true}, {Epoch: 2, Root: unknown.Root()}}
		k.store.Keep(states)
		partstoretest.Fill(t, k.store, known)
		partstoretest.Fill(t, k.store, unknown)
		k.ahead.Store(new(states[:1]))

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go k.prune(ctx)
		expectFiles := func(want int) {
			t.Helper()
			time.Sleep(r.callTimeout() / 2)
			if names, err := disk.List(partstoretest.Dir); err != nil || len(names) != want {
				t.Errorf("it has %d files, and should have %d: %v", len(names), want, err)
			}
		}
		expectFiles(4)
		r.barriers.passed.Set(1)
		expectFiles(2)
	})
}

// A round may span several blocks, and asks for nothing twice. So a move that its first block refuses is missing from its last too.
func TestARoundThatLostAMoveInAnEarlierBlockMakesNoTick(t *testing.T) {
	constants := testConstants()
	constants.EpochBlocks = 1
	r := unplugged(t, constants)
	l, lead := r.applied.ledger, newLeader(r, 1)
	playUntil(t, l, chain.Disputing, account(1), chain.Withdraw{To: account(1), Amount: 1})
	// No real lane is known to take a move that a block refuses, so this one is put there by hand.
	refused := []chain.Entry{{Sender: account(1), Expiry: l.Height() + 1, Move: overlay.BlankClaim(constants, 1, chain.StateRoot{1})}}
	for _, step := range []struct {
		block            string
		lane             []chain.Entry
		roundEnded, want bool
	}{
		{"the block that refuses the move", refused, false, false},
		{"one in the middle of the round", nil, false, false},
		{"the block that ends the round", nil, true, false},
		{"the block that ends the next round", nil, true, true},
	} {
		lead.lane.Entries = step.lane
		d := l.Draft()
		lead.placeLane(d, step.roundEnded)
		if b := d.BuildAndUndo(0); b.Tick != step.want {
			t.Errorf("it is %t that %s is a tick", b.Tick, step.block)
		}
	}
}
