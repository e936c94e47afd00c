package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// The two newest snapshots are kept, so that the loss of one does not mean a
// replay from the genesis. Each is a file of its own, because Pebble would copy
// so large a value at every compaction.
var snapshotFiles = [2]string{"snapshot-a", "snapshot-b"}

type snapshots struct {
	mu      sync.Mutex // held while a file is read or written
	heights [2]uint64  // of each file, or 0 if it is absent or damaged
}

// SaveSnapshot replaces the older snapshot, or a damaged one. It first syncs
// the blocks, since the log need not keep those that a snapshot has passed.
func (a *Archive) SaveSnapshot(s Positioned) error {
	if err := a.Sync(); err != nil {
		return fmt.Errorf("syncing the blocks before a snapshot: %w", err)
	}
	a.flushIndex()
	a.snapshots.mu.Lock()
	defer a.snapshots.mu.Unlock()
	heights := a.snapshots.heights[:]
	older := slices.Index(heights, slices.Min(heights))
	a.checkSnapshot(older) // Damage that is written over unseen would hide a failing disk.
	var logPosition wire.Writer
	s.write(&logPosition)
	if err := storage.WritePaced(a.fs, a.fs.PathJoin(a.dir, snapshotFiles[older]), logPosition, s.Encoded); err != nil {
		return fmt.Errorf("writing %s: %w", snapshotFiles[older], err)
	}
	heights[older] = s.Height
	return nil
}

// Restore offers the snapshots to load, the newer first, until it takes one. The
// archive then stands at that snapshot's log position, which is zero if it took none.
// A snapshot that load refuses counts as damaged, unless the error is wire.ErrVersion.
func (a *Archive) Restore(load func(Positioned) error) (LogPosition, error) {
	a.snapshots.mu.Lock()
	defer a.snapshots.mu.Unlock()
	var found [2]Positioned
	for i, name := range snapshotFiles {
		data, err := storage.Read(a.fs, a.fs.PathJoin(a.dir, name))
		if err == nil {
			found[i], err = DecodePositioned(data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			a.Found(name, err)
		}
		a.snapshots.heights[i] = found[i].Height
	}
	order := []int{0, 1}
	slices.SortFunc(order, func(i, j int) int { return cmp.Compare(found[j].Height, found[i].Height) })
	for _, i := range order {
		if found[i].Height == 0 {
			break
		}
		err := load(found[i])
		if err == nil {
			a.Reach(found[i].Height)
			return found[i].LogPosition, nil
		}
		if errors.Is(err, wire.ErrVersion) {
			return LogPosition{}, fmt.Errorf("reading %s: %w", a.fs.PathJoin(a.dir, snapshotFiles[i]), err)
		}
		a.Found(snapshotFiles[i], err)
		a.snapshots.heights[i] = 0
	}
	return LogPosition{}, nil
}

// oldestSnapshot is the height of the oldest good snapshot, or 0 if there is none.
func (a *Archive) oldestSnapshot() uint64 {
	a.snapshots.mu.Lock()
	defer a.snapshots.mu.Unlock()
	heights := a.snapshots.heights[:]
	return cmp.Or(slices.Min(heights), slices.Max(heights))
}

// checkSnapshots returns the height of the older snapshot, which is 0 unless both are good.
func (a *Archive) checkSnapshots() uint64 {
	a.snapshots.mu.Lock()
	defer a.snapshots.mu.Unlock()
	for i := range snapshotFiles {
		a.checkSnapshot(i)
	}
	return slices.Min(a.snapshots.heights[:])
}

// checkSnapshot counts and deletes a snapshot that was good, and is now damaged. The caller holds the snapshots' lock.
// The next one is saved only after another block, and until then each restart would count the same damage again.
func (a *Archive) checkSnapshot(i int) {
	if a.snapshots.heights[i] == 0 {
		return
	}
	path := a.fs.PathJoin(a.dir, snapshotFiles[i])
	damage := storage.CheckPaced(a.fs, path)
	if !storage.IsDamage(damage) {
		return
	}
	a.snapshots.heights[i] = 0
	if errors.Is(damage, storage.ErrDigest) && a.fs.Remove(path) == nil {
		_ = storage.SyncDir(a.fs, a.dir) // If the file comes back, it is only reported again.
	}
	a.Found(snapshotFiles[i], damage)
}
