package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

const asidePrefix = "damaged-"

// files lists those of the log. A directory that is a disk of its own may hold more.
func (s *store) files() ([]string, error) {
	names, err := s.fs.List(s.dir)
	return slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || strings.HasPrefix(name, asidePrefix) }), err
}

// moveAside renames the log's directory. A mount point or a link must stay, so its files go into a directory within it.
func (s *store) moveAside() (aside string, _ error) {
	if _, notLink := os.Readlink(s.dir); notLink != nil {
		aside = s.unusedName(s.dir + "." + asidePrefix)
		switch err := s.fs.Rename(s.dir, aside); {
		case errors.Is(err, fs.ErrNotExist):
			return aside, nil
		case !errors.Is(err, syscall.EBUSY):
			return aside, err
		}
	}
	aside = s.unusedName(s.fs.PathJoin(s.dir, asidePrefix))
	if err := storage.MakeDir(s.fs, aside); err != nil {
		return aside, err
	}
	// Pebble's markers go first, so that what a crash leaves is damage again, and cannot pass for a log.
	if err := s.moveFiles("marker.", aside); err != nil {
		return aside, err
	}
	return aside, s.moveFiles("", aside)
}

func (s *store) moveFiles(prefix, to string) error {
	names, err := s.files()
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, prefix) {
			err = s.fs.Rename(s.fs.PathJoin(s.dir, name), s.fs.PathJoin(to, name))
		}
	}
	return errors.Join(err, storage.SyncDir(s.fs, to), storage.SyncDir(s.fs, s.dir))
}

func (s *store) unusedName(prefix string) string {
	for n := 1; ; n++ {
		if _, err := s.fs.Stat(fmt.Sprint(prefix, n)); err != nil {
			return fmt.Sprint(prefix, n)
		}
	}
}
