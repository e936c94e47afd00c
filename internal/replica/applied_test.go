package replica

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
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func openOn(t testing.TB, disk *vfs.MemFS, g *genesis.Genesis) *appliedChain {
	log := slog.New(slog.DiscardHandler)
	l, err := ledger.New(g, judge.Check)
	must(t, err)
	a, err := archive.Open(disk, "/archive", g.ID(), log)
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	s, err := openAppliedChain(t.Context(), l, a, Forever, newMetrics(), log)
	must(t, err)
	return s
}

// saveSnapshot gives one state's archive a snapshot of another, or of itself.
func saveSnapshot(t testing.TB, to, of *appliedChain) {
	must(t, to.archive.SaveSnapshot(of.snapshot()))
}

// peerOf is a state as its peers see it, without the network.
func peerOf(s *appliedChain) archive.Peer {
	return func(ctx context.Context, want archive.Range, take func(archive.Marked) error) error {
		var stream bytes.Buffer
		return errors.Join(s.archive.Send(ctx, &stream, want), archive.Receive(&stream, want, take))
	}
}

func fetchFrom(t testing.TB, s *appliedChain, peers ...archive.Peer) *appliedChain {
	s.fetch = func(blocks archive.Range) error { return s.archive.Mend(t.Context(), blocks, peers) }
	return s
}

func crash(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

// extend applies blocks that each hold the given number of transfers.
func extend(t testing.TB, s *appliedChain, blocks, moves int) {
	sender, move := account(1), chain.Transfer{To: account(2), Amount: 1}
	for range blocks {
		height := s.height() + 1
		d := s.ledger.Draft()
		for i := range moves {
			if reason := d.Try(chain.Entry{Sender: sender, Expiry: height, Salt: uint64(i), Move: move}); reason != chain.OK {
				t.Fatal(reason)
			}
		}
		must(t, s.Apply(consensus.Position{Term: 1, Index: 2 * height}, proposal(d.BuildAndUndo(int64(height)))))
	}
}

func expectSame(t *testing.T, got, want *appliedChain) {
	t.Helper()
	if got.mark != want.mark || got.Saved() != want.mark.Position || !bytes.Equal(got.ledger.Snapshot(), want.ledger.Snapshot()) {
		t.Fatalf("the state is at %v and saved at %v, and should equal the one at %v", got.mark, got.Saved(), want.mark)
	}
}

func TestRestartsWhereItWasSaved(t *testing.T) {
	g, disk := testGenesis(t, testConstants()), vfs.NewCrashableMem()
	s := openOn(t, disk, g)
	extend(t, s, 3, 2)
	saveSnapshot(t, s, s)
	extend(t, s, 2, 2)
	if s.Saved() != (consensus.Position{}) {
		t.Fatalf("it says that %v is saved, before any sync", s.Saved())
	}
	must(t, s.sync())

	restarted := openOn(t, crash(disk), g)
	expectSame(t, restarted, s)
	if cost := restarted.replayCost.Load(); cost/blockCost != 2 {
		t.Errorf("it replayed %d blocks, but only 2 follow the snapshot", cost/blockCost)
	}

	f, err := disk.OpenReadWrite("/archive/snapshot-a", vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt([]byte("rot"), 300)
	must(t, err)
	must(t, f.Sync())
	expectSame(t, openOn(t, crash(disk), g), s)
}

func TestASnapshotOfAnotherHistoryIsPassedOver(t *testing.T) {
	g, disk := testGenesis(t, testConstants()), vfs.NewCrashableMem()
	s, other := openOn(t, disk, g), openOn(t, vfs.NewMem(), g)
	extend(t, s, 3, 2)
	extend(t, other, 3, 1)
	must(t, s.sync())
	saveSnapshot(t, s, other)
	expectSame(t, openOn(t, crash(disk), g), s)
}

// In a copy of a running replica's directory, the snapshot may be newer than the blocks.
func TestASnapshotAheadOfTheBlocksLeavesThemToBeFetched(t *testing.T) {
	g, disk := testGenesis(t, testConstants()), vfs.NewCrashableMem()
	s, source := openOn(t, disk, g), openOn(t, vfs.NewMem(), g)
	extend(t, s, 3, 2)
	extend(t, source, 5, 2)
	saveSnapshot(t, s, source)
	restarted := openOn(t, crash(disk), g)
	expectSame(t, restarted, source)
	if _, _, err := restarted.archive.Move(chain.MoveID{1}, 1); !errors.Is(err, archive.ErrIncomplete) {
		t.Errorf("without blocks 4 and 5, a search ended with %v", err)
	}
}

func TestABrokenImportChangesNothingAndIsResumed(t *testing.T) {
	g, disk := testGenesis(t, testConstants()), vfs.NewCrashableMem()
	source, target, twin := openOn(t, vfs.NewMem(), g), openOn(t, disk, g), openOn(t, vfs.NewMem(), g)
	extend(t, source, 10, 3)
	extend(t, target, 2, 3)
	extend(t, twin, 2, 3)
	must(t, target.sync())

	whole := source.Export()
	fetchFrom(t, target, func(ctx context.Context, want archive.Range, take func(archive.Marked) error) error {
		return peerOf(source)(ctx, archive.Range{First: 6, Last: want.Last}, take)
	})
	for name, stream := range map[string][]byte{"half a stream": whole[:len(whole)/2], "half the blocks": whole} {
		if target.Import(stream) == nil {
			t.Fatalf("%s was imported", name)
		}
		expectSame(t, target, twin)
		must(t, target.archive.Sync())
		expectSame(t, openOn(t, crash(disk), g), twin)
	}

	must(t, fetchFrom(t, target, peerOf(source)).Import(whole))
	if fetched := target.archive.Health().Fetched; fetched != 8 {
		t.Errorf("it lacked 8 blocks, and fetched %d", fetched)
	}
	expectSame(t, target, source)
	expectSame(t, openOn(t, crash(disk), g), source)
}

func TestAReplicaThatStopsDoesNotSeemToLackItsBlocks(t *testing.T) {
	s := openOn(t, vfs.NewMem(), testGenesis(t, testConstants()))
	extend(t, s, 2, 0)
	stopping, stop := context.WithCancel(t.Context())
	stop()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serveBlocks(w, r.WithContext(stopping)) }))
	defer server.Close()
	response, err := http.Get(server.URL + "?first=1&last=2")
	if err == nil {
		defer response.Body.Close()
		err = archive.Receive(response.Body, archive.Range{First: 1, Last: 2}, func(archive.Marked) error { return nil })
	}
	if err == nil {
		t.Error("its answer ended cleanly, without the blocks")
	}
}

func TestAnotherChainIsRefused(t *testing.T) {
	g, disk := testGenesis(t, testConstants()), vfs.NewCrashableMem()
	s := openOn(t, disk, g)
	extend(t, s, 1, 1)
	other := *g
	other.Name = "other"
	if _, err := archive.Open(crash(disk), "/archive", other.ID(), slog.New(slog.DiscardHandler)); err == nil {
		t.Error("its archive was opened")
	}
	if fetchFrom(t, openOn(t, vfs.NewMem(), &other), peerOf(s)).Import(s.Export()) == nil {
		t.Error("its state was imported")
	}
}

func TestARestartDoesNotMakeTheLastBlockYoung(t *testing.T) {
	disk, g := vfs.NewCrashableMem(), testGenesis(t, testConstants())
	s := openOn(t, disk, g)
	b := s.ledger.Draft().BuildAndUndo(time.Now().Add(-time.Hour).UnixMilli())
	must(t, s.Apply(consensus.Position{Term: 1, Index: 1}, proposal(b)))
	must(t, s.archive.Sync())
	if age := s.blockAge(); age >= time.Hour {
		t.Errorf("a block that has just been applied is %s old", age)
	}
	if age := openOn(t, crash(disk), g).blockAge(); age < time.Hour {
		t.Errorf("after a restart, a block that was made an hour ago is %s old", age)
	}
}

func TestADivergedReplicaStops(t *testing.T) {
	s := openOn(t, vfs.NewMem(), testGenesis(t, testConstants()))
	b := s.ledger.Draft().BuildAndUndo(0)
	b.Results[0]++
	if s.Apply(consensus.Position{Term: 1, Index: 1}, proposal(b)) == nil || s.archive.Height() != 0 {
		t.Fatal("a block with the wrong results was applied")
	}
}

func TestALargeBlockIsServedInParts(t *testing.T) {
	constants := testConstants()
	constants.BlockMoves = 5000
	s := openOn(t, vfs.NewMem(), testGenesis(t, constants))
	extend(t, s, 1, 5000)
	stored, err := s.archive.Read(1)
	must(t, err)
	want := stored.Encoded
	for _, cache := range []*blockCache{s.blocks, newBlockCache(s.archive)} {
		var got, part []byte
		for rest := uint32(1); rest > 0; got = append(got, part...) {
			if part, rest, err = cache.piece(1, whole, len(got)); err != nil || len(part) > pieceSize {
				t.Fatalf("a part of %d bytes, %v", len(part), err)
			}
		}
		if !bytes.Equal(got, want) || len(got) <= 2*pieceSize {
			t.Errorf("the parts make %d bytes, which are not the block's %d", len(got), len(want))
		}
	}
}

func TestThoseWhoReadOldBlocksCannotPushOutTheNewest(t *testing.T) {
	s := openOn(t, vfs.NewMem(), testGenesis(t, testConstants()))
	const newest = 2*cacheBlocks + 1
	extend(t, s, newest, 0)
	for height := uint64(1); height <= cacheBlocks; height++ {
		_, err := s.blocks.load(height, gameOnly)
		must(t, err)
	}
	if s.blocks.find(newest) == nil {
		t.Fatal("a validator must wait for the newest block behind everyone who reads from the disk")
	}
}

// FuzzImport feeds a replica any stream in place of a peer's state.
func FuzzImport(f *testing.F) {
	g := testGenesis(f, testConstants())
	source := openOn(f, vfs.NewMem(), g)
	extend(f, source, 2, 1)
	f.Add(source.Export())
	f.Fuzz(func(t *testing.T, stream []byte) {
		s := fetchFrom(t, openOn(t, vfs.NewMem(), g), peerOf(source))
		before := s.ledger.Snapshot()
		if s.Import(stream) != nil && !bytes.Equal(s.ledger.Snapshot(), before) {
			t.Fatal("a stream that was refused changed the ledger")
		}
	})
}

// FuzzBlocks feeds an archive any stream in place of a peer's blocks.
func FuzzBlocks(f *testing.F) {
	g := testGenesis(f, testConstants())
	source := openOn(f, vfs.NewMem(), g)
	extend(f, source, 2, 1)
	var stream bytes.Buffer
	must(f, source.archive.Send(f.Context(), &stream, archive.Range{First: 1, Last: 1}))
	f.Add(stream.Bytes())
	f.Add(binary.LittleEndian.AppendUint64(nil, 2)) // This peer has pruned the block.
	want, err := source.archive.Read(1)
	must(f, err)
	f.Fuzz(func(t *testing.T, stream []byte) {
		s := fetchFrom(t, openOn(t, vfs.NewMem(), g), peerOf(source))
		must(t, s.fetch(archive.Range{First: 2, Last: 2}))
		err := s.archive.Mend(t.Context(), archive.Range{First: 1, Last: 1}, []archive.Peer{
			func(_ context.Context, want archive.Range, take func(archive.Marked) error) error {
				return archive.Receive(bytes.NewReader(stream), want, take)
			},
		})
		got, lacking := s.archive.Read(1)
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

// FuzzVerdicts feeds a follower any stream in place of its leader's answers.
func FuzzVerdicts(f *testing.F) {
	out := &replies{}
	out.add(1, decision{7, []chain.Receipt{{Reason: chain.Late}}})
	f.Add(out.take())
	f.Fuzz(func(t *testing.T, stream []byte) {
		forwarder := newForwarder()
		forwarder.waiting[1] = func(decision) {}
		if forwarder.receive(bytes.NewReader(stream)) == nil {
			t.Fatal("the stream ended without an error")
		}
	})
}
