package parts

import (
	"crypto/sha256"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Annal says what a confirmed epoch was computed from. Each holds the hash of the one before, so a head that
// names the newest vouches for them all. An epoch's end is the start of the next.
type Annal struct {
	Start  chain.StateRoot
	Inbox  chain.Inbox
	Before merkle.Hash // It is zero for the first epoch.
}

// MostAnnals is how many annals one part can hold.
const MostAnnals = 256

const annalSize = 32 + 8 + 4 + 32 + 32

// Write encodes a in a fixed number of bytes.
func (a Annal) Write(w *wire.Writer) {
	w.B32(a.Start)
	w.U64(a.Inbox.Epoch)
	w.U32(a.Inbox.Messages)
	w.B32(a.Inbox.Root)
	w.B32(a.Before)
}

// ReadAnnal reads what Annal.Write wrote.
func ReadAnnal(r *wire.Reader) Annal {
	return Annal{r.B32(), chain.Inbox{Epoch: r.U64(), Messages: r.U32(), Root: r.B32()}, r.B32()}
}

// Encode is the part that holds a alone.
func (a Annal) Encode() []byte { return EncodeAnnals([]Annal{a}) }

// EncodeAnnals is the part for the first of up to MostAnnals annals, each of which is followed by that of the epoch before.
func EncodeAnnals(run []Annal) []byte {
	w := wire.Writer{version}
	for _, a := range run {
		a.Write(&w)
	}
	return w
}

// ID names the annal's part.
func (a Annal) ID() ID {
	return ID{Kind: OfAnnal, Hash: sha256.Sum256(a.Encode()), Epoch: a.Inbox.Epoch}
}

// Previous names the annal of the epoch before. There is none before the first.
func (a Annal) Previous() ID { return ID{Kind: OfAnnal, Hash: a.Before, Epoch: a.Inbox.Epoch - 1} }

// DecodeAnnals is the inverse of EncodeAnnals, for a part with the given name only.
func DecodeAnnals(id ID, data []byte) (run []Annal, _ error) {
	encoded, err := payload(data)
	if err != nil {
		return nil, err
	}
	if len(encoded) == 0 || len(encoded) > MostAnnals*annalSize {
		return nil, ErrFalse
	}
	for one := range slices.Chunk(encoded, annalSize) {
		r := wire.NewReader(one)
		a := ReadAnnal(r)
		if r.Done() != nil || id.Epoch == 0 || a.ID() != id {
			return nil, ErrFalse
		}
		run, id = append(run, a), a.Previous()
	}
	return run, nil
}
