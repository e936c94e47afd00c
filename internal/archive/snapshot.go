package archive

import (
	"crypto/sha256"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The snapshot is a file of its own, its digest and then its bytes, because
// Pebble would copy so large a value at every compaction.
const snapshotFile = "snapshot"

// ErrCorruptSnapshot reports a snapshot that is not as it was written.
var ErrCorruptSnapshot = errors.New("the snapshot does not match its digest")

// SaveSnapshot replaces the snapshot. It first syncs the blocks and the mark,
// so that no crash can leave a snapshot that is ahead of them.
func (a *Archive) SaveSnapshot(snapshot []byte) error {
	if err := a.Sync(); err != nil {
		return err
	}
	path := a.fs.PathJoin(a.dir, snapshotFile)
	f, err := a.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Syncing as it goes keeps the log's own syncs from queueing behind one long flush.
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	digest := sha256.Sum256(snapshot)
	_, err = f.Write(digest[:])
	for rest := snapshot; len(rest) > 0 && err == nil; {
		var n int
		n, err = f.Write(rest[:min(len(rest), 1<<20)])
		rest = rest[n:]
	}
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := a.fs.Rename(path+".new", path); err != nil {
		return err
	}
	dir, err := a.fs.OpenDir(a.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Snapshot reads the snapshot. If there is none, the error is fs.ErrNotExist.
func (a *Archive) Snapshot() ([]byte, error) {
	f, err := a.fs.Open(a.fs.PathJoin(a.dir, snapshotFile))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		return nil, err
	}
	if len(data) < sha256.Size || [sha256.Size]byte(data) != sha256.Sum256(data[sha256.Size:]) {
		return nil, ErrCorruptSnapshot
	}
	return data[sha256.Size:], nil
}
