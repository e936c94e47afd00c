package archive

import (
	"crypto/sha256"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Named is what the index knows only of a move that has a reference.
type Named struct {
	Reference    chain.ReferenceHash
	Intent       chain.Intent
	Salt, Expiry uint64
}

func (n Named) write(w *wire.Writer) {
	w.Raw(n.Reference[:])
	w.Raw(n.Intent[:])
	w.U64(n.Salt)
	w.U64(n.Expiry)
}

func readNamed(r *wire.Reader) (n Named) {
	r.Raw(n.Reference[:])
	r.Raw(n.Intent[:])
	n.Salt, n.Expiry = r.U64(), r.U64()
	return n
}

// appendReferenceKey hashes the two together, since a sender may choose any reference, and could otherwise crowd another's key.
func appendReferenceKey(k []byte, sender chain.Key, reference chain.ReferenceHash) []byte {
	var both [len(sender) + len(reference)]byte
	copy(both[copy(both[:], sender[:]):], reference[:])
	hash := sha256.Sum256(both[:])
	return append(append(k, keyReference), hash[:hashBytes]...)
}

// MoveByReference finds the newest move that a sender saved under a reference. It may find
// one in any block. It says that there is none only if it has indexed all the blocks from since on.
func (a *Archive) MoveByReference(sender chain.Key, reference chain.ReferenceHash, since uint64) (Move, bool, error) {
	return a.newestMove(appendReferenceKey(nil, sender, reference), 1, since, func(m Move) bool { return m.Sender == sender && m.Reference == reference })
}
