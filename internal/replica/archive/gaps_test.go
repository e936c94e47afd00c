package archive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
)

var wholeHistory = Range{1, historyBlocks}

func deadPeer(context.Context, Range, func(Positioned) error) error { return errors.New("it is down") }

// loseAndAskInVain damages a block that the peers have pruned, and fails if the archive then takes it for pruned (bug 400).
func (h history) loseAndAskInVain(t *testing.T, a *Archive, lost uint64) {
	t.Helper()
	must(t, a.blocks.write(new(chain.Block), Positioned{LogPosition: LogPosition{Height: lost}}))
	if _, err := a.Read(lost); !errors.Is(err, ErrIncomplete) {
		t.Fatal(err)
	}
	err := a.Mend(t.Context(), wholeHistory, []Peer{h.prunedPeer(segmentBlocks)})
	if err == nil || a.Floor() != 1 || a.Health().Lacking != 1 {
		t.Fatalf("mending gave %v, the floor is %d, and it says %+v", err, a.Floor(), a.Health())
	}
}

// prunedDisk holds the history from its second file on.
func (h history) prunedDisk(t *testing.T) *vfs.MemFS {
	disk := h.stored(t, 100)
	a := open(t, disk)
	a.Prune(testFloor)
	sweepAll(t, a)
	must(t, a.Close())
	return disk
}

// settledDisk is a pruned one that has been given a longer retention, and has found that no peer keeps more.
func (h history) settledDisk(t *testing.T) *vfs.MemFS {
	disk := h.prunedDisk(t)
	a := open(t, disk)
	defer a.Close()
	must(t, a.Mend(t.Context(), wholeHistory, []Peer{h.prunedPeer(segmentBlocks)}))
	return clone(disk)
}

type onMessage struct {
	slog.Handler
	message string
	do      func()
}

func (o onMessage) Enabled(context.Context, slog.Level) bool { return true }

func (o onMessage) Handle(_ context.Context, r slog.Record) error {
	if r.Message == o.message {
		o.do()
	}
	return nil
}

func TestDamageToABlockThatWasPrunedAndFetchedAgainIsNotTakenForPruning(t *testing.T) {
	h := newHistory()
	disk := h.settledDisk(t)
	a := open(t, disk)
	ctx, whole := context.WithCancel(t.Context())
	a.log = slog.New(onMessage{slog.DiscardHandler, "the archive is whole", whole})
	must(t, errors.Join(a.Keep(ctx, []Peer{h.prunedPeer(1)}), a.Close()))
	a = open(t, disk)
	defer a.Close()
	h.loseAndAskInVain(t, a, segmentBlocks-1)
}

func TestDamageBelowAGapThatNoPeerFillsIsForgoneWithIt(t *testing.T) {
	h := newHistory()
	a := open(t, h[:500].stored(t, 100))
	defer a.Close()
	must(t, a.blocks.write(new(chain.Block), Positioned{LogPosition: LogPosition{Height: 500}}))
	if _, err := a.Read(500); !errors.Is(err, ErrIncomplete) {
		t.Fatal(err)
	}
	a.Reach(historyBlocks)
	must(t, a.Mend(t.Context(), wholeHistory, []Peer{h.prunedPeer(900)}))
	h.questionAround(t, a, 900)
}

// Bug 401.
func TestWhatWasForgoneIsNotAwaitedFromADeadPeerAfterARestart(t *testing.T) {
	h := newHistory()
	short, long := h.prunedPeer(segmentBlocks), h.prunedPeer(300)
	for name, c := range map[string]struct {
		disk           *vfs.MemFS
		peers          []Peer
		floor, lacking uint64
	}{
		"one peer is down":                 {h.settledDisk(t), []Peer{short, deadPeer, short, short}, segmentBlocks, 0},
		"two are":                          {h.settledDisk(t), []Peer{short, deadPeer, deadPeer, short}, segmentBlocks, 0},
		"most have yet to start":           {h.settledDisk(t), []Peer{short, deadPeer, deadPeer, deadPeer}, 1, segmentBlocks - 1},
		"it has never heard all":           {h.prunedDisk(t), []Peer{short, deadPeer, short, short}, 1, segmentBlocks - 1},
		"one has been restored":            {h.settledDisk(t), []Peer{short, long, short, short}, 300, 0},
		"so another may have been as well": {h.settledDisk(t), []Peer{short, long, deadPeer, short}, 1, 299},
	} {
		t.Run(name, func(t *testing.T) {
			a := open(t, c.disk)
			defer a.Close()
			// One stretch must settle all, since a peer that hangs holds up each.
			_ = a.Mend(t.Context(), Range{200, historyBlocks}, c.peers)
			if c.floor == 300 {
				must(t, a.Mend(t.Context(), wholeHistory, c.peers))
			}
			if a.Floor() != c.floor || a.Health().Lacking != c.lacking {
				t.Fatalf("its floor is %d, and it says %+v", a.Floor(), a.Health())
			}
			if c.lacking == 0 {
				h.questionAround(t, a, c.floor)
			}
		})
	}
}

// An earlier release noted no floor. The peer is in the same plight, so it names none (bug 402).
func TestBlocksThatNoReplicaHasSaidItPrunedStayLackingUntilTheOperatorSpeaks(t *testing.T) {
	h := newHistory()
	peers := []Peer{h.peer(Range{1, segmentBlocks - 1})}
	unnoted, damaged := h.prunedDisk(t), h.stored(t, 100)
	must(t, errors.Join(unnoted.Remove("/archive/floor"), damaged.Remove(firstSegment)))
	for _, disk := range []*vfs.MemFS{unnoted, damaged} {
		a := open(t, disk)
		defer a.Close()
		if err := a.Mend(t.Context(), wholeHistory, peers); err == nil || a.Floor() != 1 {
			t.Errorf("mending gave %v, and the floor is %d", err, a.Floor())
		}
		a.Prune(segmentBlocks)
		must(t, a.Mend(t.Context(), wholeHistory, peers))
		h.questionAround(t, a, segmentBlocks)
	}
}

func TestAnOperatorGivesUpALostBlock(t *testing.T) {
	h := newHistory()
	a := open(t, h.stored(t, 100))
	defer a.Close()
	h.loseAndAskInVain(t, a, 600)
	a.Prune(601)
	must(t, a.Mend(t.Context(), wholeHistory, []Peer{h.prunedPeer(segmentBlocks)}))
	h.questionAround(t, a, 601)
	if gaps := a.Gaps(); len(gaps) > 0 {
		t.Errorf("it still reports %v", gaps)
	}
}

// rewrite replaces a file by what change makes of its bytes.
func rewrite(t *testing.T, disk vfs.FS, path string, change func([]byte) []byte) {
	t.Helper()
	f, err := disk.Open(path)
	must(t, err)
	data, err := io.ReadAll(f)
	must(t, errors.Join(err, f.Close()))
	f, err = disk.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(change(data))
	must(t, errors.Join(err, f.Sync(), f.Close()))
}

func zeroed(from, to int) func([]byte) []byte {
	return func(data []byte) []byte {
		clear(data[from:to])
		return data
	}
}

// Only this archive keeps the old blocks, and it has lost its index with some of them (bug 460).
func TestDamageIsNotTakenForPruningWhenThereIsNoIndex(t *testing.T) {
	h := newHistory()
	whole := h.stored(t, 100)
	for name, harm := range map[string]func([]byte) []byte{
		"cut by 40 bytes":       func(data []byte) []byte { return data[:len(data)-40] },
		"cut in half":           func(data []byte) []byte { return data[:len(data)/2] },
		"cut among its slots":   func(data []byte) []byte { return data[:4096] },
		"its first page zeroed": zeroed(0, 4096),
		"one slot zeroed":       zeroed(600*slotSize, 601*slotSize),
		"every slot zeroed":     zeroed(0, segmentBlocks*slotSize),
		"emptied":               func([]byte) []byte { return nil },
		"deleted":               nil,
	} {
		t.Run(name, func(t *testing.T) {
			disk := clone(whole)
			must(t, disk.RemoveAll("/archive/index"))
			if harm == nil {
				must(t, disk.Remove(firstSegment))
			} else {
				rewrite(t, disk, firstSegment, harm)
			}
			// The second time it has been restarted, and remembers only what it noted.
			for range 2 {
				a := open(t, disk)
				_ = a.Mend(t.Context(), wholeHistory, []Peer{h.prunedPeer(segmentBlocks)})
				sweepAll(t, a)
				expectEveryLossReported(t, a)
				must(t, a.Close())
			}
			a := open(t, disk)
			defer a.Close()
			must(t, a.Mend(t.Context(), wholeHistory, []Peer{h.prunedPeer(1)}))
			if n := h.question(t, a); n > 0 || len(a.Gaps()) > 0 {
				t.Errorf("once a peer has the blocks, %d questions go unanswered, and the gaps are %v", n, a.Gaps())
			}
		})
	}
}

// expectEveryLossReported wants each block that is sound on the disk to be served, and each other to be lacking or in a gap.
func expectEveryLossReported(t *testing.T, a *Archive) {
	t.Helper()
	var lost uint64
	for height := uint64(1); height <= historyBlocks; height++ {
		_, onDisk := a.blocks.read(height)
		_, err := a.Read(height)
		if below, ok := errors.AsType[Pruned](err); (err == nil) != (onDisk == nil) || ok && !below.Gap {
			t.Fatalf("block %d gives %v, and its file %v", height, err, onDisk)
		}
		if err != nil {
			lost++
		}
	}
	if lost == 0 || a.Health().Lacking+heights(a.Gaps()).count() != lost || a.KeptFrom() != 1 {
		t.Fatalf("it has lost %d blocks, keeps those from %d, and reports %+v and the gaps %v", lost, a.KeptFrom(), a.Health(), a.Gaps())
	}
}

func TestAReplicaThatWasRestoredLongAfterItsBackupSettlesForLess(t *testing.T) {
	h := newHistory()
	disk := h[:500].stored(t, 100)
	notes := Files{fs: disk, dir: "/archive"}
	must(t, errors.Join(notes.PutFirst(1), disk.RemoveAll("/archive/index")))
	a := open(t, disk)
	defer a.Close()
	a.Reach(historyBlocks)
	must(t, a.Mend(t.Context(), wholeHistory, []Peer{h.prunedPeer(900)}))
	h.questionAround(t, a, 900)
}

func TestWhatAPowerCutLeavesDoesNotKeepAGapFromBeingForgone(t *testing.T) {
	h := newHistory()
	for name, tear := range map[string]func([]byte) []byte{
		"a block without its slot": zeroed(500*slotSize, 501*slotSize),
		"a slot without its block": func(data []byte) []byte { return data[:len(data)-40] },
		"an empty file":            func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			disk := h[:500].stored(t, 100)
			must(t, disk.RemoveAll("/archive/index"))
			rewrite(t, disk, firstSegment, tear)
			a := open(t, disk)
			defer a.Close()
			a.Reach(historyBlocks)
			must(t, a.Mend(t.Context(), wholeHistory, []Peer{h.prunedPeer(900)}))
			h.questionAround(t, a, 900)
		})
	}
}

func TestASweepSparesWhatLiesBelowAForgoneGap(t *testing.T) {
	h := newHistory()
	disk := h[:500].stored(t, 100)
	a := open(t, disk)
	defer a.Close()
	a.Reach(historyBlocks)
	must(t, a.Mend(t.Context(), wholeHistory, []Peer{h.prunedPeer(testFloor)}))
	sweepAll(t, a)
	h.questionAround(t, a, testFloor)
	slices.Concat(h[:500], h[testFloor-1:]).expectKeys(t, a, 1)
	for height := uint64(1); height <= 500; height++ {
		if _, err := a.Read(height); err != nil {
			t.Fatalf("block %d gave %v", height, err)
		}
	}
}

// Bug 429. The peer has lost its oldest file, so it names no floor.
func TestARefillThatIsCutShortIsNotTakenForPruning(t *testing.T) {
	h := newHistory()
	peers := []Peer{h.peer(Range{1, segmentBlocks - 1})}
	disk := vfs.NewCrashableMem()
	a := open(t, disk)
	defer a.Close()
	a.Reach(historyBlocks)
	must(t, a.Mend(t.Context(), Range{segmentBlocks, historyBlocks}, peers))
	for _, height := range []uint64{1100, historyBlocks} {
		must(t, a.SaveSnapshot(Positioned{h.record(height).LogPosition, []byte("a ledger")}))
	}
	b := open(t, clone(disk))
	defer b.Close()
	if err := b.Mend(t.Context(), wholeHistory, peers); err == nil || b.Floor() != 1 {
		t.Errorf("after a power cut, mending gave %v, and the floor is %d", err, b.Floor())
	}
}
