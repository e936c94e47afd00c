// Package witness keeps a ledger's newest head on a disk that is never restored with the replicas' own.
//
// A witness is a register with compare-and-swap. It shows its head to anyone, with a token that changes at every start and
// every write. It takes a new head from a replica, if the order names that token. The leader alone knows the log, so the
// leader decides whether a head extends the witness's (package witnessing). docs/witnesses.md has the rules.
package witness

import (
	"errors"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Head names a committed block.
type Head struct {
	Height uint64
	Hash   chain.Hash
}

// nowhere is a head that no history holds.
var nowhere = Head{Height: math.MaxUint64}

// Reseeded reports whether the head is the authority's, and no block.
func (h Head) Reseeded() bool { return h == nowhere }

func (h Head) write(w *wire.Writer) { w.U64(h.Height); w.B32(h.Hash) }

func readHead(r *wire.Reader) Head { return Head{r.U64(), r.B32()} }

// Held is a block that a witness has flushed, and how the ledger stood after it.
type Held struct {
	Head
	Incarnation chain.Incarnation
	Stage       chain.WitnessStage
}

// Empty reports whether the witness is new, or has lost its file.
func (h Held) Empty() bool { return h.Height == 0 }

func (h Held) write(w *wire.Writer) {
	h.Head.write(w)
	w.B32(h.Incarnation)
	h.Stage.Write(w)
}

func readHeld(r *wire.Reader) Held { return Held{readHead(r), r.B32(), chain.ReadWitnessStage(r)} }

// record is all that a witness has on its disk.
type record struct {
	Held
	roster place.Roster // It takes no order from a key that it knows to be replaced.
	lost   []Head       // the newest of the heads that it gave up because the ledger lacked them
}

const (
	recordVersion = 1
	mostLost      = 64
)

// These say why an order was not obeyed.
var (
	errOutdated     = errors.New("the witness has restarted or taken another head since that order was made")
	errEarlierStage = errors.New("the witness has seen a later list")
	errReplacedKey  = errors.New("the authority has replaced the key that signed that order")
	errNoHead       = errors.New("the order names no block")
)

// after is a witness's whole rule. It returns the record that a genuine order leaves.
func (r record) after(o Order, token chain.Hash, authority chain.Key) (record, error) {
	roster, _ := r.roster.With(authority, append(slices.Clip(o.Roster), o.signer)...)
	switch {
	case roster.Refuses(o.signer):
		return r, errReplacedKey
	case o.Replaces != token:
		return r, errOutdated
	case o.Stage.Rank() < r.Stage.Rank():
		return r, errEarlierStage
	case o.Empty():
		return r, errNoHead
	}
	next := record{o.Held, roster, r.lost}
	if o.Conflict {
		next.lost = append(slices.Clone(r.lost[max(len(r.lost)+1-mostLost, 0):]), r.Head)
	}
	return next, nil
}

func (r record) encode(id chain.ID, witness chain.Key) []byte {
	w := wire.Writer{recordVersion}
	w.B32(id)
	w.B32(witness)
	r.write(&w)
	r.roster.Write(&w)
	wire.WriteList(&w, r.lost, Head.write)
	return w
}

var errAnothersFile = errors.New("it belongs to another witness or another chain")

func decodeRecord(data []byte, id chain.ID, witness chain.Key) (record, error) {
	if err := wire.CheckFirstByte("the witness's file", data, recordVersion); err != nil {
		return record{}, err
	}
	in := wire.NewReader(data)
	in.U8()
	if in.B32() != id || in.B32() != witness {
		return record{}, errAnothersFile
	}
	r := record{readHeld(in), place.ReadRoster(in), wire.ReadList(in, 8+32, readHead)}
	return r, in.Done()
}
