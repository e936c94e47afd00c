package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// FlushOnce has each synced write wait for one flush of the disk, even if it begins a new write-ahead log.
// Left to itself, Pebble would flush a mark at the old log's end, then the directory, and then the write.
//
// The mark only hides what an earlier use left in the file. So no file is used again, and the mark is left out.
// The new log's name is flushed side by side with its first record, since neither matters without the other.
func FlushOnce(dir string, options *pebble.Options) {
	options.WALDir = dir + "/" // It is the same directory. The spelling tells the logs' handle on it from the manifest's.
	options.FS = walDisk{options.FS, dir}
}

type walDisk struct {
	vfs.FS
	dir string
}

func (d walDisk) OpenDir(path string) (vfs.File, error) {
	if path != d.dir+"/" {
		return d.FS.OpenDir(path)
	}
	f, err := d.FS.OpenDir(d.dir)
	if err != nil {
		return nil, err
	}
	return walDir{f}, nil
}

type walDir struct{ vfs.File }

func (walDir) Sync() error { return nil }

func (d walDisk) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(path, c)
	if err != nil || !strings.HasSuffix(path, ".log") {
		return f, err
	}
	return &walFile{File: f, disk: d}, nil
}

func (d walDisk) ReuseForWrite(old, path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Remove(old); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return d.Create(path, c)
}

// walFile is used by one goroutine at a time.
type walFile struct {
	vfs.File
	disk         walDisk
	dirty, named bool
}

// The mark is the header of an empty chunk without a checksum, and then a log's number. No record is so short.
var walEndStart = []byte{0, 0, 0, 0, 0, 0, 5}

func (f *walFile) Write(p []byte) (int, error) {
	if len(p) == len(walEndStart)+4 && bytes.HasPrefix(p, walEndStart) {
		return len(p), nil
	}
	f.dirty = true
	return f.File.Write(p)
}

func (f *walFile) Sync() error { return f.SyncData() }

func (f *walFile) SyncData() error {
	if !f.dirty {
		return nil
	}
	named := make(chan error, 1)
	if f.named {
		named <- nil
	} else {
		go func() { named <- SyncDir(f.disk.FS, f.disk.dir) }()
	}
	if err := errors.Join(f.File.SyncData(), <-named); err != nil {
		return err
	}
	f.dirty, f.named = false, true
	return nil
}
