package parts

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// EpochHeader is a chain.EpochHeader as a part.
type EpochHeader chain.EpochHeader

// MostEpochHeaders is how many epoch headers one part can hold.
const MostEpochHeaders = 256

const epochHeaderSize = 32 + 8 + 4 + 32 + 32

// Encode is the part that holds a alone.
func (a EpochHeader) Encode() []byte { return EncodeEpochHeaders([]EpochHeader{a}) }

// EncodeEpochHeaders is the part for the first of up to MostEpochHeaders epoch headers, each of which is followed by that of the epoch before.
func EncodeEpochHeaders(run []EpochHeader) []byte {
	w := wire.Writer{version}
	for _, a := range run {
		chain.EpochHeader(a).Write(&w)
	}
	return w
}

// ID names the epoch header's part.
func (a EpochHeader) ID() ID {
	return ID{Kind: OfEpochHeader, Hash: chain.EpochHeader(a).Hash(), Epoch: a.Inbox.Epoch}
}

// Previous names the epoch header of the epoch before. There is none before the first.
func (a EpochHeader) Previous() ID {
	return ID{Kind: OfEpochHeader, Hash: a.Before, Epoch: a.Inbox.Epoch - 1}
}

// DecodeEpochHeaders is the inverse of EncodeEpochHeaders, for a part with the given name only.
func DecodeEpochHeaders(id ID, data []byte) (run []EpochHeader, _ error) {
	encoded, err := payload(data)
	if err != nil {
		return nil, err
	}
	if len(encoded) == 0 || len(encoded) > MostEpochHeaders*epochHeaderSize {
		return nil, ErrFalse
	}
	for one := range slices.Chunk(encoded, epochHeaderSize) {
		r := wire.NewReader(one)
		a := EpochHeader(chain.ReadEpochHeader(r))
		if r.Done() != nil || id.Epoch == 0 || a.ID() != id {
			return nil, ErrFalse
		}
		run, id = append(run, a), a.Previous()
	}
	return run, nil
}
