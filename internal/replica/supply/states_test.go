package supply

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
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// passBarriers returns once an unplugged replica has passed its first barrier.
func passBarriers(t *testing.T, reads *barrier.Reader) {
	reads.GateOpen.Store(true)
	go func() { _ = reads.Run(t.Context()) }() // It ends with the test.
	for !reads.HasPassed() {
		runtime.Gosched()
	}
}

// unpluggedAfter has no peers. Its ledger has confirmed the first epoch's end, and has not recorded it.
func unpluggedAfter(t *testing.T, end chain.StateRoot, disk vfs.FS) *Service {
	constants := replicatest.Constants()
	constants.EpochBlocks = 1
	l, err := ledger.New(replicatest.Genesis(t, constants), nil)
	must(t, err)
	s := &Service{store: partstoretest.Open(t, disk)}
	s.Config = Config{Applied: &applied.Chain{Ledger: l}, BlockTime: time.Duration(constants.BlockTime), Log: slog.New(slog.DiscardHandler)}
	s.reads = barrier.New(replicatest.CurrentLog{}, s.Applied, s.BlockTime, s.Log)
	replicatest.PlayUntil(t, l, chain.Disputing, replicatest.Account(1), chain.Withdraw{To: replicatest.Account(1), Amount: 1})
	replicatest.PlayUntil(t, l, chain.Paying, replicatest.Account(replicatest.Seated), overlay.BlankClaim(constants, 1, end))
	return s
}

// A peer whose disk is from before an accepted loss lists a recorded state that this ledger will never reach.
func TestWhatThePeersKeepCountsOnlyUntilABarrierHasPassed(t *testing.T) {
	own := partstore.State{Epoch: 1, Root: chain.StateRoot{1}}
	lost := []partstore.State{{Epoch: 5, Root: chain.StateRoot{5}, Recorded: true}}
	s := unpluggedAfter(t, own.Root, vfs.NewMem())
	s.first.packed.Store(&map[parts.ID][]byte{})
	s.ahead.Store(&lost)
	if kept := s.update(); !slices.Equal(kept, lost) {
		t.Errorf("behind its gate it keeps %v", kept)
	}
	passBarriers(t, s.reads)
	if kept := s.update(); !slices.Equal(kept, []partstore.State{own}) {
		t.Errorf("with its ledger up to date it keeps %v", kept)
	}
	if s.first.packed.Load() == nil {
		t.Error("it has dropped the first state, though its ledger has recorded no other")
	}
}

// After a crash the ledger may be behind, and not know of a state that this replica has said that it holds.
func TestNoStateIsDeletedUntilABarrierHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known, unknown := partstoretest.Noise(1, 1), partstoretest.Noise(2, 1)
		disk := vfs.NewMem()
		s := unpluggedAfter(t, known.Root(), disk)
		s.reads.GateOpen.Store(true)
		states := []partstore.State{{Epoch: 1, Root: known.Root(), Recorded: true}, {Epoch: 2, Root: unknown.Root()}}
		s.store.Keep(states)
		partstoretest.Fill(t, s.store, known)
		partstoretest.Fill(t, s.store, unknown)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go s.prune(ctx)
		expectFiles := func(want int) {
			t.Helper()
			time.Sleep(s.reads.CallTimeout() / 2)
			if names, err := disk.List(partstoretest.Dir); err != nil || len(names) != want {
				t.Errorf("it has %d files, and should have %d: %v", len(names), want, err)
			}
		}
		expectFiles(4)
		passBarriers(t, s.reads)
		expectFiles(2)
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
