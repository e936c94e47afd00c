package archive

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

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

// referenceKey ends in the height, since a reference may be used again once the ledger has forgotten it.
// An archive that keeps more then holds both moves, and pruning the first must leave the second's key.
func referenceKey(sender chain.Key, reference chain.ReferenceHash, height uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte{keyReference}, sender[:], reference[:]), height)
}

// MoveByReference finds the newest move that a sender saved under a reference. It may find
// one in any block. It says that there is none only if it has indexed all the blocks from since on.
func (a *Archive) MoveByReference(sender chain.Key, reference chain.ReferenceHash, since uint64) (Move, bool, error) {
	var certain bool
	var id *chain.MoveID
	err := a.withIndex(func(d *database) error {
		certain = a.coversSince(d, since)
		it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: referenceKey(sender, reference, 0), UpperBound: referenceKey(sender, reference, highest)})
		if err != nil {
			return err
		}
		if it.Last() {
			id = new(chain.MoveID(wire.NewReader(it.Value()).B32()))
		}
		return it.Close()
	})
	switch {
	case id == nil && !certain:
		return Move{}, false, ErrIncomplete
	case id == nil || err != nil:
		return Move{}, false, cmp.Or(err, a.vouchSince(since))
	}
	m, found, err := a.Move(*id, since)
	if err == nil && !found {
		err = fmt.Errorf("%w, and has just pruned move %s", ErrIncomplete, id)
	}
	return m, found, err
}
