package datadir

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// The operator says at one start that the disk has been restored, and that start may end before the gate opens.
// So an empty file holds that word until then. After that the log's term holds it, if it has begun an era.
const restoredMark = "restored"

// RecallRestored stores the operator's word if it is given, and reports whether it stands from this start or an earlier one.
func RecallRestored(disk vfs.FS, dataDir string, said bool) (bool, error) {
	path := filepath.Join(dataDir, restoredMark)
	if said {
		// A replica that already runs here would never delete the file.
		lock, err := archive.FilesIn(disk, filepath.Join(dataDir, Archive), chain.ID{}).Lock()
		if err != nil {
			return false, fmt.Errorf("locking %s: %w", dataDir, err)
		}
		return true, errors.Join(storage.Write(disk, path), lock.Close())
	}
	return isMarked(disk, dataDir, restoredMark)
}
