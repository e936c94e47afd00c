package parts

import (
	"crypto/sha256"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Annal says what a recorded epoch was computed from. Each holds the hash of the one before, so a head that
// names the newest vouches for them all. An epoch's end is the start of the next.
type Annal struct {
	Start  chain.StateRoot
	Inbox  chain.Inbox
	Before merkle.Hash // It is zero for the first epoch.
}

// Encode is the annal as a part.
func (a Annal) Encode() []byte {
	w := wire.Writer{version}
	w.B32(a.Start)
	w.U64(a.Inbox.Epoch)
	w.U32(a.Inbox.Messages)
	w.B32(a.Inbox.Root)
	w.B32(a.Before)
	return w
}

// ID names the annal's part.
func (a Annal) ID() ID {
	return ID{Kind: OfAnnal, Hash: sha256.Sum256(a.Encode()), Epoch: a.Inbox.Epoch}
}

// Previous names the annal of the epoch before. There is none before the first.
func (a Annal) Previous() ID { return ID{Kind: OfAnnal, Hash: a.Before, Epoch: a.Inbox.Epoch - 1} }

// DecodeAnnal is the inverse of Encode, for the annal with the given name only.
func DecodeAnnal(id ID, data []byte) (Annal, error) {
	encoded, err := payload(data)
	if err != nil {
		return Annal{}, err
	}
	r := wire.NewReader(encoded)
	a := Annal{r.B32(), chain.Inbox{Epoch: r.U64(), Messages: r.U32(), Root: r.B32()}, r.B32()}
	if r.Done() != nil || a.ID() != id {
		return Annal{}, ErrFalse
	}
	return a, nil
}
