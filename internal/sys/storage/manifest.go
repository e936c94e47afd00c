package storage

import (
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenGuarded is [OpenPebble] for a database that must not end the process when its manifest cannot be
// written. Pebble meets that with a panic in a goroutine of its own, which nobody can catch.
//
// Once the database is open, the first such failure goes to failed instead. If that returns, Pebble is told
// that all is well, and the manifest is written no more. The database is then fit only to be discarded.
func OpenGuarded(dir string, options *pebble.Options, failed func(error)) (*pebble.DB, error) {
	guard := &manifestGuard{FS: options.FS, failed: failed}
	options.FS = guard
	db, err := OpenPebble(dir, options)
	guard.armed.Store(err == nil)
	return db, err
}

// manifestGuard watches the manifests, the markers that say which is current, and the directory that lists both.
type manifestGuard struct {
	vfs.FS
	failed        func(error)
	armed, broken atomic.Bool
}

func (g *manifestGuard) do(path string, act func() error) error {
	if g.broken.Load() {
		return nil
	}
	err := act()
	if err == nil || !g.armed.Load() {
		return err
	}
	g.failed(fmt.Errorf("writing %s: %w", path, err))
	g.broken.Store(true)
	return nil
}

func (g *manifestGuard) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.Contains(g.PathBase(path), "MANIFEST") { // A marker's name ends with its manifest's.
		return g.FS.Create(path, c)
	}
	var f vfs.File
	err := g.do(path, func() (err error) {
		f, err = g.FS.Create(path, c)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case f == nil || g.broken.Load():
		return vfs.NewMem().Create("nowhere", c)
	}
	return guardedFile{f, g, path}, nil
}

func (g *manifestGuard) OpenDir(path string) (vfs.File, error) {
	f, err := g.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return guardedFile{f, g, path}, nil
}

type guardedFile struct {
	vfs.File
	guard *manifestGuard
	path  string
}

func (f guardedFile) Write(p []byte) (int, error) {
	err := f.guard.do(f.path, func() error {
		_, err := f.File.Write(p)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f guardedFile) Sync() error     { return f.guard.do(f.path, f.File.Sync) }
func (f guardedFile) SyncData() error { return f.guard.do(f.path, f.File.SyncData) }
