package archive

import (
	"crypto/sha256"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Named is what is told only of a move that has a reference.
type Named struct {
	Reference    chain.ReferenceHash
	Intent       chain.Intent
	Salt, Expiry uint64
}

// referenceTerm hashes the two together, since a sender may choose any reference, and could otherwise crowd another's term.
func referenceTerm(sender chain.Key, reference chain.ReferenceHash) term {
	var both [len(sender) + len(reference)]byte
	copy(both[copy(both[:], sender[:]):], reference[:])
	return hashedTerm(termReference, sha256.Sum256(both[:]))
}

// MoveByReference finds the newest move that a sender saved under a reference. It may find
// one in any block. It says that there is none only if it has indexed all the blocks from since on.
func (a *Archive) MoveByReference(sender chain.Key, reference chain.ReferenceHash, since uint64) (Move, bool, error) {
	return a.newestMove(referenceTerm(sender, reference), 1, since, func(m Move) bool { return m.Sender == sender && m.Reference == reference })
}
