package ledger

import (
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// usedReferences remembers the references of the last MoveLifetime blocks, and the ledger refuses a second move with any of them.
//
// Older ones are the business of the replica that takes a move in. At height H it takes only a move that expires by
// H+1+MoveLifetime, and looks for its reference in the blocks up to H. Any block after H is still remembered here when that move is tried.
type usedReferences struct {
	used map[reference]struct{}
	// blocks has the references of each block that holds any. Only the draft's list ever changes.
	blocks map[uint64][]reference
}

type reference struct {
	sender chain.Account
	hash   chain.ReferenceHash
}

const referenceSize = 4 + len(chain.ReferenceHash{})

func newUsedReferences() usedReferences {
	return usedReferences{map[reference]struct{}{}, map[uint64][]reference{}}
}

func (u usedReferences) add(r reference, height uint64) {
	u.used[r] = struct{}{}
	u.blocks[height] = append(u.blocks[height], r)
}

// forget removes the references of one block.
func (u usedReferences) forget(height uint64) {
	for _, r := range u.blocks[height] {
		delete(u.used, r)
	}
	delete(u.blocks, height)
}

func (l *Ledger) referenceUsed(r reference) bool {
	_, used := l.references.used[r]
	return used
}

// RecentHash is the hash of a block, if that is among the newest few. The chain's id stands for block 0.
func (l *Ledger) RecentHash(height uint64) (_ chain.Hash, recent bool) {
	switch head := l.Height(); {
	case height == 0:
		return chain.Hash(l.ID()), true
	case height > head || head-height >= chain.QuoteBlocks:
		return chain.Hash{}, false
	}
	return l.blockHash(height), true
}

// size is the length of the snapshot's section, with its tag.
func (u usedReferences) size() int {
	if len(u.blocks) == 0 {
		return 0
	}
	size := 1 + 4 + 4
	for _, list := range u.blocks {
		size += 8 + 4 + referenceSize*len(list)
	}
	return size
}

func (u usedReferences) write(w *wire.Writer) {
	wire.WriteList(w, slices.Sorted(maps.Keys(u.blocks)), func(height uint64, w *wire.Writer) {
		w.U64(height)
		wire.WriteList(w, u.blocks[height], func(r reference, w *wire.Writer) { w.U32(uint32(r.sender)); w.Raw(r.hash[:]) })
	})
}

func (u usedReferences) read(r *wire.Reader) {
	for range r.Len(8 + 4) {
		height := r.U64()
		for range r.Len(referenceSize) {
			read := reference{sender: chain.Account(r.U32())}
			r.Raw(read.hash[:])
			u.add(read, height)
		}
	}
}
