package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// Fencer is a [StateMachine] whose data the first releases, up to 1bacc1fe, may be unable to read. They would take it for
// damage, and run on. They stop at an unknown version under the log's key "brand", which no later release reads.
// So the member writes one there, and going back to any later release still works. See journal/going-back.md.
type Fencer interface {
	// NeedsFence reports whether the machine has stored such data. It must not block.
	NeedsFence() bool
}

var fenceKey, fenceValue = []byte("brand"), []byte{2}

// fence belongs to the goroutine that writes the log.
type fence struct {
	written *pebble.DB // A log that is written again after damage needs it again.
}

func (f *fence) raiseIfNeeded(s *store, machine StateMachine) (err error) {
	if fencer, ok := machine.(Fencer); !ok || f.written == s.db || !fencer.NeedsFence() {
		return nil
	}
	defer storage.Catch(&err)
	f.written = s.db
	return s.db.Set(fenceKey, fenceValue, pebble.Sync)
}

// WriteFence makes an empty log with the fence in a new directory, for a backup. Nobody has vouched for it, so it counts as lost.
func WriteFence(disk vfs.FS, dir string) (err error) {
	defer storage.Catch(&err)
	db, err := storage.OpenPebble(dir, fenceOptions(disk))
	if err != nil {
		return fmt.Errorf("making %s: %w", dir, err)
	}
	// The first releases look for the fence only in a log that has a summary.
	empty, err := binary.Append(nil, binary.BigEndian, summaryOf(&memLog{}, 0))
	return errors.Join(err, db.Set(rosterKey, encodeRoster(nil), pebble.NoSync), db.Set(summaryKey, empty, pebble.NoSync),
		db.Set(fenceKey, fenceValue, pebble.Sync), db.Close())
}

// InspectLog reports whether the log in a directory has a readable fence, and whether it shows that a replica has run on it.
func InspectLog(disk vfs.FS, dir string) (fenced, used bool) {
	if _, err := disk.Stat(disk.PathJoin(dir, serialFile)); !errors.Is(err, fs.ErrNotExist) {
		return false, true // Its replica may be running, so it is not opened.
	}
	var damage error
	defer storage.Catch(&damage)
	db, damage := storage.OpenPebble(dir, storage.ReadOnly(fenceOptions(disk)))
	if damage != nil {
		return false, false
	}
	defer db.Close()
	_, noFence := storage.Get(db, fenceKey)
	written, _, damage := load(db)
	return noFence == nil && damage == nil, written.Serial > 0
}

func fenceOptions(disk vfs.FS) *pebble.Options {
	options := storage.PebbleOptions(disk, slog.New(slog.DiscardHandler), func(error) {}) // A call that fails says so itself.
	options.MemTableSize = 64 << 10                                                       // Pebble sets aside as much on the disk.
	return options
}
