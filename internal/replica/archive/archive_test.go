package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

var testChain = chain.ID{7}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// history is a chain of two segments. Every busyEvery'th block holds one
// withdrawal in an epoch of its own, sells it, and pays the one before.
type history []*chain.Block

const (
	historyBlocks = segmentBlocks + 176
	busyEvery     = 24
)

func newHistory() (h history) {
	parent := chain.Hash(testChain)
	for height := uint64(1); height <= historyBlocks; height++ {
		b := &chain.Block{Header: chain.Header{Height: height, Time: int64(1000 * height), Parent: parent}}
		if epoch := height / busyEvery; height%busyEvery == 0 {
			b.Entries = []chain.Entry{{Expiry: height, Move: chain.Withdraw{Amount: height, Quotes: make([]chain.Quote, 1)}}}
			b.Outcome = chain.Outcome{Epoch: epoch, Messages: []chain.Message{{Kind: abi.Withdraw, From: 1}}, Charges: make([]chain.Charge, 1)}
			b.Outcome.Payouts = []chain.Payout{{Epoch: epoch - 1, Record: chain.Record{Status: abi.Accepted, To: 2, Amount: height - busyEvery}, Payee: 4}}
			b.Outcome.Sales = []chain.Sale{{Epoch: epoch, Buyer: 3, To: 2, Amount: height, Price: height - 1, Arrived: height - 2}}
		}
		b.Body, b.Results = chain.BodyDigest(b.Entries), b.Outcome.Digest()
		h, parent = append(h, b), b.Hash()
	}
	return h
}

func (h history) record(height uint64) Positioned {
	return Positioned{LogPosition{height, consensus.Position{Term: 1, Index: 2 * height}}, h[height-1].Encode()}
}

// peer has every block that is not left out.
func (h history) peer(leftOut Range) Peer {
	return func(_ context.Context, want Range, take func(Positioned) error) (err error) {
		for height := want.Last; height >= want.First && err == nil; height-- {
			if !(heights{leftOut}).covers(only(height)) {
				err = take(h.record(height))
			}
		}
		return err
	}
}

func open(t testing.TB, disk vfs.FS) *Archive {
	t.Helper()
	a, err := Open(disk, "/archive", testChain, slog.New(slog.DiscardHandler))
	must(t, err)
	_, _ = a.Restore(func(Positioned) error { return nil }) // it takes any
	must(t, a.Replay(func(*chain.Block, Positioned) error { return nil }))
	return a
}

// stored is a disk that holds the history, with a snapshot and a table of the index every so many blocks.
func (h history) stored(t testing.TB, every uint64) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	a := open(t, disk)
	for _, b := range h {
		r := h.record(b.Height)
		must(t, a.Append(b, r))
		if settle(t, a); b.Height%every == 0 {
			must(t, a.SaveSnapshot(Positioned{r.LogPosition, []byte("a ledger")}))
			a.flushIndex()(t.Context())
		}
	}
	must(t, errors.Join(a.Sync(), a.Close()))
	return disk
}

// settle waits for all the index's work, so that its files do not depend on how goroutines were scheduled.
func settle(t testing.TB, a *Archive) {
	t.Helper()
	a.index.catchUp()
	must(t, a.index.current.Load().merger.catchUp())
}

func clone(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

// question asks an archive everything about its blocks. It fails at a wrong
// answer, and returns how many questions were not answered.
func (h history) question(t testing.TB, a *Archive) (unanswered int) {
	t.Helper()
	judge := func(right bool, err error, what string, height uint64) {
		t.Helper()
		if errors.Is(err, ErrIncomplete) && connect.CodeOf(err) == connect.CodeUnavailable {
			unanswered++
		} else if err != nil || !right {
			t.Fatalf("a wrong answer about %s of block %d, with error %v", what, height, err)
		}
	}
	top := a.Height()
	for _, b := range h[:top] {
		r, err := a.Read(b.Height)
		judge(r.LogPosition == h.record(b.Height).LogPosition && bytes.Equal(r.Encoded, b.Encode()), err, "the bytes", b.Height)
		if len(b.Entries) == 0 {
			continue
		}
		at, err := a.Time(b.Height)
		judge(at.UnixMilli() == b.Time, err, "the time", b.Height)
		id := b.Entries[0].ID(testChain)
		height, err := a.HeightOf(id, b.Height)
		judge(height == b.Height, err, "the move", b.Height)
		paid, err := a.Feed(FeedQuery{Key: chain.Key{3}, Account: 3, From: EventID{Height: b.Height}, Until: EventID{Height: top + 1}, Limit: 1})
		judge(len(paid) == 1 && paid[0].Height == b.Height && paid[0].Kind == Sold && paid[0].Move.ID == id, err, "the sale", b.Height)
		w, found, err := a.Move(id, 1)
		if judge(found && w.Height == b.Height && w.Sum.Units == b.Height && w.Sale == Sale{3, b.Height - 1, b.Height - 2}, err, "the withdrawal", b.Height); err == nil && b.Height+busyEvery <= top {
			settled, err := a.Settlement(w, highest)
			judge(settled == Settlement{b.Height + busyEvery, abi.Accepted, 4, b.Height}, err, "the payout", b.Height)
		}
		whole, err := a.Block(b.Height)
		judge(whole != nil && len(whole.Outcome.Messages) == 1, err, "the inbox", b.Height)
	}
	list, err := a.Withdrawals(1, EventID{Height: top + 1}, historyBlocks)
	judge(len(list) == int(top/busyEvery), err, "the account", top)
	_, found, err := a.Move(chain.MoveID{1}, 1)
	judge(!found, err, "a move that was never made", top)
	return unanswered
}

// keep runs the archive's mender until the test ends, or stop is called.
func keep(t testing.TB, a *Archive, peers ...Peer) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- a.Keep(ctx, peers) }()
	return func() { cancel(); must(t, <-ended) }
}

func awaitLacking(t testing.TB, a *Archive, want uint64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); a.Health().Lacking != want; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the archive still lacks %v", a.wanted())
		}
	}
}

// mend does what a running replica would, and checks that a restart then finds nothing wrong.
func (h history) mend(t *testing.T, a *Archive, disk *vfs.MemFS) {
	for _, b := range h[a.Height():] {
		must(t, a.Append(b, h.record(b.Height)))
	}
	stop := keep(t, a, h.peer(Range{1, 600}), h.peer(Range{601, historyBlocks}))
	for range 3 {
		if a.Scrub(t.Context()) {
			must(t, a.SaveSnapshot(Positioned{h.record(1100).LogPosition, []byte("a ledger")}))
		}
		awaitLacking(t, a, 0)
	}
	stop()
	must(t, errors.Join(a.Sync(), a.Close()))

	a = open(t, clone(disk))
	defer a.Close()
	if n := h.question(t, a); n > 0 || a.Height() != historyBlocks || a.Scrub(t.Context()) || a.Health().Damage > 0 {
		t.Errorf("after mending, %d questions go unanswered at height %d: %+v", n, a.Height(), a.Health())
	}
}

func TestEveryFileDamagedInTurn(t *testing.T) {
	h := newHistory()
	whole := h.stored(t, 500)
	for _, running := range []bool{false, true} {
		sample := clone(whole)
		if running { // opening Pebble makes new files
			defer open(t, sample).Close()
		}
		for _, path := range append(storagetest.Files(sample, "/archive"), "/archive/blocks", "/archive/index") {
			harms := storagetest.Harms
			if info, err := sample.Stat(path); err == nil && (info.IsDir() || info.Size() == 0) {
				harms = []storagetest.Harm{storagetest.Delete}
			}
			for _, harm := range harms {
				t.Run(fmt.Sprintf("running %v, %s %s", running, path, harm.Name), func(t *testing.T) {
					t.Parallel()
					var a *Archive
					disk := clone(whole)
					if running {
						a = open(t, disk)
					}
					if err := harm.Do(disk, path); !errors.Is(err, fs.ErrNotExist) { // a compaction may have taken it
						must(t, err)
					}
					if !running {
						a = open(t, disk)
					}
					h.question(t, a)
					h.mend(t, a, disk)
				})
			}
		}
	}
}

// Pebble takes any damage to its manifest for a torn write, and opens without the later tables.
func TestAManifestCutAtAnyPointHidesNoWithdrawal(t *testing.T) {
	h := newHistory()
	whole, silent := h.stored(t, historyBlocks), 0
	files := storagetest.Files(whole, "/archive/index")
	path := files[slices.IndexFunc(files, func(path string) bool { return strings.Contains(path, "/MANIFEST") })]
	for i := range 40 {
		disk := clone(whole)
		for range i {
			must(t, storagetest.Trim.Do(disk, path))
		}
		a := open(t, disk)
		if h.question(t, a) > 0 && a.Health().Damage == 0 {
			silent++
		}
		must(t, a.Close())
	}
	if silent == 0 {
		t.Error("Pebble never dropped a table without a word, so the test shows nothing")
	}
}

func TestTheScrubberFindsWhatNobodyReads(t *testing.T) {
	h := newHistory()
	whole := h.stored(t, 500)
	for _, kind := range []string{"0000.blocks", ".sst", "/MANIFEST", "snapshot-a", "label"} {
		disk := clone(whole)
		a := open(t, disk)
		h.question(t, a) // which fills Pebble's cache
		for _, path := range storagetest.Files(disk, "/archive") {
			if strings.Contains(path, kind) {
				must(t, storagetest.Flip.Do(disk, path))
			}
		}
		for a.Health().Scrubs == 0 {
			a.Scrub(t.Context())
		}
		if a.Health().Damage == 0 {
			t.Errorf("a bit flipped in %s was not found", kind)
		}
		must(t, a.Close())
	}
}

// The log may forget a block as soon as a replay or a snapshot has passed it.
func TestWhatWasReplayedOrPassedByASnapshotSurvivesAPowerCut(t *testing.T) {
	h := newHistory()
	for name, settle := range map[string]func(*Archive, vfs.FS) *Archive{
		"replayed": func(a *Archive, disk vfs.FS) *Archive { must(t, a.Close()); return open(t, disk) },
		"snapshot": func(a *Archive, _ vfs.FS) *Archive {
			must(t, a.SaveSnapshot(Positioned{LogPosition: h.record(3).LogPosition}))
			return a
		},
	} {
		disk := vfs.NewCrashableMem()
		a := open(t, disk)
		for _, b := range h[:3] {
			must(t, a.Append(b, h.record(b.Height)))
		}
		a = settle(a, disk)
		again := open(t, clone(disk))
		if _, err := again.Read(3); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		must(t, errors.Join(a.Close(), again.Close()))
	}
}

func TestBlocksThatTheIndexOutlivedAreFetchedAgain(t *testing.T) {
	h := newHistory()
	disk := h.stored(t, 500)
	must(t, disk.Remove("/archive/blocks/000000001024.blocks"))
	a := open(t, disk)
	defer a.Close()
	must(t, a.Mend(t.Context(), Range{1100, historyBlocks}, []Peer{h.peer(Range{})}))
	a.Reach(historyBlocks)
	if got, want := a.Health(), (Health{Lacking: 1100 - 1024, Fetched: historyBlocks - 1099}); got != want {
		t.Errorf("it says %+v, not %+v", got, want)
	}
}

func TestABlockThatNoPeerHasHoldsUpNoOther(t *testing.T) {
	h, a := newHistory(), open(t, vfs.NewMem())
	defer a.Close()
	a.Reach(historyBlocks)
	defer keep(t, a, h.peer(only(1008)))()
	awaitLacking(t, a, 1)
	h.question(t, a)
	if _, err := a.Settlement(Move{Height: 1008 - busyEvery, Serial: Serial{Epoch: 1008/busyEvery - 1}}, highest); !errors.Is(err, ErrIncomplete) {
		t.Errorf("a withdrawal that the missing block paid gave %v", err)
	}
	if _, err := a.HeightOf(chain.MoveID{1}, 1008); !errors.Is(err, ErrIncomplete) {
		t.Errorf("a move that may be in the missing block gave %v", err)
	}
	if height, err := a.HeightOf(chain.MoveID{1}, 1009); height != 0 || err != nil {
		t.Errorf("a move that cannot be in the missing block gave %d, %v", height, err)
	}
}

func TestAPeersBlockMustMatchItsHashes(t *testing.T) {
	h := newHistory()
	for name, forge := range map[string]func(*chain.Block){
		"body":   func(b *chain.Block) { b.Entries[0].Salt++ },
		"header": func(b *chain.Block) { b.Time++ },
	} {
		a, forged := open(t, vfs.NewMem()), newHistory()
		forge(forged[busyEvery-1])
		if a.Mend(t.Context(), Range{1, 30}, []Peer{forged.peer(Range{})}) == nil {
			t.Errorf("a block with a false %s was taken", name)
		}
		must(t, a.Mend(t.Context(), Range{1, 30}, []Peer{forged.peer(Range{}), h.peer(Range{})}))
		a.Reach(30)
		h.question(t, a)
		must(t, a.Close())
	}
}

func TestAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	disk := newHistory().stored(t, 500)
	var label wire.Writer
	label.U32(format + 1)
	must(t, storage.Write(disk, "/archive/label", label))
	before := disk.String()
	if _, err := Open(disk, "/archive", testChain, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), fmt.Sprint("only format ", format)) {
		t.Errorf("opening it gave %v", err)
	}
	if disk.String() != before {
		t.Error("its files were changed")
	}
}

func TestASecondProcessIsRefused(t *testing.T) {
	disk := newHistory().stored(t, 500)
	defer open(t, disk).Close()
	if _, err := Open(disk, "/archive", testChain, slog.New(slog.DiscardHandler)); err == nil {
		t.Error("the archive was opened twice")
	}
}

func TestHeightsAgreeWithAPlainSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set heights
	plain := map[uint64]bool{}
	for range 5000 {
		first := 1 + random.Uint64N(40)
		r, add := Range{first, first + random.Uint64N(8) - 1}, random.IntN(2) == 0
		if set = set.without(r); add {
			set = set.with(r)
		}
		for height := r.First; height <= r.Last; height++ {
			if delete(plain, height); add {
				plain[height] = true
			}
		}
		var want heights
		for height := range uint64(50) {
			if plain[height] && plain[height-1] {
				want[len(want)-1].Last = height
			} else if plain[height] {
				want = append(want, only(height))
			}
		}
		if !slices.Equal(set, want) || set.count() != uint64(len(plain)) || set.lacking(Range{1, 50}).count() != 50-set.count() {
			t.Fatalf("got %v, want %v", set, want)
		}
	}
}

// FuzzSegment puts any bytes in place of a file of blocks.
func FuzzSegment(f *testing.F) {
	f.Add([]byte("a segment"))
	f.Add(bytes.Repeat([]byte{1, 0, 0, 0, 0, 0, 0, 0}, 64))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := segments{fs: storage.Forgiving{FS: vfs.NewMem()}, dir: "/blocks"}
		path, _ := s.locate(1)
		must(t, storage.Write(s.fs, path, data))
		if r, err := s.read(1); err == nil {
			t.Errorf("it read %v", r)
		}
	})
}

func TestClosingWaitsForAQueryThatIsReadingTheIndex(t *testing.T) {
	a, closed := open(t, vfs.NewMem()), make(chan error, 1)
	must(t, a.withIndex(func(*database) error {
		go func() { closed <- a.Close() }()
		select {
		case err := <-closed:
			t.Fatalf("the index was closed under its reader, with the error %v", err)
		case <-time.After(200 * time.Millisecond):
		}
		return nil
	}))
	must(t, <-closed)
}
