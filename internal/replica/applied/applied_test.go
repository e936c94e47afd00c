package applied_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
)

func TestRestartsWhereItWasSaved(t *testing.T) {
	g, disk := replicatest.Genesis(t, replicatest.Constants()), vfs.NewCrashableMem()
	s := replicatest.Open(t, disk, g)
	replicatest.Extend(t, s, 3, 2)
	replicatest.SaveSnapshot(t, s, s)
	replicatest.Extend(t, s, 2, 2)
	if s.Saved() != (consensus.Position{}) {
		t.Fatalf("it says that %v is saved, before any sync", s.Saved())
	}
	must(t, s.Sync())

	restarted := replicatest.Open(t, replicatest.Crash(disk), g)
	replicatest.ExpectSame(t, restarted, s)
	if cost := restarted.ReplayCost(); cost/applied.BlockCost != 2 {
		t.Errorf("it replayed %d blocks, but only 2 follow the snapshot", cost/applied.BlockCost)
	}

	f, err := disk.OpenReadWrite("/archive/snapshot-a", vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt([]byte("rot"), 300)
	must(t, err)
	must(t, f.Sync())
	replicatest.ExpectSame(t, replicatest.Open(t, replicatest.Crash(disk), g), s)
}

func TestASnapshotOfAnotherHistoryIsPassedOver(t *testing.T) {
	g, disk := replicatest.Genesis(t, replicatest.Constants()), vfs.NewCrashableMem()
	s, other := replicatest.Open(t, disk, g), replicatest.Open(t, vfs.NewMem(), g)
	replicatest.Extend(t, s, 3, 2)
	replicatest.Extend(t, other, 3, 1)
	must(t, s.Sync())
	replicatest.SaveSnapshot(t, s, other)
	replicatest.ExpectSame(t, replicatest.Open(t, replicatest.Crash(disk), g), s)
}

// In a copy of a running replica's directory, the snapshot may be newer than the blocks.
func TestASnapshotAheadOfTheBlocksLeavesThemToBeFetched(t *testing.T) {
	g, disk := replicatest.Genesis(t, replicatest.Constants()), vfs.NewCrashableMem()
	s, source := replicatest.Open(t, disk, g), replicatest.Open(t, vfs.NewMem(), g)
	replicatest.Extend(t, s, 3, 2)
	replicatest.Extend(t, source, 5, 2)
	replicatest.SaveSnapshot(t, s, source)
	restarted := replicatest.Open(t, replicatest.Crash(disk), g)
	replicatest.ExpectSame(t, restarted, source)
	if _, _, err := restarted.Archive.Move(chain.MoveID{1}, 1); !errors.Is(err, archive.ErrIncomplete) {
		t.Errorf("without blocks 4 and 5, a search ended with %v", err)
	}
}

func TestABrokenImportChangesNothingAndIsResumed(t *testing.T) {
	g, disk := replicatest.Genesis(t, replicatest.Constants()), vfs.NewCrashableMem()
	source, target, twin := replicatest.Open(t, vfs.NewMem(), g), replicatest.Open(t, disk, g), replicatest.Open(t, vfs.NewMem(), g)
	replicatest.Extend(t, source, 10, 3)
	replicatest.Extend(t, target, 2, 3)
	replicatest.Extend(t, twin, 2, 3)
	must(t, target.Sync())

	whole := source.Export()
	replicatest.FetchFrom(t, target, func(ctx context.Context, want archive.Range, take func(archive.Positioned) error) error {
		return replicatest.PeerOf(source)(ctx, archive.Range{First: 6, Last: want.Last}, take)
	})
	for name, stream := range map[string][]byte{"half a stream": whole[:len(whole)/2], "half the blocks": whole} {
		if target.Import(stream) == nil {
			t.Fatalf("%s was imported", name)
		}
		replicatest.ExpectSame(t, target, twin)
		must(t, target.Archive.Sync())
		replicatest.ExpectSame(t, replicatest.Open(t, replicatest.Crash(disk), g), twin)
	}

	must(t, replicatest.FetchFrom(t, target, replicatest.PeerOf(source)).Import(whole))
	if fetched := target.Archive.Health().Fetched; fetched != 8 {
		t.Errorf("it lacked 8 blocks, and fetched %d", fetched)
	}
	replicatest.ExpectSame(t, target, source)
	replicatest.ExpectSame(t, replicatest.Open(t, replicatest.Crash(disk), g), source)
}

func TestAReplicaThatStopsDoesNotSeemToLackItsBlocks(t *testing.T) {
	s := replicatest.Open(t, vfs.NewMem(), replicatest.Genesis(t, replicatest.Constants()))
	replicatest.Extend(t, s, 2, 0)
	stopping, stop := context.WithCancel(t.Context())
	stop()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.ServeBlocks(w, r.WithContext(stopping)) }))
	defer server.Close()
	response, err := http.Get(server.URL + "?first=1&last=2")
	if err == nil {
		defer response.Body.Close()
		err = archive.Receive(response.Body, archive.Range{First: 1, Last: 2}, func(archive.Positioned) error { return nil })
	}
	if err == nil {
		t.Error("its answer ended cleanly, without the blocks")
	}
}

func TestAnotherChainIsRefused(t *testing.T) {
	g, disk := replicatest.Genesis(t, replicatest.Constants()), vfs.NewCrashableMem()
	s := replicatest.Open(t, disk, g)
	replicatest.Extend(t, s, 1, 1)
	other := *g
	other.Name = "other"
	if _, err := archive.Open(replicatest.Crash(disk), "/archive", other.ID(), slog.New(slog.DiscardHandler)); err == nil {
		t.Error("its archive was opened")
	}
	if replicatest.FetchFrom(t, replicatest.Open(t, vfs.NewMem(), &other), replicatest.PeerOf(s)).Import(s.Export()) == nil {
		t.Error("its state was imported")
	}
}

func TestARestartDoesNotMakeTheLastBlockYoung(t *testing.T) {
	disk, g := vfs.NewCrashableMem(), replicatest.Genesis(t, replicatest.Constants())
	s := replicatest.Open(t, disk, g)
	b := s.Ledger.Draft(time.Now().Add(-time.Hour).UnixMilli()).BuildAndUndo()
	must(t, s.Apply(consensus.Position{Term: 1, Index: 1}, applied.Proposal(b)))
	must(t, s.Archive.Sync())
	if age := s.BlockAge(); age >= time.Hour {
		t.Errorf("a block that has just been applied is %s old", age)
	}
	if age := replicatest.Open(t, replicatest.Crash(disk), g).BlockAge(); age < time.Hour {
		t.Errorf("after a restart, a block that was made an hour ago is %s old", age)
	}
}

func TestADivergedReplicaStops(t *testing.T) {
	s := replicatest.Open(t, vfs.NewMem(), replicatest.Genesis(t, replicatest.Constants()))
	b := s.Ledger.Draft(0).BuildAndUndo()
	b.Results[0]++
	if s.Apply(consensus.Position{Term: 1, Index: 1}, applied.Proposal(b)) == nil || s.Archive.Height() != 0 {
		t.Fatal("a block with the wrong results was applied")
	}
}

func TestALargeBlockIsServedInParts(t *testing.T) {
	constants := replicatest.Constants()
	constants.BlockMoves = 5000
	s := replicatest.Open(t, vfs.NewMem(), replicatest.Genesis(t, constants))
	replicatest.Extend(t, s, 1, 5000)
	stored, err := s.Archive.Read(1)
	must(t, err)
	want := stored.Encoded
	for _, cache := range []*applied.BlockCache{s.Blocks, applied.NewBlockCache(s.Archive)} {
		var got, part []byte
		for rest := uint32(1); rest > 0; got = append(got, part...) {
			if part, rest, err = cache.Piece(1, applied.Whole, len(got)); err != nil || len(part) > applied.PieceSize {
				t.Fatalf("a part of %d bytes, %v", len(part), err)
			}
		}
		if !bytes.Equal(got, want) || len(got) <= 2*applied.PieceSize {
			t.Errorf("the parts make %d bytes, which are not the block's %d", len(got), len(want))
		}
	}
}

func TestThoseWhoReadOldBlocksCannotPushOutTheNewest(t *testing.T) {
	s := replicatest.Open(t, vfs.NewMem(), replicatest.Genesis(t, replicatest.Constants()))
	const newest = 2*applied.CacheBlocks + 1
	replicatest.Extend(t, s, newest, 0)
	for height := uint64(1); height <= applied.CacheBlocks; height++ {
		_, err := s.Blocks.Load(height, applied.GameOnly)
		must(t, err)
	}
	if !s.Blocks.Holds(newest) {
		t.Fatal("a validator must wait for the newest block behind everyone who reads from the disk")
	}
}

// FuzzImport feeds a replica any stream in place of a peer's state.
func FuzzImport(f *testing.F) {
	g := replicatest.Genesis(f, replicatest.Constants())
	source := replicatest.Open(f, vfs.NewMem(), g)
	replicatest.Extend(f, source, 2, 1)
	f.Add(source.Export())
	f.Fuzz(func(t *testing.T, stream []byte) {
		s := replicatest.FetchFrom(t, replicatest.Open(t, vfs.NewMem(), g), replicatest.PeerOf(source))
		before := s.Ledger.Snapshot()
		if s.Import(stream) != nil && !bytes.Equal(s.Ledger.Snapshot(), before) {
			t.Fatal("a stream that was refused changed the ledger")
		}
	})
}

// FuzzBlocks feeds an archive any stream in place of a peer's blocks.
func FuzzBlocks(f *testing.F) {
	g := replicatest.Genesis(f, replicatest.Constants())
	source := replicatest.Open(f, vfs.NewMem(), g)
	replicatest.Extend(f, source, 2, 1)
	var stream bytes.Buffer
	must(f, source.Archive.Send(f.Context(), &stream, archive.Range{First: 1, Last: 1}))
	f.Add(stream.Bytes())
	f.Add(binary.LittleEndian.AppendUint64(nil, 2)) // This peer has pruned the block.
	want, err := source.Archive.Read(1)
	must(f, err)
	f.Fuzz(func(t *testing.T, stream []byte) {
		s := replicatest.FetchFrom(t, replicatest.Open(t, vfs.NewMem(), g), replicatest.PeerOf(source))
		must(t, s.Fetch(archive.Range{First: 2, Last: 2}))
		err := s.Archive.Mend(t.Context(), archive.Range{First: 1, Last: 1}, []archive.Peer{
			func(_ context.Context, want archive.Range, take func(archive.Positioned) error) error {
				return archive.Receive(bytes.NewReader(stream), want, take)
			},
		})
		got, lacking := s.Archive.Read(1)
		if got.Encoded != nil && !bytes.Equal(got.Encoded, want.Encoded) {
			t.Fatal("the archive took a block that is not the parent of the next")
		}
		_, forgone := errors.AsType[archive.Pruned](lacking)
		prunedByPeer := len(stream) == 8 && binary.LittleEndian.Uint64(stream) > 1
		if err == nil && got.Encoded == nil && (!forgone || !prunedByPeer) {
			t.Fatalf("the archive says that it is mended, but reading the block gives: %v", lacking)
		}
	})
}

func TestAPeersSnapshotSurvivesAPowerCutOnceItIsAdopted(t *testing.T) {
	g, disk := replicatest.Genesis(t, replicatest.Constants()), vfs.NewCrashableMem()
	source, target := replicatest.Open(t, vfs.NewMem(), g), replicatest.Open(t, disk, g)
	replicatest.Extend(t, source, 3, 2)
	must(t, replicatest.FetchFrom(t, target, replicatest.PeerOf(source)).Import(source.Export()))
	replicatest.ExpectSame(t, target, source)
	replicatest.ExpectSame(t, replicatest.Open(t, replicatest.Crash(disk), g), source)

	// That replica could replay every block. The blocks before the recorded state are not fetched at first, so most could not.
	disk = vfs.NewCrashableMem()
	target = replicatest.Open(t, disk, g)
	target.Fetch = func(archive.Range) error { return nil }
	must(t, target.Import(source.Export()))
	replicatest.ExpectSame(t, replicatest.Open(t, replicatest.Crash(disk), g), source)
}

func TestNothingInMemoryOutlastsAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	g := replicatest.Genesis(t, replicatest.Constants())
	old, current := replicatest.Open(t, vfs.NewCrashableMem(), g), replicatest.Open(t, vfs.NewCrashableMem(), g)
	replicatest.Extend(t, old, 10, 3)
	replicatest.Extend(t, current, 12, 1)
	old.Blocks.Evict(5) // Block 5 is then read from the disk, into the other cache.
	_, err := old.Blocks.Decoded(5)
	must(t, err)
	snapshot := current.Snapshot()
	snapshot.Term = 1 << 40 // This is a term of a later era.

	must(t, replicatest.FetchFrom(t, old, replicatest.PeerOf(current)).Import(snapshot.Encode()))
	old.FillInboxes(t.Context())
	if got, want := old.Inboxes.Len(1), current.Inboxes.Len(1); got != want {
		t.Errorf("its inbox has %d messages, and the ledger's %d", got, want)
	}
	if head, _ := old.Head.Get(); head.FromLog {
		t.Error("its rates are of the blocks that were given up")
	}
	for height := uint64(1); height <= 12; height++ {
		got, err1 := old.Blocks.Decoded(height)
		want, err2 := current.Blocks.Decoded(height)
		must(t, errors.Join(err1, err2))
		if got.Header != want.Header {
			t.Errorf("it serves the block %d that was given up", height)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARestartRemembersThatTheClockStands(t *testing.T) { // bug 2055
	g, disk := replicatest.Genesis(t, replicatest.Constants()), vfs.NewCrashableMem()
	s := replicatest.Open(t, disk, g)
	replicatest.Extend(t, s, 3, 1)
	for range 25 {
		height := s.Height() + 1
		d := s.Ledger.Draft(int64(height))
		d.WithholdTick()
		must(t, s.Apply(consensus.Position{Term: 1, Index: 2 * height}, applied.Proposal(d.BuildAndUndo())))
	}
	must(t, s.Sync())
	restarted := replicatest.Open(t, replicatest.Crash(disk), g)
	if restarted.RecallWithheld(); restarted.Withheld.Load() != 25 {
		t.Errorf("it counts %d withheld ticks of 25", restarted.Withheld.Load())
	}
}
