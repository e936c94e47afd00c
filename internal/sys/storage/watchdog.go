package storage

import (
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Watchdog notices a call to the disk that does not return. Such a call cannot be
// cancelled, and whoever made it cannot report it, so someone else has to look.
//
// It counts ticks and never reads the time, so a process that was paused does not
// blame its disk. The zero Watchdog is ready, and it is safe for concurrent use.
type Watchdog struct {
	mu    sync.Mutex
	now   uint64             // This counts the calls of Tick.
	calls map[*call]struct{} // These have not returned. Each holds a goroutine, which bounds them.
}

type call struct {
	what, path string
	began      uint64
}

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
	return fmt.Errorf("%s %s has not returned", oldest.what, oldest.path)
}

func (w *Watchdog) begin(what, path string) (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.calls == nil {
		w.calls = map[*call]struct{}{}
	}
	c := &call{what, path, w.now}
	w.calls[c] = struct{}{}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.calls, c)
	}
}

// Watch returns the same disk, with every call to it and to its files watched.
func (w *Watchdog) Watch(disk vfs.FS) vfs.FS { return watchedDisk{disk, w} }

// These types embed nothing. If the interfaces gain a method, the package
// stops compiling, and the new kind of call cannot go unwatched.
type (
	watchedDisk struct {
		disk vfs.FS
		dog  *Watchdog
	}
	watchedFile struct {
		file vfs.File
		path string
		dog  *Watchdog
	}
	watchedLock struct {
		lock io.Closer
		path string
		dog  *Watchdog
	}
)

func (d watchedDisk) open(path string, open func() (vfs.File, error)) (vfs.File, error) {
	defer d.dog.begin("opening", path)()
	file, err := open()
	if err != nil {
		return nil, err
	}
	return watchedFile{file, path, d.dog}, nil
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
	defer d.dog.begin("linking", old)()
	return d.disk.Link(old, path)
}

func (d watchedDisk) Remove(path string) error {
	defer d.dog.begin("removing", path)()
	return d.disk.Remove(path)
}

func (d watchedDisk) RemoveAll(path string) error {
	defer d.dog.begin("removing", path)()
	return d.disk.RemoveAll(path)
}

func (d watchedDisk) Rename(old, path string) error {
	defer d.dog.begin("renaming", old)()
	return d.disk.Rename(old, path)
}

func (d watchedDisk) MkdirAll(path string, mode os.FileMode) error {
	defer d.dog.begin("making", path)()
	return d.disk.MkdirAll(path, mode)
}

func (d watchedDisk) Lock(path string) (io.Closer, error) {
	defer d.dog.begin("locking", path)()
	lock, err := d.disk.Lock(path)
	if err != nil {
		return nil, err
	}
	return watchedLock{lock, path, d.dog}, nil
}

func (d watchedDisk) List(path string) ([]string, error) {
	defer d.dog.begin("listing", path)()
	return d.disk.List(path)
}

func (d watchedDisk) Stat(path string) (vfs.FileInfo, error) {
	defer d.dog.begin("examining", path)()
	return d.disk.Stat(path)
}

func (d watchedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	defer d.dog.begin("measuring the disk of", path)()
	return d.disk.GetDiskUsage(path)
}

func (d watchedDisk) PathBase(path string) string     { return d.disk.PathBase(path) }
func (d watchedDisk) PathJoin(parts ...string) string { return d.disk.PathJoin(parts...) }
func (d watchedDisk) PathDir(path string) string      { return d.disk.PathDir(path) }
func (d watchedDisk) Unwrap() vfs.FS                  { return d.disk }

func (l watchedLock) Close() error {
	defer l.dog.begin("unlocking", l.path)()
	return l.lock.Close()
}

func (f watchedFile) Close() error {
	defer f.dog.begin("closing", f.path)()
	return f.file.Close()
}

func (f watchedFile) Read(p []byte) (int, error) {
	defer f.dog.begin("reading", f.path)()
	return f.file.Read(p)
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.dog.begin("reading", f.path)()
	return f.file.ReadAt(p, offset)
}

func (f watchedFile) Prefetch(offset, length int64) error {
	defer f.dog.begin("reading ahead in", f.path)()
	return f.file.Prefetch(offset, length)
}

func (f watchedFile) Write(p []byte) (int, error) {
	defer f.dog.begin("writing", f.path)()
	return f.file.Write(p)
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.dog.begin("writing", f.path)()
	return f.file.WriteAt(p, offset)
}

func (f watchedFile) Preallocate(offset, length int64) error {
	defer f.dog.begin("making room for", f.path)()
	return f.file.Preallocate(offset, length)
}

func (f watchedFile) Stat() (vfs.FileInfo, error) {
	defer f.dog.begin("examining", f.path)()
	return f.file.Stat()
}

func (f watchedFile) Sync() error {
	defer f.dog.begin("syncing", f.path)()
	return f.file.Sync()
}

func (f watchedFile) SyncData() error {
	defer f.dog.begin("syncing", f.path)()
	return f.file.SyncData()
}

func (f watchedFile) SyncTo(length int64) (full bool, err error) {
	defer f.dog.begin("syncing", f.path)()
	return f.file.SyncTo(length)
}

// Fd is used by Pebble only to give the kernel advice, which does not wait for the disk.
func (f watchedFile) Fd() uintptr { return f.file.Fd() }
