package archive

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
)

var (
	usedTwice = chain.ReferenceHash{1} // in blocks 100 and 900
	usedEarly = chain.ReferenceHash{2} // in block 101
	neverUsed = chain.ReferenceHash{3}
)

func namedHistory() (h history) {
	parent := chain.Hash(testChain)
	for height := uint64(1); height <= historyBlocks; height++ {
		b := &chain.Block{Header: chain.Header{Height: height, Parent: parent}}
		if reference, ok := map[uint64]chain.ReferenceHash{100: usedTwice, 101: usedEarly, 900: usedTwice}[height]; ok {
			b.Entries = []chain.Entry{{Expiry: height + 1, Salt: height + 2, Reference: reference, Move: chain.Pay{Amount: height}}}
			b.Outcome.Charges = make([]chain.Charge, 1)
		}
		b.Body, b.Results = chain.BodyDigest(b.Entries), b.Outcome.Digest()
		h, parent = append(h, b), b.Hash()
	}
	return h
}

// expectReference wants the move of a block, or with 0 none.
func (h history) expectReference(t *testing.T, a *Archive, reference chain.ReferenceHash, since, height uint64, wantErr error) {
	t.Helper()
	m, found, err := a.MoveByReference(chain.Key{}, reference, since)
	if !errors.Is(err, wantErr) || found != (height > 0) || m.Height != height {
		t.Fatalf("reference %s, since block %d: block %d and %v, want %d and %v", reference, since, m.Height, err, height, wantErr)
	}
	if found {
		if e := h[height-1].Entries[0]; m.ID != e.ID(testChain) || m.Named != (Named{reference, e.Intent(), e.Salt, e.Expiry}) {
			t.Fatalf("the index says %+v of %+v", m, e)
		}
	}
}

func TestPruningAReferencesFirstUseKeepsItsSecond(t *testing.T) {
	h := namedHistory()
	a := open(t, h.stored(t, 100))
	defer a.Close()
	h.expectReference(t, a, usedTwice, 1, 900, nil)
	h.expectReference(t, a, usedEarly, 500, 101, nil)
	if _, found, err := a.MoveByReference(chain.Key{1}, usedEarly, 1); found || err != nil {
		t.Fatalf("another sender's reference gives %v, %v", found, err)
	}
	a.Prune(500)
	sweepAll(t, a)
	h.expectKeys(t, a, 500)
	h.expectReference(t, a, usedTwice, 500, 900, nil)
	h.expectReference(t, a, usedEarly, 499, 0, Pruned{Floor: 500})
	h.expectReference(t, a, usedEarly, 500, 0, nil)
}

func TestAGapInTheIndexDeniesNoReference(t *testing.T) {
	h := namedHistory()
	a := open(t, vfs.NewCrashableMem())
	defer a.Close()
	a.Reach(200)
	for _, b := range h[200:] {
		must(t, a.Append(b, h.record(b.Height)))
	}
	h.expectReference(t, a, usedEarly, 1, 0, ErrIncomplete)
	h.expectReference(t, a, neverUsed, 200, 0, ErrIncomplete)
	h.expectReference(t, a, neverUsed, 201, 0, nil)
	h.expectReference(t, a, usedTwice, 1, 900, nil)

	defer keep(t, a, h.peer(Range{1, 0}))()
	awaitLacking(t, a, 0)
	h.expectReference(t, a, usedEarly, 1, 101, nil)
	h.expectReference(t, a, neverUsed, 1, 0, nil)
}
