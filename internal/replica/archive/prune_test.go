package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
)

const (
	testFloor    = segmentBlocks + 2*busyEvery // The first segment lies wholly below it.
	firstSegment = "/archive/blocks/000000000000.blocks"
)

func isPruned(err error) bool {
	return errors.As(err, new(Pruned)) && connect.CodeOf(err) == connect.CodeOutOfRange
}

// prunedPeer keeps the blocks from a floor on.
func (h history) prunedPeer(floor uint64) Peer {
	return func(ctx context.Context, want Range, take func(Positioned) error) error {
		if err := h.peer(Range{1, floor - 1})(ctx, want, take); err != nil || want.First >= floor {
			return err
		}
		return Pruned{Floor: floor}
	}
}

// questionAround fails unless every move from a floor on is found, and none below it is denied.
func (h history) questionAround(t *testing.T, a *Archive, floor uint64) {
	t.Helper()
	var kept int
	for _, b := range h {
		if _, err := a.Read(b.Height); err != nil && (b.Height >= floor || !isPruned(err)) {
			t.Fatalf("reading block %d gave %v", b.Height, err)
		}
		if len(b.Entries) == 0 {
			continue
		}
		m, _, err := a.Move(b.Entries[0].ID(testChain), b.Height)
		if m.Height != b.Height && (b.Height >= floor || !isPruned(err)) {
			t.Fatalf("the move of block %d is said to be in %d, with %v", b.Height, m.Height, err)
		}
		if b.Height >= floor {
			kept++
		}
	}
	if list, err := a.Withdrawals(1, EventID{Height: historyBlocks + 1}, historyBlocks); err != nil || len(list) != kept {
		t.Errorf("it lists %d of the %d withdrawals that it keeps, with %v", len(list), kept, err)
	}
	if _, _, err := a.Move(chain.MoveID{1}, floor-1); !isPruned(err) {
		t.Errorf("a move that could be just below the floor gave %v", err)
	}
	if _, found, err := a.Move(chain.MoveID{1}, floor); found || err != nil {
		t.Errorf("a move that could only be above the floor gave %v", err)
	}
	if _, err := a.Feed(FeedQuery{From: EventID{Height: floor - 1}, Until: EventID{Height: historyBlocks}, Limit: 1}); !isPruned(err) {
		t.Errorf("a feed that begins below the floor gave %v", err)
	}
}

// expectKeys fails unless the index covers exactly the blocks from a floor on, and holds no keys or postings but those of their runs.
func (h history) expectKeys(t *testing.T, a *Archive, floor uint64) {
	t.Helper()
	want, got := map[string]bool{string(key(keyContents)): true}, map[string]bool{}
	var covered heights
	for _, b := range h[floor-1:] {
		covered = covered.with(only(b.Height))
	}
	must(t, a.withIndex(func(d *database) error {
		if !slices.Equal(d.coverage(), covered) {
			t.Errorf("the index covers %v", d.coverage())
		}
		for _, b := range h {
			if runs := d.contents.Load().runsOf(only(b.Height)); b.Height >= floor || len(runs) > 0 && runs[0].Last >= floor {
				index(testChain, b, true, func(key, _ []byte) { want[string(runs[0].key(key))] = true }, func(p posting) { want[fmt.Sprint(p)] = true })
			}
		}
		must(t, d.merger.catchUp())
		it, err := d.db.NewIter(nil)
		must(t, err)
		for it.First(); it.Valid(); it.Next() {
			if it.Key()[0] != keyLists {
				got[string(it.Key())] = true
				continue
			}
			lists := d.contents.Load().lists
			i := slices.IndexFunc(lists, func(l list) bool { return bytes.HasPrefix(it.Key(), pagesOf(l.name)) })
			if i < 0 {
				t.Fatalf("the page %x is of no list", it.Key())
			}
			page, err := lists[i].decode(nil, it.Value())
			must(t, err)
			for _, p := range page {
				got[fmt.Sprint(p)] = true
			}
		}
		return it.Close()
	}))
	if !maps.Equal(got, want) {
		t.Errorf("the index has %d keys, and should have %d", len(got), len(want))
	}
}

func sweepAll(t testing.TB, a *Archive) {
	for a.sweep(t.Context()) {
	}
}

func TestPruningDeletesAllThatIsBelowTheFloorAndDeniesNothing(t *testing.T) {
	h := newHistory()
	disk := h.stored(t, 100)
	a := open(t, disk)
	defer a.Close()
	a.Prune(testFloor)
	for more := true; more; more = a.sweep(t.Context()) {
		h.questionAround(t, a, testFloor)
	}
	h.questionAround(t, a, testFloor)
	h.expectKeys(t, a, testFloor)
	if runs := a.index.current.Load().contents.Load().runs; runs[0].First <= segmentBlocks {
		t.Errorf("the runs are %v", runs)
	}
	if files := storagetest.Files(disk, "/archive/blocks"); len(files) != 1 || files[0] == firstSegment {
		t.Errorf("the files of blocks are %v", files)
	}
	a.Scrub(t.Context())
	a.Scrub(t.Context())
	if health := a.Health(); health.Damage+health.Lacking > 0 || health.Scrubs == 0 {
		t.Errorf("after scrubbing it says %+v", health)
	}
}

func TestTheFloorIsNeverAboveASnapshotAndNeverFalls(t *testing.T) {
	h := newHistory()
	for every, want := range map[uint64]uint64{500: 500, 1000: 1000, 2000: 1} {
		a := open(t, h.stored(t, every))
		a.Prune(historyBlocks)
		a.Prune(2)
		if a.Floor() != want {
			t.Errorf("with a snapshot every %d blocks the floor is %d", every, a.Floor())
		}
		must(t, a.Close())
	}
}

func TestAPowerCutAnywhereInPruningLeavesNoDamageAndNoKeys(t *testing.T) {
	h := newHistory()
	disk := h.stored(t, 100)
	cuts := make(chan *vfs.MemFS, 1000)
	a := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts <- disk.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})))
	for len(cuts) > 0 {
		<-cuts
	}
	a.Prune(testFloor)
	sweepAll(t, a)
	// A deletion may reach the disk at once, although nothing has synced it.
	early := clone(disk)
	must(t, errors.Join(early.RemoveAll(firstSegment), a.Close()))
	cuts <- early
	for len(cuts) > 0 {
		b := open(t, <-cuts)
		b.Prune(testFloor)
		sweepAll(t, b)
		h.questionAround(t, b, testFloor)
		h.expectKeys(t, b, testFloor)
		if health := b.Health(); health.Damage+health.Lacking > 0 {
			t.Errorf("after the cut it says %+v", health)
		}
		must(t, b.Close())
	}
}

func TestAnEmptyArchiveTakesWhatItsPeersKeep(t *testing.T) {
	h := newHistory()
	down := func(context.Context, Range, func(Positioned) error) error { return errors.New("it is down") }
	for name, c := range map[string]struct {
		peers          []Peer
		floor, lacking uint64
	}{
		"the longest retention counts":        {[]Peer{h.prunedPeer(1000), h.prunedPeer(300), h.prunedPeer(700)}, 300, 0},
		"one keeps everything":                {[]Peer{h.prunedPeer(1000), h.prunedPeer(1)}, 1, 0},
		"one that is down may keep more":      {[]Peer{h.prunedPeer(300), down}, 1, 299},
		"a block above every floor is needed": {[]Peer{h.peer(only(900)), h.peer(Range{1, 900})}, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, err := Open(vfs.NewMem(), "/archive", testChain, slog.New(slog.DiscardHandler))
			must(t, err)
			defer a.Close()
			a.Reach(historyBlocks)
			stop := keep(t, a, c.peers...)
			awaitLacking(t, a, c.lacking)
			time.Sleep(2 * retryTime) // It has time to give up too much.
			stop()
			if a.Floor() != c.floor || a.Health().Lacking != c.lacking {
				t.Fatalf("its floor is %d, and it says %+v", a.Floor(), a.Health())
			}
			if c.floor > 1 {
				h.questionAround(t, a, c.floor)
			}
		})
	}
}

func TestABlockThatNobodyHasAnyMoreCostsNoOtherBlock(t *testing.T) {
	h := newHistory()
	disk := h.stored(t, 100)
	a := open(t, disk)
	defer a.Close()
	const lost = 600
	h.loseAndAskInVain(t, a, lost)
	sweepAll(t, a)
	for height := range uint64(historyBlocks) {
		if _, err := a.Read(height + 1); errors.Is(err, ErrIncomplete) != (height+1 == lost) || err != nil && !errors.Is(err, ErrIncomplete) {
			t.Fatalf("block %d gave %v", height+1, err)
		}
	}
	h.expectKeys(t, a, 1)
	if !slices.Contains(storagetest.Files(disk, "/archive/blocks"), firstSegment) {
		t.Error("it deleted the blocks below the lost one")
	}
	must(t, a.Mend(t.Context(), Range{1, historyBlocks}, []Peer{h.prunedPeer(1)}))
	if n := h.question(t, a); n > 0 {
		t.Errorf("%d questions go unanswered once a peer has the block", n)
	}
}
