package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Watchdog notices a call to the disk that does not return. Such a call cannot be
// cancelled, and whoever made it cannot report it, so someone else has to look.
//
// A call that finds too many files open is tried until it succeeds. The stores would take the error for the
// end of their disk, though it passes once some connections close. If it lasts, it is noticed like any other hang.
//
// It counts ticks and never reads the time, so a process that was paused does not
// blame its disk. The zero Watchdog is ready, and it is safe for concurrent use.
type Watchdog struct {
	// Full, if set, is told of each call that finds the disk full, and that call then never returns. Pebble
	// would meet the error with a panic or with endless retries, whereas every store is safe against a crash.
	Full func()

	mu    sync.Mutex
	now   uint64             // This counts the calls of Tick.
	calls map[*call]struct{} // These have not returned. Each holds a goroutine, which bounds them.
}

type call struct {
	what, path string
	began      uint64
	short      bool // It has found that no more files can be opened.
}

// shortagePause is the time between the tries of a call that finds too many files open.
const shortagePause = 5 * time.Millisecond

// Tick lets one tick pass. It returns an error that names the oldest call, if
// that has now lasted for more ticks than patience.
func (w *Watchdog) Tick(patience uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.now++
	var oldest *call
	for c := range w.calls {
		if oldest == nil || c.began < oldest.began {
			oldest = c
		}
	}
	if oldest == nil || w.now-oldest.began <= patience {
		return nil
	}
	if oldest.short {
		return fmt.Errorf("%s %s has not returned, since too many files are open", oldest.what, oldest.path)
	}
	return fmt.Errorf("%s %s has not returned", oldest.what, oldest.path)
}

// subject is the file or the directory on which a watched call acts.
type subject struct {
	dog  *Watchdog
	path string
}

// do makes a call under the watchdog's eye.
func (s subject) do(what string, act func() error) error {
	w := s.dog
	w.mu.Lock()
	if w.calls == nil {
		w.calls = map[*call]struct{}{}
	}
	c := &call{what: what, path: s.path, began: w.now}
	w.calls[c] = struct{}{}
	w.mu.Unlock()

	err := act()
	for errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		w.mu.Lock()
		c.short = true
		w.mu.Unlock()
		time.Sleep(shortagePause)
		err = act()
	}
	if w.Full != nil && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) {
		w.Full()
		select {}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.calls, c)
	return err
}

// result is do for a call that returns something.
func result[T any](s subject, what string, act func() (T, error)) (value T, err error) {
	err = s.do(what, func() (err error) {
		value, err = act()
		return err
	})
	return value, err
}

// Watch returns the same disk, with every call to it and to its files watched.
func (w *Watchdog) Watch(disk vfs.FS) vfs.FS { return watchedDisk{disk, w} }

// These types embed no interface. If one gains a method, the package
// stops compiling, and the new kind of call cannot go unwatched.
type (
	watchedDisk struct {
		disk vfs.FS
		dog  *Watchdog
	}
	watchedFile struct {
		subject
		file vfs.File
	}
	watchedLock struct {
		subject
		lock io.Closer
	}
)

func (d watchedDisk) at(path string) subject { return subject{d.dog, path} }

func (d watchedDisk) open(path string, open func() (vfs.File, error)) (vfs.File, error) {
	file, err := result(d.at(path), "opening", open)
	if err != nil {
		return nil, err
	}
	return watchedFile{d.at(path), file}, nil
}

func (d watchedDisk) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(path, func() (vfs.File, error) { return d.disk.Create(path, c) })
}

func (d watchedDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(path, func() (vfs.File, error) { return d.disk.Open(path, options...) })
}

func (d watchedDisk) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(path, func() (vfs.File, error) { return d.disk.OpenReadWrite(path, c, options...) })
}

func (d watchedDisk) OpenDir(path string) (vfs.File, error) {
	return d.open(path, func() (vfs.File, error) { return d.disk.OpenDir(path) })
}

func (d watchedDisk) ReuseForWrite(old, path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(path, func() (vfs.File, error) { return d.disk.ReuseForWrite(old, path, c) })
}

func (d watchedDisk) Link(old, path string) error {
	return d.at(old).do("linking", func() error { return d.disk.Link(old, path) })
}

func (d watchedDisk) Remove(path string) error {
	return d.at(path).do("removing", func() error { return d.disk.Remove(path) })
}

func (d watchedDisk) RemoveAll(path string) error {
	return d.at(path).do("removing", func() error { return d.disk.RemoveAll(path) })
}

func (d watchedDisk) Rename(old, path string) error {
	return d.at(old).do("renaming", func() error { return d.disk.Rename(old, path) })
}

func (d watchedDisk) MkdirAll(path string, mode os.FileMode) error {
	return d.at(path).do("making", func() error { return d.disk.MkdirAll(path, mode) })
}

func (d watchedDisk) Lock(path string) (io.Closer, error) {
	lock, err := result(d.at(path), "locking", func() (io.Closer, error) { return d.disk.Lock(path) })
	if err != nil {
		return nil, err
	}
	return watchedLock{d.at(path), lock}, nil
}

func (d watchedDisk) List(path string) ([]string, error) {
	return result(d.at(path), "listing", func() ([]string, error) { return d.disk.List(path) })
}

func (d watchedDisk) Stat(path string) (vfs.FileInfo, error) {
	return result(d.at(path), "examining", func() (vfs.FileInfo, error) { return d.disk.Stat(path) })
}

func (d watchedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return result(d.at(path), "measuring the disk of", func() (vfs.DiskUsage, error) { return d.disk.GetDiskUsage(path) })
}

func (d watchedDisk) PathBase(path string) string     { return d.disk.PathBase(path) }
func (d watchedDisk) PathJoin(parts ...string) string { return d.disk.PathJoin(parts...) }
func (d watchedDisk) PathDir(path string) string      { return d.disk.PathDir(path) }
func (d watchedDisk) Unwrap() vfs.FS                  { return d.disk }

func (l watchedLock) Close() error { return l.do("unlocking", l.lock.Close) }

func (f watchedFile) Close() error                { return f.do("closing", f.file.Close) }
func (f watchedFile) Sync() error                 { return f.do("syncing", f.file.Sync) }
func (f watchedFile) SyncData() error             { return f.do("syncing", f.file.SyncData) }
func (f watchedFile) Stat() (vfs.FileInfo, error) { return result(f.subject, "examining", f.file.Stat) }

func (f watchedFile) Read(p []byte) (int, error) {
	return result(f.subject, "reading", func() (int, error) { return f.file.Read(p) })
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	return result(f.subject, "reading", func() (int, error) { return f.file.ReadAt(p, offset) })
}

func (f watchedFile) Prefetch(offset, length int64) error {
	return f.do("reading ahead in", func() error { return f.file.Prefetch(offset, length) })
}

func (f watchedFile) Write(p []byte) (int, error) {
	return result(f.subject, "writing", func() (int, error) { return f.file.Write(p) })
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	return result(f.subject, "writing", func() (int, error) { return f.file.WriteAt(p, offset) })
}

func (f watchedFile) Preallocate(offset, length int64) error {
	return f.do("making room for", func() error { return f.file.Preallocate(offset, length) })
}

func (f watchedFile) SyncTo(length int64) (whole bool, err error) {
	return result(f.subject, "syncing", func() (bool, error) { return f.file.SyncTo(length) })
}

// Fd is used by Pebble only to give the kernel advice, which does not wait for the disk.
func (f watchedFile) Fd() uintptr { return f.file.Fd() }
