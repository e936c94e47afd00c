package archive

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The read began before the block was there, so it cannot vouch for that block.
func TestAMoveWhoseBlockIsIndexedDuringTheReadIsNotDenied(t *testing.T) {
	const late = 20 * busyEvery
	h := newHistory()
	var duringRead atomic.Pointer[func()]
	a := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			if do := duringRead.Swap(nil); do != nil {
				(*do)()
			}
		}
		return nil
	})))
	defer func() { must(t, a.Close()) }()
	for _, b := range h {
		if b.Height != late {
			a.addToIndex(b)
		}
	}
	a.Reach(historyBlocks)
	a.flushIndex()(t.Context())

	duringRead.Store(new(func() { a.addToIndex(h[late-1]) }))
	height, err := a.HeightOf(h[late-1].Entries[0].ID(testChain), 1)
	if height != late && !errors.Is(err, ErrIncomplete) {
		t.Errorf("it says that the move is at height %d: %v", height, err)
	}
}
