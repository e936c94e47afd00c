package partstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// writers is how many parts are synced to the disk at once.
const writers = 4

// Open is New and then Load.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*Store, error) {
	s := New(fs, dir, log)
	return s, s.Load(context.Background())
}

// New returns a store that has not touched its directory. It takes and serves parts at once, but
// writes and deletes nothing until Load has succeeded, and it has been told which states are wanted.
func New(fs vfs.FS, dir string, log *slog.Logger) *Store {
	s := &Store{
		files: files{storage.Forgiving{FS: fs}, dir}, log: log, writing: make(chan struct{}, 1), toSave: make(chan struct{}, 1),
		held: map[parts.ID][]byte{}, saved: map[parts.ID]bool{}, lists: map[trace.StateRoot][]parts.ID{},
	}
	s.writing <- struct{}{}
	return s
}

// Load reads and checks every file in the directory, which it makes if need be. Call it once.
func (s *Store) Load(ctx context.Context) error {
	if err := storage.MakeDir(s.files.fs, s.files.dir); err != nil {
		return fmt.Errorf("making the directory for states: %w", err)
	}
	ids, err := s.files.list()
	if err != nil {
		return fmt.Errorf("listing the stored states: %w", err)
	}
	for _, id := range ids {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		stored, err := s.files.read(id)
		if err == nil {
			err = s.load(id, stored)
		}
		switch {
		case errors.Is(err, wire.ErrVersion):
			return fmt.Errorf("reading the stored states: %w", err)
		case err != nil:
			s.report(id, err)
		}
	}
	<-s.writing
	return nil
}

// load syncs the file too, since it may be a copy that is still only in memory. If that fails, Save writes it again.
func (s *Store) load(id parts.ID, stored []byte) error {
	packed, err := partclient.FromStored(id, stored)
	if err != nil {
		return err
	}
	synced := storage.SyncFile(s.files.fs, s.files.path(id)) == nil
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.hold(id, slices.Clone(packed)); err != nil && !errors.Is(err, ErrNotLacking) {
		return err
	}
	if synced {
		s.saved[id] = true
	}
	return nil
}

// Holding is a kept state, and what the disk lacks of it.
type Holding struct {
	State
	Unsaved []parts.ID // only the index, until that has come
}

// Holdings describes the kept states, oldest first.
func (s *Store) Holdings() []Holding {
	s.mu.Lock()
	defer s.mu.Unlock()
	holdings := make([]Holding, len(s.kept))
	for i, state := range s.kept {
		holdings[i] = Holding{state, s.unsaved(state)}
	}
	return holdings
}

func (s *Store) unsaved(states ...State) []parts.ID {
	return slices.DeleteFunc(s.partsOf(states...), func(id parts.ID) bool { return s.saved[id] })
}

// Unsaved lists the parts of the kept states that are recorded, and that the disk lacks.
func (s *Store) Unsaved() []parts.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unsaved(slices.DeleteFunc(slices.Clone(s.kept), func(state State) bool { return !state.Recorded })...)
}

// Whole reports whether the disk holds all of every recorded state that is kept.
func (s *Store) Whole() bool { return len(s.Unsaved()) == 0 }

// Damaged counts the times that a file was found damaged or gone.
func (s *Store) Damaged() uint64 { return s.damaged.Load() }

func (s *Store) report(id parts.ID, damage error) {
	s.damaged.Add(1)
	s.log.Warn("found damage", "in", s.files.path(id), "error", damage)
}

// ToSave holds a token whenever Save may have something new to do.
func (s *Store) ToSave() <-chan struct{} { return s.toSave }

// Save writes each part of a kept state that is only in memory. It returns once they would survive a power cut, or one has failed.
func (s *Store) Save(ctx context.Context) error {
	return wait.Holding(ctx, s.writing, func() error {
		s.mu.Lock()
		ids := s.unsaved(s.kept...)
		s.mu.Unlock()
		return s.saveAll(ctx, ids)
	})
}

func (s *Store) saveAll(ctx context.Context, ids []parts.ID) error {
	saving, ctx := errgroup.WithContext(ctx)
	saving.SetLimit(writers)
	for _, id := range ids {
		if packed, ok := s.Get(id); ok {
			saving.Go(func() error { return s.save(ctx, id, packed) })
		}
	}
	return saving.Wait()
}

// save reads the part back, or a disk that takes every write and fails every read would count as a copy.
func (s *Store) save(ctx context.Context, id parts.ID, packed []byte) error {
	err := ctx.Err()
	if err == nil {
		err = s.files.write(id, packed)
	}
	if err == nil {
		_, err = s.files.read(id)
	}
	if err != nil {
		return fmt.Errorf("storing %s: %w", id, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes.Equal(s.held[id], packed) { // It may have been dropped meanwhile.
		s.saved[id] = true
	}
	return nil
}

// Prune deletes the files of states that are no longer kept, and reports whether
// it could. The last list given to Keep must be current: a replica that is
// behind may have promised to hold a state that it has since forgotten about.
func (s *Store) Prune(ctx context.Context) (done bool, err error) {
	err = wait.Holding(ctx, s.writing, func() error {
		s.mu.Lock()
		needed, known := s.needs(s.kept)
		if known {
			maps.DeleteFunc(s.saved, func(id parts.ID, _ bool) bool { return !needed[id] })
			s.release()
		}
		s.mu.Unlock()
		if done = known; !known {
			return nil
		}
		return s.files.removeAllBut(needed)
	})
	return done && err == nil, err
}

// Scrub reads every file, since damage would otherwise be found only at the next start. One that fails is saved again from memory.
// It also checks each part in memory against its hash, which Get leaves to whoever receives it. One that fails is lacking again.
func (s *Store) Scrub(ctx context.Context) {
	s.mu.Lock()
	ids := slices.Collect(maps.Keys(s.saved))
	s.mu.Unlock()
	var pace wait.Pace
	for _, id := range ids {
		packed, _ := s.Get(id)
		data, inMemory := partclient.Unpack(id, packed)
		_, onDisk := s.files.read(id)
		if ctx.Err() != nil {
			return
		}
		if inMemory != nil || onDisk != nil {
			s.distrust(id, inMemory, onDisk)
		}
		pace.Did(len(data))
	}
}

// distrust stops counting on a file, and on the copy in memory if that is wrong too. It does nothing if the part was pruned meanwhile.
func (s *Store) distrust(id parts.ID, inMemory, onDisk error) {
	s.mu.Lock()
	saved := s.saved[id]
	delete(s.saved, id)
	if saved && inMemory != nil {
		delete(s.held, id)
	}
	s.mu.Unlock()
	switch {
	case !saved:
	case inMemory != nil || storage.IsDamage(onDisk):
		s.report(id, errors.Join(inMemory, onDisk))
	default:
		s.log.Warn("cannot read a part of a state just now", "error", onDisk)
	}
	wait.Wake(s.toSave)
}
