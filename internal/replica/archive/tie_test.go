package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
)

// givenUp is a history that has other blocks, and other withdrawals, from a height on.
func givenUp(from uint64) history {
	h := newHistory()
	for _, b := range h[from-1:] {
		for i := range b.Entries {
			b.Entries[i].Salt++
		}
		b.Time, b.Parent, b.Body = b.Time+1, h[b.Height-2].Hash(), chain.BodyDigest(b.Entries)
	}
	return h
}

// prunedBelow is a peer that has pruned the blocks below a floor.
func (h history) prunedBelow(floor uint64) Peer {
	return func(ctx context.Context, want Range, take func(Positioned) error) error {
		err := h.peer(Range{1, floor - 1})(ctx, want, take)
		if err == nil && want.First < floor {
			err = Pruned{Floor: floor}
		}
		return err
	}
}

func (h history) expectNoMoveFrom(t *testing.T, a *Archive, from uint64) {
	t.Helper()
	for _, b := range h[from-1:] {
		if len(b.Entries) == 0 {
			continue
		}
		if _, found, _ := a.Move(b.Entries[0].ID(testChain), 1); found {
			t.Fatalf("it confirms a withdrawal of the block %d that was given up", b.Height)
		}
	}
}

// untied is an archive that held 800 blocks of an old history, and has just moved to the head of a new one.
func untied(t *testing.T, old, h history) (*Archive, *vfs.MemFS) {
	disk := old[:800].stored(t, 400)
	a := open(t, disk)
	must(t, a.Untie(h[historyBlocks-1].Header))
	must(t, a.Mend(t.Context(), Range{1100, historyBlocks}, []Peer{old.peer(Range{}), h.peer(Range{})}))
	must(t, a.SaveSnapshot(Positioned{h.record(historyBlocks).LogPosition, []byte("a ledger")}))
	a.Reach(historyBlocks)
	return a, disk
}

func TestOldBlocksAreBelievedOnlyOnceTheHeadLeadsToThem(t *testing.T) {
	h, old := newHistory(), givenUp(300)
	first, disk := untied(t, old, h)
	defer first.Close()
	afterAPowerCut := open(t, clone(disk))
	defer afterAPowerCut.Close()
	for _, a := range []*Archive{first, afterAPowerCut} {
		h.question(t, a)
		old.expectNoMoveFrom(t, a, 300)
		// One peer has a disk as old, and the other has pruned the first blocks, which this archive alone still has.
		stop := keep(t, a, old.peer(Range{1, 299}), h.prunedBelow(200))
		awaitLacking(t, a, 0)
		stop()
		if n := h.question(t, a); n > 0 || a.Floor() != 1 {
			t.Errorf("%d questions go unanswered, and the floor is %d", n, a.Floor())
		}
		old.expectNoMoveFrom(t, a, 300)
	}
}

func TestOldBlocksBeyondAGapThatNoPeerFillsAreNotBelieved(t *testing.T) {
	h, old := newHistory(), givenUp(300)
	a, _ := untied(t, old, h)
	defer a.Close()
	defer keep(t, a, h.prunedBelow(900), h.prunedBelow(900))()
	awaitLacking(t, a, 0)
	old.expectNoMoveFrom(t, a, 300)
	if _, err := a.Read(500); !errors.Is(err, Pruned{Floor: 900, Gap: true}) {
		t.Errorf("reading a block that was given up gave %v", err)
	}
}

// The first peer has a disk from before the loss, whose chain is longer than the ledger's, or ends just below its head (bug 115).
func TestAnEmptyArchiveTakesNoBlockThatWasGivenUpFromAPeer(t *testing.T) {
	h, old := newHistory(), givenUp(300)
	for _, lacks := range []Range{{}, {historyBlocks - 50, historyBlocks}} {
		a := open(t, vfs.NewCrashableMem())
		head := h.record(historyBlocks).LogPosition
		head.Term = 1 << 40 // A term of a later era.
		a.Expect(h[historyBlocks-1].Header, head)
		if a.Mend(t.Context(), Range{1000, historyBlocks}, []Peer{old.peer(lacks)}) == nil {
			t.Error("the peer with the old disk was enough")
		}
		if _, err := a.Read(1100); err == nil {
			t.Error("it serves a block that was given up")
		}
		a.Reach(historyBlocks)
		stop := keep(t, a, old.peer(lacks), h.peer(Range{}))
		awaitLacking(t, a, 0)
		stop()
		if n := h.question(t, a); n > 0 {
			t.Errorf("%d questions go unanswered", n)
		}
		old.expectNoMoveFrom(t, a, 300)
		must(t, a.Close())
	}
}

func TestAFileOrAnIndexFromBeforeAnAcceptedLossIsNotBelieved(t *testing.T) {
	h, old := newHistory(), givenUp(300)
	for _, taken := range []string{"/archive/blocks/000000000000.blocks", "/archive/index"} {
		disk, from := h.stored(t, historyBlocks), old.stored(t, historyBlocks)
		must(t, disk.RemoveAll(taken))
		_, err := vfs.Clone(from, disk, taken, taken)
		must(t, err)
		a := open(t, disk)
		h.question(t, a)
		old.expectNoMoveFrom(t, a, 300)
		h.mend(t, a, disk)
	}
}

// The ledger is from before the loss, but a power cut has left the index with later blocks, which were given up.
func TestAnIndexThatIsAheadOnAnotherHistoryIsDropped(t *testing.T) {
	h, old := newHistory(), givenUp(1100)
	disk := old.stored(t, 1000)
	must(t, disk.Remove("/archive/blocks/000000001024.blocks"))
	a := open(t, disk)
	defer a.Close()
	for _, b := range h[a.Height():] {
		must(t, a.Append(b, h.record(b.Height)))
	}
	h.question(t, a)
	old.expectNoMoveFrom(t, a, 1100)
}

func TestAFileThatIsCutShortWhileTheArchiveRunsIsFoundWithoutReadingItsBlocks(t *testing.T) {
	disk := newHistory().stored(t, historyBlocks)
	a := open(t, disk)
	defer a.Close()
	must(t, storagetest.Halve.Do(disk, "/archive/blocks/000000000000.blocks"))
	a.doubtMissingFiles()
	if a.Health().Lacking == 0 {
		t.Error("it says that it lacks nothing")
	}
}

func TestALostNoteOfTheFloorIsWrittenAgain(t *testing.T) {
	disk := newHistory().stored(t, historyBlocks)
	a := open(t, disk)
	defer a.Close()
	a.Prune(1100)
	for a.sweep(t.Context()) {
		t.Log("there is more to sweep")
	}
	must(t, disk.Remove("/archive/floor"))
	a.Scrub(t.Context())

	again := open(t, clone(disk))
	defer again.Close()
	must(t, again.Mend(t.Context(), Range{1, historyBlocks}, []Peer{newHistory().peer(Range{1, 1099})}))
}

func TestAManifestThatCannotBeWrittenCostsOnlyTheIndex(t *testing.T) {
	for _, kinds := range [][]errorfs.OpKind{{errorfs.OpFileWrite}, {errorfs.OpFileSync, errorfs.OpFileSyncData}} {
		h, disk := newHistory(), vfs.NewCrashableMem()
		var failing atomic.Bool
		a := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slices.Contains(kinds, op.Kind) && strings.Contains(op.Path, "/MANIFEST") && failing.Swap(false) {
				return syscall.EIO
			}
			return nil
		})))
		for _, b := range h {
			must(t, a.Append(b, h.record(b.Height)))
		}
		failing.Store(true)
		a.flushIndex()(t.Context())
		if a.Health().Damage == 0 {
			t.Error("it goes on with an index whose manifest was not written")
		}
		h.question(t, a)
		h.mend(t, a, disk)
	}
}
