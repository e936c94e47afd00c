package storage

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncTree makes a file, or a directory and all that it holds, survive a power cut, whoever wrote it.
// It goes on past what it cannot sync, and returns those errors. A path that does not exist is none.
// It leaves out the paths that are excepted.
func SyncTree(disk vfs.FS, path string, except ...string) error {
	if _, err := disk.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(syncBelow(disk, path, except), SyncDir(disk, disk.PathDir(path)))
}

func syncBelow(disk vfs.FS, path string, except []string) error {
	if slices.Contains(except, path) {
		return nil
	}
	info, err := disk.Stat(path)
	switch {
	case err != nil:
		return err
	case info.IsDir():
		names, err := disk.List(path)
		for _, name := range names {
			err = errors.Join(err, syncBelow(disk, disk.PathJoin(path, name), except))
		}
		return errors.Join(err, SyncDir(disk, path))
	case info.Mode().IsRegular():
		return SyncFile(disk, path)
	}
	return nil
}

// SyncFile makes a file's contents survive a power cut, whoever wrote them.
func SyncFile(disk vfs.FS, path string) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
