package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// usedReferences remembers the references of the last MoveLifetime blocks, and the ledger refuses a second move with any of them.
//
// Older ones are the business of the replica that takes a move in. At height H it takes only a move that expires by
// H+1+MoveLifetime, and looks for its reference in the blocks up to H. Any block after H is still remembered here when that move is tried.
type usedReferences = *window[reference]

type reference struct {
	sender chain.Account
	hash   chain.ReferenceHash
}

const referenceSize = 4 + len(chain.ReferenceHash{})

func (r reference) write(w *wire.Writer) { w.U32(uint32(r.sender)); w.Raw(r.hash[:]) }

func readReference(r *wire.Reader) reference {
	read := reference{sender: chain.Account(r.U32())}
	r.Raw(read.hash[:])
	return read
}

func (l *Ledger) referenceUsed(r reference) bool { return l.references.heightOf(r) > 0 }

// RecentlyUsed reports whether one of the last MoveLifetime blocks has a move of the sender's under that reference.
func (l *Ledger) RecentlyUsed(sender chain.Key, hash chain.ReferenceHash) bool {
	account, found := l.Account(sender)
	return found && l.referenceUsed(reference{account.Index, hash})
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

func (l *Ledger) writeReferences(w *wire.Writer) { l.references.write(w, reference.write) }
func (l *Ledger) readReferences(r *wire.Reader)  { l.references.read(r, referenceSize, readReference) }
