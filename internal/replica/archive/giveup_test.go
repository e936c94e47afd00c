package archive

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// five are the archives of a ledger's replicas, which answer each other as real ones do.
type five struct {
	*testing.T
	disks    [5]*vfs.MemFS
	archives [5]*Archive
}

// restart opens an archive again, after doing something to its disk.
func (f *five) restart(i int, meanwhile func(vfs.FS) error) {
	must(f, errors.Join(f.archives[i].Close(), meanwhile(f.disks[i])))
	f.archives[i] = open(f, f.disks[i])
}

// mend has each archive ask the others for what it lacks.
func (f *five) mend() {
	for i, a := range f.archives {
		var peers []Peer
		for _, other := range slices.Concat(f.archives[:i], f.archives[i+1:]) {
			peers = append(peers, other.asPeer)
		}
		_ = a.Mend(f.Context(), wholeHistory, peers) // Its floor and its health say what came of it.
		sweepAll(f.T, a)
	}
}

func (f *five) expect(when string, floor, lacking uint64) {
	f.Helper()
	for i, a := range f.archives {
		if a.Floor() != floor || a.Health().Lacking != lacking {
			f.Fatalf("%s, archive %d has the floor %d, and says %+v", when, i, a.Floor(), a.Health())
		}
	}
}

// These are the runbook's steps, for a block that every replica lacks and none has pruned (bug 520).
func TestAnOperatorGivesUpABlockThatNoReplicaHasPruned(t *testing.T) {
	const lost = 600
	h := newHistory()
	whole := h.stored(t, 100)
	untouched := func(vfs.FS) error { return nil }
	for _, losers := range []int{1, 5} { // The others are refilled from them, and so never hold the block.
		t.Run(fmt.Sprint(losers, " held it"), func(t *testing.T) {
			f := &five{T: t}
			for i := range f.archives {
				f.disks[i] = vfs.NewCrashableMem()
				if i < losers {
					f.disks[i] = clone(whole)
					rewrite(t, f.disks[i], firstSegment, zeroed(lost*slotSize, (lost+1)*slotSize))
					must(t, f.disks[i].RemoveAll("/archive/index"))
				}
				f.archives[i] = open(t, f.disks[i])
				defer func() { must(t, f.archives[i].Close()) }()
				f.archives[i].Reach(historyBlocks)
			}
			f.mend()
			f.expect("at first", 1, 1)
			for _, when := range []string{"once the operator has given it up", "after all have restarted"} {
				for i := range f.archives {
					f.restart(i, untouched)
					f.archives[i].Prune(lost + 1) // This is what keep_from does.
					f.mend()
				}
				f.expect(when, lost+1, 0)
			}
			for i := range f.archives {
				f.restart(i, untouched)
			}
			f.mend()
			f.expect("after all have restarted without the setting", lost+1, 0)
			for _, a := range f.archives {
				h.questionAround(t, a, lost+1)
			}
		})
	}
}

// The older snapshot is of no use without the blocks that follow it, and a restart replays from the newer.
func TestLostBlocksAfterTheOlderSnapshotCanBeGivenUpAtOnce(t *testing.T) {
	disk := newHistory().stored(t, historyBlocks/2)
	must(t, disk.Remove(firstSegment))
	a := open(t, disk)
	a.Prune(segmentBlocks)
	if kept := a.KeptFrom(); kept < segmentBlocks {
		known.Bug(t, 4100).Errorf("it still wants the lost blocks from %d on", kept)
	}
	must(t, a.Close())
}
