package partstore

import (
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/parts"
)

// files is a directory with one file for each part. A file is named after its
// hash, so it needs no checksum, and there is no list of files to be damaged.
type files struct {
	fs  vfs.FS
	dir string
}

const draftSuffix = ".new"

func fileName(id parts.ID) string {
	if id.Index {
		return "index-" + id.Hash.String()
	}
	return "part-" + id.Hash.String()
}

func parseFileName(name string) (id parts.ID, ok bool) {
	kind, hash, _ := strings.Cut(name, "-")
	id.Index = kind == "index"
	return id, id.Hash.UnmarshalText([]byte(hash)) == nil && fileName(id) == name
}

func (f files) path(id parts.ID) string { return f.fs.PathJoin(f.dir, fileName(id)) }

// create makes the directory, durably if its parent is durable.
func (f files) create() error {
	if err := f.fs.MkdirAll(f.dir, 0o755); err != nil {
		return err
	}
	return f.syncDir(f.fs.PathDir(f.dir))
}

func (f files) syncDir(path string) error {
	dir, err := f.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// list names the parts that have a file. It first syncs the directory, since a
// process that was killed may have renamed a file and not synced that.
func (f files) list() ([]parts.ID, error) {
	names, err := f.fs.List(f.dir)
	var ids []parts.ID
	for _, name := range names {
		if id, ok := parseFileName(name); ok {
			ids = append(ids, id)
		}
	}
	return ids, errors.Join(err, f.syncDir(f.dir))
}

func (f files) read(id parts.ID) ([]byte, error) {
	file, err := f.fs.Open(f.path(id))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(info.Size(), parts.MaxSize+1)) // one byte too many fails the check
	_, err = io.ReadFull(file, data)
	return data, err
}

// write replaces a part's file, durably. Only one may run for each part.
func (f files) write(id parts.ID, data []byte) error {
	draft := f.path(id) + draftSuffix
	file, err := f.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append([]byte(nil), data...)) // a vfs.File may change what it is given
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.fs.Rename(draft, f.path(id)); err != nil {
		return err
	}
	return f.syncDir(f.dir)
}

// removeAllBut deletes drafts and the parts that are not needed. It leaves any
// file alone whose name it does not know. No write may run beside it.
func (f files) removeAllBut(needed map[parts.ID]bool) error {
	names, err := f.fs.List(f.dir)
	for _, name := range names {
		base, draft := strings.CutSuffix(name, draftSuffix)
		if id, ours := parseFileName(base); ours && (draft || !needed[id]) {
			err = errors.Join(err, f.fs.Remove(f.fs.PathJoin(f.dir, name)))
		}
	}
	return err
}
