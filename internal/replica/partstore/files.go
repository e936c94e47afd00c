package partstore

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// files is a directory with one file for each part. A file is named after its
// part, so there is no list of files to be damaged. It holds a version, the
// part as partclient.PackStored packs it, and the digest that package storage adds, which covers the name.
type files struct {
	fs  vfs.FS
	dir string
}

const (
	fileVersion = 2
	draftSuffix = ".new" // as storage.Write has it
)

func fileName(id parts.ID) string {
	if id.Kind == parts.OfIndex {
		return "index-" + id.Hash.String()
	}
	return "part-" + id.Hash.String()
}

func parseFileName(name string) (id parts.ID, ok bool) {
	kind, hash, _ := strings.Cut(name, "-")
	if kind == "index" {
		id.Kind = parts.OfIndex
	}
	return id, id.Hash.UnmarshalText([]byte(hash)) == nil && fileName(id) == name
}

func (f files) path(id parts.ID) string { return f.fs.PathJoin(f.dir, fileName(id)) }

// list names the parts that have a file, the indexes first. It syncs the directory, since a
// process that was killed may have renamed a file and not synced that.
func (f files) list() ([]parts.ID, error) {
	names, err := f.fs.List(f.dir)
	var ids []parts.ID
	for _, name := range names {
		if id, ok := parseFileName(name); ok {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b parts.ID) int { return strings.Compare(fileName(a), fileName(b)) })
	return ids, errors.Join(err, storage.SyncDir(f.fs, f.dir))
}

func (f files) read(id parts.ID) (packed []byte, err error) {
	data, err := storage.Read(f.fs, f.path(id))
	if err != nil {
		return nil, err
	}
	if err := wire.CheckFirstByte(f.path(id), data, fileVersion); err != nil {
		return nil, err
	}
	return data[1:], nil
}

// write replaces a part's file, durably. Only one may run for each part.
func (f files) write(id parts.ID, packed []byte) error {
	stored, err := partclient.ToStored(id, packed)
	if err != nil {
		return err
	}
	return storage.Write(f.fs, f.path(id), []byte{fileVersion}, stored)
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
