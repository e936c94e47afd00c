package consensus

import (
	"errors"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// LogIsUsed reports whether a replica has run on the log in a directory. A backup that fb3032d8 made has a log on which none has.
func LogIsUsed(disk vfs.FS, dir string) bool {
	if _, err := disk.Stat(disk.PathJoin(dir, serialFile)); !errors.Is(err, fs.ErrNotExist) {
		return true // Its replica may be running, so it is not opened.
	}
	var damage error
	defer storage.Catch(&damage)
	options := storage.PebbleOptions(disk, slog.New(slog.DiscardHandler), func(error) {}) // A call that fails says so itself.
	db, damage := storage.OpenPebble(dir, storage.ReadOnly(options))
	if damage != nil {
		return false
	}
	defer db.Close()
	written, _, _ := load(db) // A log that is too damaged to show a use has none.
	return written.Serial > 0
}
