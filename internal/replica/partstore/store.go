// Package partstore is where a replica keeps Kestrel's newest confirmed states
// and inboxes. It hashes and never executes.
//
// The ledger says which states to keep, by their roots. A root vouches for an
// index and an index for its parts (see package parts), so the store takes a
// part from anyone, at any time, if it lacks it and the hash is right. A new
// state, a wiped disk and a flipped bit are then all the same case: some parts
// are lacking, and a validator or a peer supplies them.
//
// No upload reserves anything. A part is written only once all of it has
// arrived and been checked, so a false or stalled upload is in nobody's way.
package partstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// ErrNotLacking reports a part that the store holds already, or that belongs to
// no state that it keeps.
var ErrNotLacking = errors.New("the replica does not lack this part")

// State names a state that the ledger wants kept.
type State struct {
	Epoch    uint64
	Root     trace.StateRoot
	Recorded bool
}

// Holding is a kept state, and what the store lacks of it.
type Holding struct {
	State
	Lacking []parts.ID // only the index, until that has come
}

// Store is safe for concurrent use, and runs no goroutine of its own.
type Store struct {
	files   files
	log     *slog.Logger
	damaged atomic.Uint64
	writes  singleflight.Group // by the file's name

	// pruning is shared by those who write a file, and held alone to delete some.
	pruning sync.RWMutex

	// mu guards the rest, and is never held while waiting for the disk.
	mu    sync.Mutex
	kept  []State
	held  map[parts.ID]bool              // synced, and not found damaged since
	lists map[trace.StateRoot][]parts.ID // by root, what each index that was seen lists
	// These were held, but their last read failed for a reason other than damage. They count as lacking until one succeeds.
	unreadable map[parts.ID]bool
	// These were lacking and had the right hash, but the disk refused them, and has not taken them since.
	refused map[parts.ID]bool
	// These have failed a read. A new copy of one counts only once it has been read back.
	doubted map[parts.ID]bool
}

// Open checks every file in a directory, which it makes if need be. The store
// takes and deletes nothing until Keep has told it what the ledger wants.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*Store, error) {
	s := &Store{files: files{storage.Forgiving{FS: fs}, dir}, log: log, held: map[parts.ID]bool{}, lists: map[trace.StateRoot][]parts.ID{}}
	s.unreadable, s.refused, s.doubted = map[parts.ID]bool{}, map[parts.ID]bool{}, map[parts.ID]bool{}
	if err := storage.MakeDir(fs, dir); err != nil {
		return nil, fmt.Errorf("making the directory for states: %w", err)
	}
	ids, err := s.files.list()
	if err != nil {
		return nil, fmt.Errorf("listing the stored states: %w", err)
	}
	for _, id := range ids {
		packed, err := s.files.read(id)
		if err == nil {
			err = s.add(id, packed)
		}
		if errors.Is(err, wire.ErrVersion) {
			return nil, fmt.Errorf("reading the stored states: %w", err)
		} else if err != nil {
			s.report(id, err)
		}
	}
	return s, nil
}

// Keep replaces the list of the states to keep, which is oldest first.
func (s *Store) Keep(states []State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = states
}

// partsOf names only the index, until that has come.
func (s *Store) partsOf(state State) []parts.ID {
	return append([]parts.ID{parts.IndexOf(state.Root)}, s.lists[state.Root]...)
}

// Holdings describes the kept states, oldest first.
func (s *Store) Holdings() []Holding {
	s.mu.Lock()
	defer s.mu.Unlock()
	holdings := make([]Holding, len(s.kept))
	for i, state := range s.kept {
		holdings[i] = Holding{state, slices.DeleteFunc(s.partsOf(state), func(id parts.ID) bool { return s.held[id] })}
	}
	return holdings
}

// Lacking lists the parts that the store lacks, each once and in the order of their
// states and indexes: of the recorded states, or of all that it keeps.
func (s *Store) Lacking(recordedOnly bool) (ids []parts.ID) {
	listed := map[parts.ID]bool{}
	for _, h := range s.Holdings() {
		for _, id := range h.Lacking {
			if !listed[id] && (h.Recorded || !recordedOnly) {
				ids, listed[id] = append(ids, id), true
			}
		}
	}
	return ids
}

// Whole reports whether the store holds all of every recorded state that it keeps.
func (s *Store) Whole() bool { return len(s.Lacking(true)) == 0 }

// Stuck reports whether the store lacks a part that the disk has refused. A false or needless part never reaches the disk.
func (s *Store) Stuck() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.refused) > 0 && slices.ContainsFunc(s.kept, func(state State) bool {
		return slices.ContainsFunc(s.partsOf(state), func(id parts.ID) bool { return s.refused[id] && !s.held[id] })
	})
}

// Damaged counts the times that a file was found damaged or gone.
func (s *Store) Damaged() uint64 { return s.damaged.Load() }

func (s *Store) hasFile(id parts.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[id] || s.unreadable[id]
}

func (s *Store) lacks(id parts.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.held[id] && slices.ContainsFunc(s.kept, func(state State) bool { return slices.Contains(s.partsOf(state), id) })
}

// Get reads a part, packed, and checks it against the digest that it was stored
// with. One that fails is lacking from then on, or until it can be read if it is not damaged.
func (s *Store) Get(id parts.ID) (packed []byte, ok bool) {
	if !s.hasFile(id) {
		return nil, false
	}
	packed, err := s.files.read(id)
	if err != nil {
		s.forget(id, err)
		return nil, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unreadable[id] {
		delete(s.unreadable, id)
		delete(s.refused, id)
		s.held[id] = true
	}
	return packed, true
}

// forget stops holding a part that could not be read, unless it was pruned meanwhile.
func (s *Store) forget(id parts.ID, why error) {
	damaged := storage.IsDamage(why)
	s.mu.Lock()
	held, unreadable := s.held[id], s.unreadable[id]
	delete(s.held, id)
	if held {
		s.doubted[id] = true
	}
	if damaged {
		delete(s.unreadable, id)
	} else if held {
		s.unreadable[id] = true
	}
	s.mu.Unlock()
	switch {
	case damaged && (held || unreadable):
		s.report(id, why)
	case held:
		s.log.Warn("cannot read a part of a state just now", "error", why)
	}
}

func (s *Store) report(id parts.ID, damage error) {
	s.damaged.Add(1)
	s.log.Warn("found damage", "in", s.files.path(id), "error", damage)
}

// Put stores a part that is lacking, and returns once it would survive a power cut.
func (s *Store) Put(id parts.ID, data []byte) error {
	if !s.lacks(id) {
		return ErrNotLacking
	}
	if err := id.Check(data, batchhash.Root); err != nil {
		return fmt.Errorf("checking %s: %w", id, err)
	}
	_, err, _ := s.writes.Do(fileName(id), func() (any, error) { return nil, s.write(id, data) })
	return err
}

func (s *Store) write(id parts.ID, data []byte) error {
	s.pruning.RLock()
	defer s.pruning.RUnlock()
	if !s.lacks(id) {
		return ErrNotLacking
	}
	packed := partclient.Pack(id, data)
	if err := s.writeFile(id, packed); err != nil {
		s.mu.Lock()
		s.refused[id] = true
		s.mu.Unlock()
		return fmt.Errorf("storing %s: %w", id, err)
	}
	return s.add(id, packed)
}

// writeFile reads a doubted part back, or a disk that takes every write and fails every read would seem mended each time.
func (s *Store) writeFile(id parts.ID, packed []byte) error {
	s.mu.Lock()
	doubted := s.doubted[id]
	s.mu.Unlock()
	err := s.files.write(id, packed)
	if err == nil && doubted {
		_, err = s.files.read(id)
	}
	return err
}

// add counts a part that is on the disk as held.
func (s *Store) add(id parts.ID, packed []byte) error {
	var list []parts.ID
	if id.Kind == parts.OfIndex {
		index, err := parts.DecodeIndex(trace.StateRoot(id.Hash), packed)
		if err != nil {
			return err
		}
		list = index.IDs()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[id] = true
	delete(s.unreadable, id)
	delete(s.refused, id)
	if id.Kind == parts.OfIndex {
		s.lists[trace.StateRoot(id.Hash)] = list
	}
	return nil
}

// Prune deletes the parts of states that are no longer kept, and reports whether
// it could. The last list given to Keep must be current: a replica that is
// behind may have promised to hold a state that it has since forgotten about.
func (s *Store) Prune() (done bool, err error) {
	s.pruning.Lock()
	defer s.pruning.Unlock()
	needed, ok := s.release()
	if !ok {
		return false, nil
	}
	err = s.files.removeAllBut(needed)
	return err == nil, err
}

// release stops holding what is not needed. It waits for the index of every
// recorded state, since until then any part might turn out to be in one.
func (s *Store) release() (needed map[parts.ID]bool, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	needed = map[parts.ID]bool{}
	for _, state := range s.kept {
		if _, known := s.lists[state.Root]; state.Recorded && !known {
			return nil, false
		}
		for _, id := range s.partsOf(state) {
			needed[id] = true
		}
	}
	maps.DeleteFunc(s.held, func(id parts.ID, _ bool) bool { return !needed[id] })
	maps.DeleteFunc(s.unreadable, func(id parts.ID, _ bool) bool { return !needed[id] })
	maps.DeleteFunc(s.refused, func(id parts.ID, _ bool) bool { return !needed[id] })
	maps.DeleteFunc(s.doubted, func(id parts.ID, _ bool) bool { return !needed[id] })
	maps.DeleteFunc(s.lists, func(root trace.StateRoot, _ []parts.ID) bool { return !needed[parts.IndexOf(root)] })
	return needed, true
}

// Scrub reads every part. Otherwise damage would be found only when a validator needs it.
// It also checks each against its hash, which Get leaves to whoever receives it.
func (s *Store) Scrub(ctx context.Context) {
	s.mu.Lock()
	ids := slices.AppendSeq(slices.Collect(maps.Keys(s.held)), maps.Keys(s.unreadable))
	s.mu.Unlock()
	var pace wait.Pace
	for _, id := range ids {
		packed, ok := s.Get(id)
		if ctx.Err() != nil {
			return
		}
		data, err := partclient.Unpack(id, packed)
		if ok && err != nil {
			s.forget(id, err)
		}
		pace.Did(len(data))
	}
}
