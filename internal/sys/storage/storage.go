// Package storage is what a replica's stores share in facing a disk that may
// flip, cut short or lose any file: how to tell damage from other failures,
// small files that carry their own digest, and a Pebble that reports damage
// instead of ending the process.
package storage

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// IsDamage reports whether a failure to read a store is the fault of the
// store's files. It is, unless the machine is short of something or is set up
// wrongly, when replacing the files would not help, or unless they are in a
// format that this release does not know, when it would destroy good data.
func IsDamage(err error) bool {
	var errno syscall.Errno
	if errors.As(err, &errno) {
		return !slices.Contains([]syscall.Errno{
			syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EACCES, syscall.EPERM,
			syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN,
		}, errno)
	}
	return err != nil && !errors.Is(err, errors.ErrUnsupported)
}

// ErrDigest reports a file that is not as it was written.
var ErrDigest = errors.New("it does not match its digest")

// digestFor starts a file's digest with its name. A good file in another's place
// then counts as damage, and is not taken for the work of a newer release.
func digestFor(disk vfs.FS, path string) hash.Hash {
	digest := sha256.New()
	digest.Write(append([]byte(disk.PathBase(path)), 0))
	return digest
}

// Write replaces a file with the parts and their digest. A crash leaves the old file or the new.
func Write(disk vfs.FS, path string, parts ...[]byte) error {
	return write(disk, path, func(int) {}, parts)
}

// WritePaced is Write for a large file that nobody is waiting for.
func WritePaced(disk vfs.FS, path string, parts ...[]byte) error {
	return write(disk, path, new(wait.Pace).Did, parts)
}

func write(disk vfs.FS, path string, did func(bytes int), parts [][]byte) error {
	f, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Syncing as it goes keeps the log's own syncs from queueing behind one long flush.
	const step = 1 << 20
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: step})
	digest := digestFor(disk, path)
	// A file's Write may change its argument. One copy serves every chunk, since a new one for each would soon start a collection.
	var copied []byte
	for _, part := range parts {
		for chunk := range slices.Chunk(part, step) {
			digest.Write(chunk)
			if err == nil {
				copied = append(copied[:0], chunk...)
				_, err = f.Write(copied)
				did(len(chunk))
			}
		}
	}
	if err == nil {
		_, err = f.Write(digest.Sum(nil))
	}
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := disk.Rename(path+".new", path); err != nil {
		return err
	}
	return SyncDir(disk, disk.PathDir(path))
}

// Read returns what Write was given. If there is no file, the error is fs.ErrNotExist.
func Read(disk vfs.FS, path string) ([]byte, error) {
	var data bytes.Buffer
	err := copyChecked(disk, path, func(size int) io.Writer { data.Grow(size); return &data })
	return data.Bytes(), err
}

// Check is Read for a caller that does not want the file in memory.
func Check(disk vfs.FS, path string) error {
	return copyChecked(disk, path, func(int) io.Writer { return io.Discard })
}

// CheckPaced is Check for a large file that nobody is waiting for.
func CheckPaced(disk vfs.FS, path string) error {
	return copyChecked(disk, path, func(int) io.Writer { return new(wait.Pace) })
}

func copyChecked(disk vfs.FS, path string, to func(size int) io.Writer) error {
	f, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	size, digest := max(info.Size()-sha256.Size, 0), digestFor(disk, path)
	if _, err := io.CopyN(io.MultiWriter(digest, to(int(size))), f, size); err != nil {
		return err
	}
	written, err := io.ReadAll(f)
	if err == nil && !bytes.Equal(written, digest.Sum(nil)) {
		err = fmt.Errorf("%s: %w", path, ErrDigest)
	}
	return err
}

// SyncDir makes the names in a directory survive a power cut.
func SyncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// MakeDir makes a directory, and any above it, so that they survive a power cut.
func MakeDir(disk vfs.FS, path string) error {
	parent := disk.PathDir(path)
	if _, err := disk.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MakeDir(disk, parent); err != nil {
		return err
	}
	if err := disk.MkdirAll(path, 0o755); err != nil {
		return err
	}
	return SyncDir(disk, parent)
}

// Forgiving is a disk on which writing goes on although a file or a directory
// has been deleted under the writer. What was lost is for a scrubber to find.
type Forgiving struct{ vfs.FS }

// Create implements vfs.FS.
func (d Forgiving) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.inDir(path, c, d.FS.Create)
}

// OpenReadWrite implements vfs.FS.
func (d Forgiving) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.inDir(path, c, func(string, vfs.DiskWriteCategory) (vfs.File, error) { return d.FS.OpenReadWrite(path, c, options...) })
}

// ReuseForWrite implements vfs.FS.
func (d Forgiving) ReuseForWrite(old, path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.ReuseForWrite(old, path, c)
	if errors.Is(err, fs.ErrNotExist) {
		return d.Create(path, c)
	}
	return f, err
}

func (d Forgiving) inDir(path string, c vfs.DiskWriteCategory, open func(string, vfs.DiskWriteCategory) (vfs.File, error)) (vfs.File, error) {
	f, err := open(path, c)
	if !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	if err := MakeDir(d.FS, d.PathDir(path)); err != nil {
		return nil, err
	}
	return open(path, c)
}
