package partstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// OldState names a recorded state that is kept after newer ones, so that a watcher can execute the blocks that follow it.
type OldState struct {
	Epoch uint64
	Next  uint64 // The next epoch opened in the block of this height.
	Root  trace.StateRoot
}

// An old state has a file of this name beside its parts. That is written after them, and deleted before them.
const oldStateName = "state-%d-%d-%s"

func (f files) pathOf(s OldState) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf(oldStateName, s.Epoch, s.Next, s.Root))
}

func (f files) writeName(s OldState) error {
	return storage.Write(f.fs, f.pathOf(s), []byte{fileVersion})
}

// oldStates lists them oldest first.
func (f files) oldStates() (states []OldState, _ error) {
	names, err := f.fs.List(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		var s OldState
		var root string
		if _, err := fmt.Sscanf(name, oldStateName, &s.Epoch, &s.Next, &root); err == nil && s.Root.UnmarshalText([]byte(root)) == nil {
			states = append(states, s)
		}
	}
	slices.SortFunc(states, byEpoch)
	return states, err
}

func byEpoch(a, b OldState) int { return cmp.Compare(a.Epoch, b.Epoch) }

// Old is the old states. It holds them only on the disk, since no seat needs them, and no record counts on them.
// Any goroutine may call List and Get, and one at a time the other methods.
type Old struct {
	files files

	mu     sync.Mutex // It guards the rest, and is never held while waiting for the disk.
	states []OldState
	parts  map[OldState]map[parts.ID]bool // A state is here once Add has seen that it is whole.
}

// OpenOld lists the states in a directory, which need not exist. It serves each once that has been given to Add.
func OpenOld(disk vfs.FS, dir string) (*Old, error) {
	f := files{storage.Forgiving{FS: disk}, dir}
	states, err := f.oldStates()
	return &Old{files: f, states: states, parts: map[OldState]map[parts.ID]bool{}}, err
}

// List returns the states, oldest first. The list is shared, and must not be changed.
func (o *Old) List() []OldState {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.states
}

// Serves reports whether Get gives a state's parts.
func (o *Old) Serves(s OldState) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.parts[s] != nil
}

// Get reads a part, packed. It goes to the disk only for a part of a state that it serves. If the file
// is damaged, it stops serving those states until they are added again.
func (o *Old) Get(id parts.ID) (packed []byte, ok bool) {
	o.mu.Lock()
	for _, ids := range o.parts {
		ok = ok || ids[id]
	}
	o.mu.Unlock()
	if !ok {
		return nil, false
	}
	packed, err := o.files.read(id)
	if storage.IsDamage(err) {
		o.mu.Lock()
		defer o.mu.Unlock()
		maps.DeleteFunc(o.parts, func(_ OldState, ids map[parts.ID]bool) bool { return ids[id] })
	}
	return packed, err == nil
}

// Add sees to it that the disk holds all of a state. It reads each part, and takes one that is missing or damaged from fetch, packed.
func (o *Old) Add(ctx context.Context, s OldState, fetch func(context.Context, parts.ID) ([]byte, error)) error {
	if err := storage.MakeDir(o.files.fs, o.files.dir); err != nil {
		return err
	}
	held := map[parts.ID]bool{}
	err := eachPart(ctx, s.Root, func(id parts.ID) ([]byte, error) {
		held[id] = true
		packed, err := o.files.read(id)
		if !storage.IsDamage(err) {
			return packed, err
		}
		if packed, err = fetch(ctx, id); err == nil {
			_, err = partclient.Unpack(id, packed)
		}
		if err != nil {
			return nil, fmt.Errorf("fetching %s: %w", id, err)
		}
		return packed, o.files.write(id, packed)
	})
	isNew := !slices.Contains(o.List(), s)
	if err == nil && isNew {
		err = o.files.writeName(s)
	}
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.parts[s] = held; isNew {
		o.states = slices.SortedFunc(slices.Values(append(slices.Clip(o.states), s)), byEpoch)
	}
	return nil
}

// Remove deletes some states, and every part that no other has, such as those that a failed Add has left.
func (o *Old) Remove(unwanted func(OldState) bool) (err error) {
	var kept []OldState
	needed := map[parts.ID]bool{}
	for _, s := range o.List() {
		if unwanted(s) {
			err = errors.Join(err, o.files.fs.Remove(o.files.pathOf(s)))
			continue
		}
		kept = append(kept, s)
		if unread := o.files.markParts(s.Root, needed); !storage.IsDamage(unread) { // Add fetches a damaged one anew.
			err = errors.Join(err, unread)
		}
	}
	o.mu.Lock()
	o.states = kept
	maps.DeleteFunc(o.parts, func(s OldState, _ map[parts.ID]bool) bool { return !slices.Contains(kept, s) })
	o.mu.Unlock()
	if err != nil {
		return err
	}
	return o.files.removeAllBut(needed)
}

// markParts adds a state's parts to a set. It reads only the index.
func (f files) markParts(root trace.StateRoot, set map[parts.ID]bool) error {
	return eachPart(context.Background(), root, func(id parts.ID) ([]byte, error) {
		if set[id] = true; id.Kind != parts.OfIndex {
			return nil, nil
		}
		return f.read(id)
	})
}

// eachPart calls get for a state's index, and then for each part which that lists.
func eachPart(ctx context.Context, root trace.StateRoot, get func(parts.ID) (packed []byte, _ error)) error {
	packed, err := get(parts.IndexOf(root))
	if err != nil {
		return err
	}
	index, err := parts.DecodeIndex(root, packed)
	if err != nil {
		return fmt.Errorf("reading the index of state %s: %w", root, err)
	}
	for _, id := range index.IDs() {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if _, err := get(id); err != nil {
			return err
		}
	}
	return nil
}
