package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The directories that a Draft keeps inside the one that it changes.
const (
	DraftDir     = "draft"
	CommittedDir = "committed"
)

// Draft replaces many files of a directory as one step, and needs nothing of the file system but renaming.
//
// The new files are written and synced under DraftDir, at the paths that they are to have. Renaming
// that to CommittedDir is the step. Before it, the directory is as it was. After it, the files are moved
// into place, and if that is cut short, whoever next uses the directory must first call Finish.
// The caller keeps other writers out.
type Draft struct {
	FS  vfs.FS
	Dir string
	// Place moves one committed file to its path, as by renaming it.
	Place func(disk vfs.FS, from, to string) error
}

// Path is where the new files are written.
func (d Draft) Path() string { return d.FS.PathJoin(d.Dir, DraftDir) }

func (d Draft) committed() string { return d.FS.PathJoin(d.Dir, CommittedDir) }

// Discard deletes whatever has been written and not committed.
func (d Draft) Discard() error { return d.FS.RemoveAll(d.Path()) }

// Commit puts the new files in place.
func (d Draft) Commit() error {
	if err := d.FS.Rename(d.Path(), d.committed()); err != nil {
		return fmt.Errorf("committing %s: %w", d.Path(), err)
	}
	return d.Finish()
}

// Unfinished reports whether a commit may have been cut short.
func (d Draft) Unfinished() bool {
	_, err := d.FS.Stat(d.committed())
	return !errors.Is(err, fs.ErrNotExist)
}

// Finish completes a commit, if one has begun. It may itself be cut short, and called again.
func (d Draft) Finish() error {
	if !d.Unfinished() {
		return nil
	}
	// No file may move until the commit itself would survive a power cut.
	err := SyncDir(d.FS, d.Dir)
	if err == nil {
		err = d.move(d.committed(), d.Dir)
	}
	if err == nil {
		err = d.FS.RemoveAll(d.committed())
	}
	if err == nil {
		err = SyncDir(d.FS, d.Dir)
	}
	if err != nil {
		return fmt.Errorf("moving the files of %s into place: %w", d.committed(), err)
	}
	return nil
}

// move renames every file under one directory to the same path under another, durably.
func (d Draft) move(from, to string) error {
	names, err := d.FS.List(from)
	if err == nil {
		err = MakeDir(d.FS, to)
	}
	if err != nil {
		return err
	}
	for _, name := range names {
		old, place := d.FS.PathJoin(from, name), d.FS.PathJoin(to, name)
		info, err := d.FS.Stat(old)
		if err == nil && info.IsDir() {
			err = d.move(old, place)
		} else if err == nil {
			err = d.Place(d.FS, old, place)
		}
		if err != nil {
			return err
		}
	}
	return SyncDir(d.FS, to)
}
