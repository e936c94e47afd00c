package archive

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/chain"
)

// asPeer is an archive as its peers see it, without the network.
func (a *Archive) asPeer(ctx context.Context, want Range, take func(Positioned) error) error {
	var stream bytes.Buffer
	return errors.Join(a.Send(ctx, &stream, want), Receive(&stream, want, take))
}

func emptied(t *testing.T) *Archive {
	a, err := Open(vfs.NewMem(), "/archive", testChain, slog.New(slog.DiscardHandler))
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	a.Reach(historyBlocks)
	return a
}

// Only one peer keeps the old blocks, and for a moment it cannot read them. See bug 476.
func TestBlocksThatAPeerCannotReadJustNowAreNotTakenForPruned(t *testing.T) {
	h := newHistory()
	for _, fault := range []error{syscall.EIO, syscall.EACCES, syscall.EMFILE} {
		var failing atomic.Bool
		keeper := open(t, errorfs.Wrap(h.stored(t, 300), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && strings.HasSuffix(op.Path, "000000000000.blocks") {
				return fault
			}
			return nil
		})))
		a, peers := emptied(t), []Peer{keeper.asPeer, h.prunedPeer(segmentBlocks)}
		failing.Store(true)
		if err := a.Mend(t.Context(), wholeHistory, peers); err == nil || a.Floor() != 1 {
			t.Errorf("after %v, mending gave %v and the floor is %d", fault, err, a.Floor())
		}
		failing.Store(false)
		must(t, a.Mend(t.Context(), wholeHistory, peers))
		_, err := a.Read(1)
		must(t, errors.Join(err, keeper.Close()))
	}
}

func TestAPeerThatHasLostABlockStillSuppliesTheOlderOnes(t *testing.T) {
	h := newHistory()
	keeper := open(t, h.stored(t, 300))
	defer keeper.Close()
	must(t, keeper.blocks.write(new(chain.Block), Positioned{LogPosition: LogPosition{Height: 900}}))
	a := emptied(t)
	_ = a.Mend(t.Context(), wholeHistory, []Peer{func(ctx context.Context, want Range, take func(Positioned) error) error {
		return h.peer(only(900))(ctx, Range{500, want.Last}, take)
	}})
	if err := a.Mend(t.Context(), wholeHistory, []Peer{keeper.asPeer}); err == nil || a.Health().Lacking != 1 {
		t.Errorf("mending gave %v, and it says %+v", err, a.Health())
	}
}

func TestTwoEmptiedArchivesDoNotWaitForEachOther(t *testing.T) {
	h := newHistory()
	a := emptied(t)
	must(t, a.Mend(t.Context(), wholeHistory, []Peer{emptied(t).asPeer, h.prunedPeer(300)}))
	if a.Floor() != 300 {
		t.Errorf("its floor is %d", a.Floor())
	}
}

// Both disks are from before an accepted loss, and the blocks that would tie their old ones to the chain have been pruned. See bug 479.
func TestTwoOldDisksDoNotWaitForBlocksThatNeitherCanTie(t *testing.T) {
	h, old := newHistory(), givenUp(300)
	for _, floor := range []uint64{900, 700} { // The old blocks end at 800.
		pruner := h.prunedBelow(floor)
		a, _ := untied(t, old, h)
		b, _ := untied(t, old, h)
		_ = b.Mend(t.Context(), Range{floor, historyBlocks}, []Peer{pruner, pruner}) // It has got as far as it can.
		err := a.Mend(t.Context(), wholeHistory, []Peer{pruner, b.asPeer})
		if err != nil || a.Floor() != floor {
			t.Errorf("mending gave %v, and the floor is %d and not %d", err, a.Floor(), floor)
		}
		must(t, errors.Join(a.Close(), b.Close()))
	}
}

func TestBlocksThatAPeerHasYetToTieAreNotTakenForPruned(t *testing.T) {
	h := newHistory()
	keeper, _ := untied(t, h, h)
	defer keeper.Close()
	a := emptied(t)
	if err := a.Mend(t.Context(), wholeHistory, []Peer{h.prunedBelow(900), keeper.asPeer}); err == nil || a.Floor() != 1 {
		t.Errorf("mending gave %v, and the floor is %d", err, a.Floor())
	}
}

// Its blocks are all there, but of a history that was given up, and the peers have pruned the true ones. See bug 517.
func TestASoundBackupOfALostHistoryIsNotTakenForDamaged(t *testing.T) {
	h := newHistory()
	a, disk := untied(t, givenUp(300), h)
	defer a.Close()
	notes := Files{fs: disk, dir: "/archive"}
	must(t, notes.PutFirst(1))
	if err := a.Mend(t.Context(), wholeHistory, []Peer{h.prunedBelow(700), h.prunedBelow(700)}); err != nil || a.Floor() != 700 {
		t.Errorf("mending gave %v, and the floor is %d", err, a.Floor())
	}
}
