package validator

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// state is a state of Kestrel's that can be given out in parts. It never changes.
type state struct {
	*machine.State
	index  *parts.Index
	places map[parts.ID]uint32

	inputs      // The validator computed it from these. They are zero if it was only fetched.
	saved  bool // It has been given to the disk.
	basis
	money
	// uncompared says that the validator computed it, and has yet to see it confirmed. The bases of later states leave that out; see distrustAfter.
	uncompared bool
	claim      seatwire.Winner // This is the history that led to it. It is zero if none was made.
}

// money is the cents that Kestrel owes in a state.
type money struct {
	balances uint64
	dues     []uint64 // Each page of its epoch pays so much. A state that was fetched has none, since they are all paid.
}

func newState(s *machine.State) *state {
	held := &state{State: s, index: s.Index(), places: map[parts.ID]uint32{}}
	for _, e := range held.index.Entries {
		held.places[e.ID()] = e.Place
	}
	return held
}

// part returns nil unless the state has the part.
func (s *state) part(id parts.ID) []byte {
	if id == parts.IndexOf(s.Root()) {
		return s.index.Encode()
	}
	if place, ok := s.places[id]; ok {
		return s.Part(place)
	}
	return nil
}

// records yields what the state's file holds: each part after its id, with the index first, and then the basis.
func (s *state) records(yield func([]byte) bool) {
	for _, id := range append([]parts.ID{parts.IndexOf(s.Root())}, s.index.IDs()...) {
		var w wire.Writer
		id.Write(&w)
		if !yield(append(w, s.part(id)...)) {
			return
		}
	}
	var w wire.Writer
	w.U64(s.trusted)
	w.B32(s.lie)
	yield(w)
}

// findState returns the recorded state after an epoch. It fails only when ctx ends. The
// root decides, so it takes each part from wherever that is quickest: from the disk, from
// an older state that shares it, or from the replicas.
func (v *Validator) findState(ctx context.Context, epoch uint64, root chain.StateRoot, older map[uint64]*state) (*state, error) {
	began := time.Now()
	saved, known := v.readParts(ctx, epoch)
	if saved[parts.IndexOf(root)] == nil {
		known = basis{trusted: epoch}
	}
	if len(saved) == 0 && len(older) == 0 {
		if other, ok := v.newestSaved(ctx, epoch); ok {
			saved, _ = v.readParts(ctx, other)
		}
	}
	downloaded, got := false, map[parts.ID][]byte{}
	index, err := v.downloads.State(ctx, root, func(id parts.ID) []byte {
		if data := saved[id]; data != nil {
			return data
		}
		downloaded = true
		return partOf(older, id)
	}, got)
	if err != nil {
		return nil, err
	}
	assembled, err := machine.Assemble(index, func(id parts.ID) []byte { return got[id] })
	if err != nil {
		return nil, err
	}
	found := newState(assembled)
	found.basis, found.saved = known, true
	if downloaded {
		v.file(epoch, stateFile).Save(found.records)
	}
	v.log.Info("has the recorded state", "epoch", epoch, "downloaded", downloaded, "took", since(began))
	return found, nil
}

// readParts returns the parts that the disk holds of the state after an epoch, all checked.
// A file that is cut short has lost its basis, and so counts as taken on the ledger's word.
func (v *Validator) readParts(ctx context.Context, epoch uint64) (map[parts.ID][]byte, basis) {
	saved := map[parts.ID][]byte{}
	for record := range v.file(epoch, stateFile).Records(ctx) {
		if len(record) < parts.IDSize {
			r := wire.NewReader(record)
			read := basis{r.U64(), r.B32()}
			if r.Done() == nil && read.trusted <= epoch {
				return saved, read
			}
			break
		}
		id, data := parts.ReadID(wire.NewReader(record[:parts.IDSize])), record[parts.IDSize:]
		if id.Check(data, batchhash.Root) != nil {
			break
		}
		saved[id] = append([]byte(nil), data...)
	}
	return saved, basis{trusted: epoch}
}

// partOf returns nil unless one of the states has the part.
func partOf(states map[uint64]*state, id parts.ID) []byte {
	for _, s := range states {
		if data := s.part(id); data != nil {
			return data
		}
	}
	return nil
}
