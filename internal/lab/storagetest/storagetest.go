// Package storagetest damages the files of a disk, for tests.
package storagetest

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Harm is one way to damage a file.
type Harm struct {
	Name string
	Do   func(disk vfs.FS, path string) error
}

// The harms that tests name. Flipping a bit leaves an empty file as it is.
var (
	Flip   = Harm{"a bit flipped in the middle", flip(1, 2)}
	Halve  = Harm{"cut in half", cut(1, 2)}
	Trim   = Harm{"cut near the end", cut(99, 100)}
	Delete = Harm{"deleted", func(disk vfs.FS, path string) error { return disk.RemoveAll(path) }}
)

// Harms are all of them.
var Harms = []Harm{
	{"a bit flipped at the start", flip(0, 1)}, {"a bit flipped near the start", flip(1, 100)}, Flip, {"a bit flipped at the end", flip(1, 1)},
	{"emptied", cut(0, 1)}, Halve, Trim, Delete,
}

func flip(share, of int) func(vfs.FS, string) error {
	return func(disk vfs.FS, path string) error {
		data, err := read(disk, path)
		if len(data) == 0 {
			return err
		}
		f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		at := (len(data) - 1) * share / of
		_, err = f.WriteAt([]byte{data[at] ^ 4}, int64(at))
		return errors.Join(err, f.Sync(), f.Close())
	}
}

func cut(share, of int) func(vfs.FS, string) error {
	return func(disk vfs.FS, path string) error {
		data, err := read(disk, path)
		if err != nil {
			return err
		}
		f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = f.Write(data[:len(data)*share/of])
		return errors.Join(err, f.Sync(), f.Close())
	}
}

func read(disk vfs.FS, path string) ([]byte, error) {
	f, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// Files lists the files under a directory, in order.
func Files(disk vfs.FS, dir string) (paths []string) {
	names, _ := disk.List(dir) // a directory that has gone has no files
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := disk.PathJoin(dir, name)
		if info, err := disk.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, Files(disk, path)...)
		} else if err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}
