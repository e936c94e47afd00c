// Package partstore is where a replica keeps Kestrel's newest confirmed states
// and inboxes. It hashes and never executes.
//
// The ledger and the leader's head say which states are wanted, by their roots. A root
// vouches for an index and an index for its parts (see package parts), so the store takes a
// part from anyone, at any time, if it lacks it and the hash is right. A new
// state and a wiped disk are then the same case: some parts are lacking, and a
// validator or a peer supplies them. No upload reserves anything, so a false or
// stalled one is in nobody's way.
//
// Every part is held in memory, and is served from there. So nothing that a disk
// does can keep a part from a seat. The disk holds a copy for the next start, and
// only that copy counts towards recording a state.
package partstore

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// ErrNotLacking reports a part that the store holds already, or that belongs to no state that is wanted.
var ErrNotLacking = errors.New("the replica does not lack this part")

// State names a state that is wanted.
type State struct {
	Epoch    uint64
	Root     trace.StateRoot
	Recorded bool
}

// Store is safe for concurrent use, and runs no goroutine of its own. Only the methods in disk.go wait for the disk.
//
// It holds the parts of the kept and the named states, and those on the disk that have yet to be pruned.
// That is two states for a replica that is current, and two more for one whose ledger has stopped.
type Store struct {
	files   files
	log     *slog.Logger
	damaged atomic.Uint64
	writing chan struct{} // Save and Prune each hold its one place, which is taken from New until Load has succeeded.
	toSave  chan struct{}

	// mu guards the rest, and is never held while waiting for the disk.
	mu          sync.Mutex
	kept, named []State
	held        map[parts.ID][]byte            // These are packed.
	saved       map[parts.ID]bool              // These are held, have been synced and read back, and have failed no read since.
	lists       map[trace.StateRoot][]parts.ID // by root, what each index that is held lists
}

// Keep replaces the list of the states that the replica's own ledger wants on the disk, which is oldest first.
func (s *Store) Keep(states []State) { s.want(&s.kept, states) }

// Name replaces the list of the states that the leader's head names. Unless they are kept too, they never reach the disk.
func (s *Store) Name(states []State) { s.want(&s.named, states) }

func (s *Store) want(list *[]State, states []State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(*list, states) {
		*list = states
		s.release()
		wait.Wake(s.toSave)
	}
}

// partsOf lists the parts of some states, each once and in the order of their states and indexes.
// Of a state whose index has not come it names only that.
func (s *Store) partsOf(states ...State) (ids []parts.ID) {
	listed := map[parts.ID]bool{}
	for _, state := range states {
		for _, id := range append([]parts.ID{parts.IndexOf(state.Root)}, s.lists[state.Root]...) {
			if !listed[id] {
				ids, listed[id] = append(ids, id), true
			}
		}
	}
	return ids
}

// needs returns the parts of some states as a set. It reports false until the index of
// every recorded one has come, since until then any part might turn out to be in one.
func (s *Store) needs(states []State) (needed map[parts.ID]bool, known bool) {
	if slices.ContainsFunc(states, func(state State) bool { return state.Recorded && s.held[parts.IndexOf(state.Root)] == nil }) {
		return nil, false
	}
	needed = map[parts.ID]bool{}
	for _, id := range s.partsOf(states...) {
		needed[id] = true
	}
	return needed, true
}

// release drops what is neither wanted nor on the disk. It goes only by the named states to tell whether it is too
// soon, since a ledger that has stopped may keep a state whose index nobody has any more.
func (s *Store) release() {
	needed, known := s.needs(s.named)
	if !known {
		return
	}
	for _, id := range s.partsOf(s.kept...) {
		needed[id] = true
	}
	maps.DeleteFunc(s.held, func(id parts.ID, _ []byte) bool { return !needed[id] && !s.saved[id] })
	maps.DeleteFunc(s.lists, func(root trace.StateRoot, _ []parts.ID) bool { return s.held[parts.IndexOf(root)] == nil })
}

// Lacking lists the parts that are wanted and not held. Those of the named states come first, since seats need those.
func (s *Store) Lacking() []parts.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(s.partsOf(slices.Concat(s.named, s.kept)...), func(id parts.ID) bool { return s.held[id] != nil })
}

func (s *Store) lacks(id parts.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[id] == nil && slices.ContainsFunc(slices.Concat(s.named, s.kept), func(state State) bool {
		return id == parts.IndexOf(state.Root) || slices.Contains(s.lists[state.Root], id)
	})
}

// Get returns a part, packed. The bytes are shared, and must not be changed.
func (s *Store) Get(id parts.ID) (packed []byte, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	packed, ok = s.held[id]
	return packed, ok
}

// Put takes a part that is lacking into memory.
func (s *Store) Put(id parts.ID, data []byte) error {
	if !s.lacks(id) {
		return ErrNotLacking
	}
	if err := id.Check(data, batchhash.Root); err != nil {
		return fmt.Errorf("checking %s: %w", id, err)
	}
	packed := slices.Clone(partclient.Pack(id, data)) // The packer leaves room for a part that does not compress.
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.hold(id, packed)
	if id.Kind == parts.OfIndex {
		s.release()
	}
	wait.Wake(s.toSave)
	return err
}

// hold adds a part, unless it has come meanwhile. The caller holds the lock.
func (s *Store) hold(id parts.ID, packed []byte) error {
	if s.held[id] != nil {
		return ErrNotLacking
	}
	if id.Kind == parts.OfIndex {
		index, err := parts.DecodeIndex(trace.StateRoot(id.Hash), packed)
		if err != nil {
			return err
		}
		s.lists[trace.StateRoot(id.Hash)] = index.IDs()
	}
	s.held[id] = packed
	return nil
}
