package applied

import (
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
)

// The boot gate tells histories apart by the names of their blocks. A name is a block's height, its time and its hash.
// The hash decides while the block is kept. After that, the height and the time are looked up in the record of runs.

func nameOf(h chain.Header) (name consensus.Name) {
	if h.Height == 0 {
		return name
	}
	hash := h.Hash()
	binary.BigEndian.PutUint64(name[:], h.Height)
	binary.BigEndian.PutUint64(name[8:], uint64(h.Time))
	copy(name[16:], hash[:])
	return name
}

// NameOf implements consensus.StateMachine.
func (a *Chain) NameOf(data []byte) consensus.Name {
	_, block := rates.Cut(data)
	return nameOf(chain.EncodedHeader(block))
}

// Newest implements consensus.StateMachine.
func (a *Chain) Newest() consensus.Name { return nameOf(a.newest) }

// Has implements consensus.StateMachine.
func (a *Chain) Has(at consensus.Position, name consensus.Name) consensus.Standing {
	height, unixMillis := binary.BigEndian.Uint64(name[:]), binary.BigEndian.Uint64(name[8:])
	if height >= a.newest.Height {
		return heldIf(name == a.Newest())
	}
	if stored, err := a.Archive.Read(height); err == nil {
		return heldIf(name == nameOf(chain.EncodedHeader(stored.Encoded)))
	}
	runs := a.Runs()
	standing := runs.Has(api.BlockName{Height: height, BlockTag: api.BlockTag{Time: unixMillis, Era: at.Era()}})
	if standing == api.Unknown || len(runs) == 0 || height > runs[len(runs)-1].Last {
		return consensus.Unknown
	}
	return heldIf(standing == api.Stands)
}

func heldIf(same bool) consensus.Standing {
	if same {
		return consensus.Held
	}
	return consensus.Lacked
}
