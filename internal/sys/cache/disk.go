package cache

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// Disk is every way in which a cache reaches its directory. Any call may fail,
// give wrong bytes, or never return.
type Disk interface {
	// List names the files.
	List() ([]string, error)
	// Read fills buf from an offset of a file. It gives fewer bytes only where the file ends.
	Read(name string, offset int64, buf []byte) (int, error)
	// Write replaces whatever a file holds from an offset on, and makes the file if there is none.
	Write(name string, offset int64, data []byte) error
	// Replace gives a file new contents, and syncs them. After a power cut the file is whole, whether old or new.
	Replace(name string, data []byte) error
	// Remove deletes a file.
	Remove(name string) error
}

// Dir is the Disk of a directory, which need not exist yet. Only Replace syncs,
// since whatever else a power cut damages fails its checksum and is made again.
type Dir string

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

// List implements Disk.
func (d Dir) List() (names []string, _ error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}

// Read implements Disk.
func (d Dir) Read(name string, offset int64, buf []byte) (int, error) {
	f, err := os.Open(d.path(name))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	n, err := f.ReadAt(buf, offset)
	if errors.Is(err, io.EOF) {
		return n, nil
	}
	return n, err
}

// Write implements Disk.
func (d Dir) Write(name string, offset int64, data []byte) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(d.path(name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = f.Truncate(offset)
	if err == nil {
		_, err = f.WriteAt(data, offset)
	}
	return errors.Join(err, f.Close())
}

// Replace implements Disk.
func (d Dir) Replace(name string, data []byte) error {
	draft := name + ".new"
	err := d.Write(draft, 0, data)
	if err == nil {
		err = syncPath(d.path(draft))
	}
	if err == nil {
		err = os.Rename(d.path(draft), d.path(name))
	}
	if err != nil {
		return err
	}
	// Write may have made the directory, and never synced the one that holds it. This process may not be allowed to open that.
	_ = syncPath(filepath.Dir(filepath.Clean(string(d))))
	return syncPath(string(d))
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Remove implements Disk.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }
