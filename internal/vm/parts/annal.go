package parts

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Annal is a chain.Annal as a part.
type Annal chain.Annal

// MostAnnals is how many annals one part can hold.
const MostAnnals = 256

const annalSize = 32 + 8 + 4 + 32 + 32

// Encode is the part that holds a alone.
func (a Annal) Encode() []byte { return EncodeAnnals([]Annal{a}) }

// EncodeAnnals is the part for the first of up to MostAnnals annals, each of which is followed by that of the epoch before.
func EncodeAnnals(run []Annal) []byte {
	w := wire.Writer{version}
	for _, a := range run {
		chain.Annal(a).Write(&w)
	}
	return w
}

// ID names the annal's part.
func (a Annal) ID() ID {
	return ID{Kind: OfAnnal, Hash: chain.Annal(a).Hash(), Epoch: a.Inbox.Epoch}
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
		a := Annal(chain.ReadAnnal(r))
		if r.Done() != nil || id.Epoch == 0 || a.ID() != id {
			return nil, ErrFalse
		}
		run, id = append(run, a), a.Previous()
	}
	return run, nil
}
