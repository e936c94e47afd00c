package drill

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// diskUsed is the size of the files under dir, which may be changing.
func diskUsed(dir string) (size uint64) {
	for _, fileVersion := range fileVersions(dir) {
		size += uint64(fileVersion.size)
	}
	return size
}

// growth is the size of the fullest replica's data directory, at even steps through a run.
type growth []uint64

// ratio is the most that was used by the end, over the most that was used by half-way. Compactions and
// whole files of blocks make the size a sawtooth, and a disk has to hold its peaks.
func (g growth) ratio() float64 {
	if len(g) < 2 {
		return 1
	}
	return float64(slices.Max(g)) / float64(max(slices.Max(g[:len(g)/2]), 1))
}

// fileVersion tells one version of a file from another.
type fileVersion struct {
	dir      bool
	size     int64
	modified time.Time
}

// fileVersions lists what is under dir, by relative path.
func fileVersions(dir string) map[string]fileVersion {
	found := map[string]fileVersion{}
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil && info.IsDir() {
				found[path] = fileVersion{dir: true}
			} else if err == nil {
				found[path] = fileVersion{false, info.Size(), info.ModTime()}
			}
		}
		return nil // a file that has just gone is not listed
	})
	return found
}

// backup is a copy of a directory that can be brought up to date cheaply.
type backup struct {
	from, to string
	copied   map[string]fileVersion
}

// refresh copies what has changed. The copy is exact if the original stood still.
func (b *backup) refresh() error {
	const clockGrain = 20 * time.Millisecond // within which a file can change and keep its file version
	settled, now := time.Now().Add(-clockGrain), fileVersions(b.from)
	for path := range b.copied {
		if _, ok := now[path]; !ok {
			if err := os.RemoveAll(filepath.Join(b.to, path)); err != nil {
				return err
			}
		}
	}
	for path, s := range now {
		var err error
		if s.dir {
			err = os.MkdirAll(filepath.Join(b.to, path), 0o700)
		} else if b.copied[path] != s {
			err = copyFile(filepath.Join(b.from, path), filepath.Join(b.to, path))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err != nil || s.modified.After(settled) {
			now[path] = fileVersion{}
		}
	}
	b.copied = now
	return os.MkdirAll(b.to, 0o700)
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
