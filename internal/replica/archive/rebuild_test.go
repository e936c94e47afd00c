package archive

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// denies reports whether the archive says of some saved reference that it is new, or names another move for it.
func (h history) denies(a *Archive, height uint64) bool {
	for _, e := range h[height-1].Entries {
		m, _, err := a.MoveByReference(e.Sender, e.Reference, height)
		_, pruned := errors.AsType[Pruned](err)
		if m.ID != e.ID(testChain) && !errors.Is(err, ErrIncomplete) && (!pruned || height >= a.Floor()) {
			return true
		}
	}
	return false
}

// An upgraded replica has a snapshot and unpacked blocks, and indexes those from the newest down while it takes in new ones.
func TestNoReferenceIsDeniedWhileTheIndexIsRebuiltMergedPrunedOrCutShort(t *testing.T) {
	const old, all, floor = segmentBlocks + 300, segmentBlocks + 400, segmentBlocks + 50
	random := rand.New(rand.NewPCG(1, 2))
	h, disk := mixedHistory(random, all, func() int { return max(0, random.IntN(40)-32) }), vfs.NewCrashableMem()
	a := open(t, disk)
	for _, b := range h[:old] {
		putUnpacked(t, a, h.record(b.Height))
	}
	a.Reach(old)
	for range snapshotFiles {
		must(t, a.SaveSnapshot(Positioned{h.record(old).LogPosition, []byte("a ledger")}))
	}
	must(t, errors.Join(a.Sync(), a.Close()))

	cuts := make(chan *vfs.MemFS, 12)
	a = open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			select {
			case cuts <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(cuts) % 3), RNG: rand.New(rand.NewPCG(3, uint64(len(cuts))))}):
			default:
			}
		}
		return nil
	})))
	var asking sync.WaitGroup
	asking.Go(func() {
		for height := uint64(old); height > 0; height-- {
			if h.denies(a, height) || h.denies(a, old+1-height) {
				t.Errorf("it denies a reference of block %d or %d", height, old+1-height)
			}
		}
	})
	for step := range uint64(all - old) {
		must(t, a.Append(h[old+step], h.record(old+step+1)))
		must(t, a.Mend(t.Context(), Range{old - min(old, 15*(step+1)), old}, nil))
		if step == 80 {
			a.Prune(floor)
			sweepAll(t, a)
		}
		if step%10 == 0 {
			must(t, a.index.current.Load().db.Flush())
		}
	}
	asking.Wait()
	h.questionMixed(t, a, true)
	if must(t, a.Close()); a.Floor() != floor || a.Health().Damage > 0 || len(cuts) < 8 {
		t.Errorf("the floor is %d, after %d cuts: %+v", a.Floor(), len(cuts), a.Health())
	}
	for len(cuts) > 0 {
		b := open(t, <-cuts)
		h.questionMixed(t, b, false)
		must(t, b.Mend(t.Context(), Range{1, b.Height()}, []Peer{h.peer(Range{})}))
		h.questionMixed(t, b, true)
		must(t, b.Close())
	}
}
