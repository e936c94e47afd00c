package validator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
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
}

func newState(s *machine.State) *state {
	held := &state{s, s.Index(), map[parts.ID]uint32{}}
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

// records yields what the state's file holds: each part after its id, and the index first.
func (s *state) records(yield func([]byte) bool) {
	for _, id := range append([]parts.ID{parts.IndexOf(s.Root())}, s.index.IDs()...) {
		var w wire.Writer
		id.Write(&w)
		if !yield(append(w, s.part(id)...)) {
			return
		}
	}
}

// findState returns the recorded state after an epoch. It fails only when ctx ends. The
// root decides, so it takes each part from wherever that is quickest: from the disk, from
// an older state that shares it, or from the replicas.
func (v *Validator) findState(ctx context.Context, epoch uint64, root chain.StateRoot, older map[uint64]*state) (*state, error) {
	began := time.Now()
	saved := v.readParts(ctx, epoch)
	if len(saved) == 0 && len(older) == 0 && epoch > 0 {
		saved = v.readParts(ctx, epoch-1)
	}

	type result struct {
		state *machine.State
		from  string
		err   error
	}
	results := make(chan result, 2)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		s, from, err := v.assemble(ctx, root, saved, older)
		results <- result{s, from, err}
	}()
	// The replicas cannot make the first state, and have it only once some validator has supplied it.
	if epoch == 0 && saved[parts.IndexOf(root)] == nil {
		go func() {
			s, err := v.firstState(root)
			if err != nil {
				v.log.Warn("cannot use the genesis, so it waits for the replicas to supply the first state", "error", err)
				return
			}
			results <- result{s, "genesis", nil}
		}()
	}

	r := <-results
	if r.err != nil {
		return nil, r.err
	}
	found := newState(r.state)
	if r.from != fromDisk {
		v.file(epoch, stateFile).Save(found.records)
	}
	v.log.Info("has the recorded state", "epoch", epoch, "from", r.from, "took", since(began))
	return found, nil
}

const fromDisk = "disk"

// readParts returns the parts that the disk holds of the state after an epoch, all checked.
func (v *Validator) readParts(ctx context.Context, epoch uint64) map[parts.ID][]byte {
	saved := map[parts.ID][]byte{}
	for record := range v.file(epoch, stateFile).Records(ctx) {
		if len(record) < parts.IDSize {
			break
		}
		id, data := parts.ReadID(wire.NewReader(record[:parts.IDSize])), record[parts.IDSize:]
		if id.Check(data, batchhash.Root) != nil {
			break
		}
		saved[id] = append([]byte(nil), data...)
	}
	return saved
}

// assemble downloads the parts that are neither saved nor in an older state.
func (v *Validator) assemble(ctx context.Context, root chain.StateRoot, saved map[parts.ID][]byte, older map[uint64]*state) (_ *machine.State, from string, _ error) {
	from, got := fromDisk, map[parts.ID][]byte{}
	index, err := v.downloads.State(ctx, root, func(id parts.ID) []byte {
		if data := saved[id]; data != nil {
			return data
		}
		from = "replicas"
		return partOf(older, id)
	}, got)
	if err != nil {
		return nil, "", err
	}
	s, err := machine.Assemble(index, func(id parts.ID) []byte { return got[id] })
	return s, from, err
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

// firstState makes the state before the first epoch from the genesis. It may never return.
func (v *Validator) firstState(root chain.StateRoot) (*machine.State, error) {
	g, err := v.options.Disk.Genesis()
	if err != nil {
		return nil, err
	}
	s, _, err := machine.Genesis(g.Guest, g.Balances())
	if err != nil {
		return nil, fmt.Errorf("loading the guest: %w", err)
	}
	if s.Root() != root {
		return nil, errors.New("its guest and accounts do not give this chain's first state")
	}
	return s, nil
}
