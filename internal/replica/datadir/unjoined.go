package datadir

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// Until its gate opens, a replica cannot know that its blocks are still the ledger's: its disk may be of a history that
// a restore has lost. A backup reads only files, so an empty one says that, from each start until the gate has opened.
const unjoinedMark = "unjoined"

// MarkUnjoined writes that file. The caller has locked the archive, so no other replica runs here.
func MarkUnjoined(disk vfs.FS, dataDir string) error {
	return storage.Write(disk, filepath.Join(dataDir, unjoinedMark))
}

// Unjoined reports whether a replica has yet to pass its gate since it last started.
func Unjoined(disk vfs.FS, dataDir string) (bool, error) {
	return isMarked(disk, dataDir, unjoinedMark)
}

func isMarked(disk vfs.FS, dataDir, name string) (bool, error) {
	_, err := disk.Stat(filepath.Join(dataDir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// UnmarkOnceOpen deletes the files that stand only until the gate has opened.
func UnmarkOnceOpen(ctx context.Context, member *consensus.Member, disk vfs.FS, dataDir string, log *slog.Logger) error {
	for view, changed := member.View(); !view.Open; view, changed = member.View() {
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
	for _, mark := range []struct{ name, advice string }{
		{restoredMark, "delete this file, or the next start counts as another restore"},
		{unjoinedMark, "delete this file, or this replica cannot be backed up"},
	} {
		path := filepath.Join(dataDir, mark.name)
		err := disk.Remove(path)
		if err == nil {
			err = storage.SyncDir(disk, dataDir)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			log.Warn(mark.advice, "file", path, "error", err)
		}
	}
	return nil
}
