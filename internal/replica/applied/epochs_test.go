package applied_test

import (
	"errors"
	"log/slog"
	"math"
	"path/filepath"
	"reflect"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// shortEpochs is a continuous chain with a withdrawal in every block, whose one seat agrees at once.
type shortEpochs struct {
	*applied.Chain
	t *testing.T
}

// shortRetention is in blocks.
const shortRetention = 600

func newShortEpochs(t *testing.T, disk vfs.FS, dir string) shortEpochs {
	c := chain.Reference()
	c.Rules = chain.ProgressRules // Its seats sign agreements.
	c.Window, c.CensorshipBudget, c.AbsenceBudget, c.MoveLifetime, c.Bond, c.MoveFee = 16, 1, 1, 10, replicatest.Constants().Bond, 0
	return newShortEpochsWith(t, disk, dir, c)
}

func newShortEpochsWith(t *testing.T, disk vfs.FS, dir string, c chain.Constants) shortEpochs {
	g, log := replicatest.Genesis(t, chain.Continuous.Fill(c)), slog.New(slog.DiscardHandler)
	l, err := ledger.New(g, judge.Check)
	must(t, err)
	a, err := archive.Open(disk, dir, g.ID(), log)
	must(t, err)
	s, err := applied.Open(t.Context(), l, a, applied.Retention(shortRetention*time.Duration(c.BlockTime)), log)
	must(t, err)
	s.AllowPruningBefore(math.MaxUint64)
	var sweeping sync.WaitGroup
	sweeping.Go(func() { _ = a.Keep(t.Context(), nil) })
	t.Cleanup(func() { sweeping.Wait(); must(t, a.Close()) })
	return shortEpochs{s, t}
}

// runTo makes blocks until an epoch is open, and calls each after every one.
func (s shortEpochs) runTo(open uint64, each func()) {
	l, end := s.Ledger, new(machine.State)
	claim := overlay.BlankClaim(l.Constants(), 0, end.Root())
	page, path := end.Page(0)
	for l.OpenEpoch() < open {
		height := l.Height() + 1
		d := l.Draft(int64(height))
		d.Record(l.TargetEpoch())
		reasons := []chain.Reason{d.Try(chain.Entry{Sender: replicatest.Account(1), Expiry: height, Move: chain.Withdraw{To: replicatest.Account(1), Amount: 1}})}
		if l.PaidEpoch() < l.ConfirmedEpoch() {
			reasons = append(reasons, d.Try(chain.Entry{Expiry: height, Move: chain.PayPage{Epoch: l.PaidEpoch() + 1, Page: &page, Path: path}}))
		}
		if g := l.Game(); g != nil {
			claim.Epoch = g.Epoch()
			statement := l.Endorsement(claim.Span)
			agreement := chain.Agreement{Epoch: statement.Epoch, Span: claim.Span}
			for _, seat := range l.Seats() {
				agreement.Signers = append(agreement.Signers, chain.Signer{Seat: seat.Account, Signature: statement.Sign(replicatest.Secret(int(seat.Account)))})
			}
			reasons = append(reasons, d.Try(chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: height, Move: claim}), d.Lead(agreement))
		}
		for _, reason := range reasons {
			if reason != chain.OK {
				s.t.Fatalf("block %d: %v", height, reasons)
			}
		}
		must(s.t, s.Apply(consensus.Position{Term: 1, Index: height}, applied.Proposal(d.BuildAndUndo())))
		if height%250 == 0 {
			must(s.t, s.Archive.SaveSnapshot(s.Snapshot()))
		}
		s.Prune()
		each()
	}
}

func TestTheArchiveAnswersForEpochsAsTheLedgerDid(t *testing.T) {
	s, last := newShortEpochs(t, vfs.NewMem(), "/archive"), map[uint64]ledger.Epoch{}
	l := s.Ledger
	s.runTo(500, func() {
		for n := l.OldestKept(); n <= l.RecordedEpoch(); n++ {
			last[n], _ = l.Epoch(n)
		}
		listed, err := s.ListedFrom()
		must(t, err)
		if listed > 1 && listed > l.Height()-shortRetention+4 {
			t.Fatalf("after block %d the feeds begin at %d, within the retention", l.Height(), listed)
		}
	})
	floor := s.Archive.Floor()
	if floor+shortRetention > l.Height() || floor+shortRetention+10 < l.Height() {
		t.Fatalf("after block %d the floor is %d", l.Height(), floor)
	}
	for n := uint64(1); n < l.OldestKept(); n++ {
		got, err := s.Epoch(n)
		if _, pruned := errors.AsType[archive.Pruned](err); pruned && last[n].ConfirmedAt < floor {
			continue
		}
		must(t, err)
		for field, want := range reflect.ValueOf(last[n]).Fields() {
			if field.IsExported() && field.Name != "Contract" && !want.Equal(reflect.ValueOf(got).FieldByIndex(field.Index)) {
				t.Fatalf("the archive gives\n%+v, and the ledger had\n%+v", got, last[n])
			}
		}
	}
	loaded, err := l.Load(s.Snapshot().Encoded)
	must(t, err)
	if want, got := seatport.SettlementOf(l), seatport.SettlementOf(loaded); got.Before != want.Before || got.Before == (chain.Hash{}) {
		t.Errorf("a replica that starts from a snapshot names the epoch header %s, and not %s", got.Before, want.Before)
	}
	s.Inboxes.Clear()
	s.FillInboxes(t.Context())
	for n := l.OldestKept(); n < l.OpenEpoch(); n++ {
		if e, _ := l.Epoch(n); !s.Inboxes.Has(e.Inputs().Inbox) {
			t.Errorf("after a restart the inbox of epoch %d is lacking", n)
		}
	}
}

func TestAReplicaDoesNotGrowWithTheEpochs(t *testing.T) {
	needs.Time(t)
	dir := t.TempDir()
	s := newShortEpochs(t, vfs.Default, dir)
	measure := func(epochs uint64) (heap uint64, snapshot int) {
		s.runTo(epochs-200, func() {})
		s.runTo(epochs, func() { snapshot = max(snapshot, len(s.Snapshot().Encoded)) })
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // This empties the pools.
		runtime.ReadMemStats(&m)
		runtime.KeepAlive(s) // Otherwise the last collection would free what is being measured.
		files, err := filepath.Glob(dir + "/*/*")
		must(t, err)
		t.Logf("after %d epochs: a heap of %d bytes, snapshots of up to %d, and %d files", epochs, m.HeapAlloc, snapshot, len(files))
		return m.HeapAlloc, snapshot
	}
	heap, snapshot := measure(20_000) // The cache of blocks is full by then.
	laterHeap, laterSnapshot := measure(100_000)
	if laterHeap > heap+2<<20 || laterSnapshot > snapshot { // That allows less than a hash for each epoch.
		t.Error("it has grown")
	}
}
