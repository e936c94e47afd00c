package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// pebbleFormat has a checksum on every part of a table. It is named outright, since Pebble raises a store to the
// format that it is given, and a release with a newer library could then not be taken back.
const pebbleFormat = pebble.FormatValueSeparation

// CheckPebbleFormat refuses a database that a later release has raised to another format. It changes nothing,
// and leaves any other trouble to whoever opens the database.
func CheckPebbleFormat(disk vfs.FS, dir string) error {
	if err := checkMarker(disk, dir); !IsDamage(err) {
		return err
	}
	return nil
}

// checkMarker tells a later format from damage. The marker is a file's name, and has no checksum.
// But whoever raises it also writes the format into the file of options, having first deleted the old one.
func checkMarker(disk vfs.FS, dir string) error {
	marker, _ := atomicfs.ReadMarker(disk, dir, "format-version")
	found, _ := strconv.ParseUint(marker, 10, 64)
	switch {
	case found <= uint64(pebbleFormat):
		return nil
	case optionsHaveOurFormat(disk, dir):
		return fmt.Errorf("the marker in %s says format %d, and the options say %d", dir, found, uint64(pebbleFormat))
	}
	return fmt.Errorf("%w: the store in %s has Pebble's format %d, and this release knows only format %d", errors.ErrUnsupported, dir, found, uint64(pebbleFormat))
}

func optionsHaveOurFormat(disk vfs.FS, dir string) bool {
	if hiding, ok := disk.(unlocked); ok {
		disk = hiding.FS
	}
	names, _ := disk.List(dir) // What cannot be read vouches for nothing.
	names = slices.DeleteFunc(names, func(name string) bool { return !isOptions(name) })
	for _, name := range names {
		file, err := disk.Open(disk.PathJoin(dir, name))
		if err != nil {
			return false
		}
		text, err := io.ReadAll(file)
		if errors.Join(err, file.Close()) != nil || !bytes.Contains(text, fmt.Appendf(nil, "format_major_version=%d\n", uint64(pebbleFormat))) {
			return false
		}
	}
	return len(names) > 0
}

// PebbleOptions are the options from which a store's own begin. Whatever goes
// wrong in Pebble's background work goes to failed, which must not block.
func PebbleOptions(disk vfs.FS, log *slog.Logger, failed func(error)) *pebble.Options {
	options := &pebble.Options{
		FS: Forgiving{disk}, Logger: pebbleLogger{log},
		FormatMajorVersion: pebbleFormat,
		EventListener: &pebble.EventListener{
			BackgroundError: failed,
			// Left to itself, Pebble would end the process.
			DataCorruption: func(info pebble.DataCorruptionInfo) { failed(fmt.Errorf("%s: %w", info.Path, info.Details)) },
		},
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // the data is mostly hashes
	return options
}

// OpenPebble opens a database whatever its file of options holds. Pebble would
// refuse a damaged one, though it reads it only to compare it with the options given.
func OpenPebble(dir string, options *pebble.Options) (db *pebble.DB, err error) {
	defer Catch(&err)
	if err := checkMarker(options.FS, dir); err != nil {
		return nil, err
	}
	names, _ := options.FS.List(dir) // Pebble reports the error, if it is one
	for _, name := range names {
		if isOptions(name) && !options.ReadOnly {
			if err := options.FS.Remove(options.FS.PathJoin(dir, name)); err != nil {
				return nil, err
			}
		}
	}
	return pebble.Open(dir, options)
}

func isOptions(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }

// Get returns a copy of a key's value, or else pebble.ErrNotFound.
func Get(db *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// Catch, when deferred, turns a panic into an error. That is how Pebble
// reports a failed write, and some kinds of damage.
func Catch(err *error) {
	switch r := recover().(type) {
	case nil:
	case error:
		*err = r
	default:
		*err = fmt.Errorf("%v", r)
	}
}

// pebbleLogger passes on what Pebble has to say.
type pebbleLogger struct{ to *slog.Logger }

func (l pebbleLogger) Infof(f string, v ...any)  { l.to.Debug("pebble", "says", fmt.Sprintf(f, v...)) }
func (l pebbleLogger) Errorf(f string, v ...any) { l.to.Error("pebble", "says", fmt.Sprintf(f, v...)) }

// Fatalf must not return, or Pebble would report a failed write as a success.
// The panic keeps the cause, by which IsDamage tells a full disk from a damaged one.
func (pebbleLogger) Fatalf(f string, v ...any) {
	for _, arg := range v {
		if cause, ok := arg.(error); ok {
			panic(fmt.Errorf("%s: %w", fmt.Sprintf(f, v...), cause))
		}
	}
	panic(fmt.Errorf(f, v...))
}

// ReadOnly makes options open a second Pebble on files that the first may have open.
func ReadOnly(options *pebble.Options) *pebble.Options {
	options.ReadOnly, options.FS = true, unlocked{options.FS}
	return options
}

type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (u unlocked) List(dir string) ([]string, error) {
	names, err := u.FS.List(dir)
	return slices.DeleteFunc(names, isOptions), err
}

// Confirm returns the damage that read meets in a directory to which Pebble is
// writing. Files change while they are read, so a failure counts only if no
// file came or went meanwhile, and only the second time.
func Confirm(disk vfs.FS, dir string, read func() error) (damage error) {
	list := func() []string {
		names, _ := disk.List(dir) // read reports the error
		return slices.Sorted(slices.Values(names))
	}
	before := list()
	for range 2 {
		damage = read()
		if !IsDamage(damage) || !slices.Equal(before, list()) {
			return nil
		}
	}
	return damage
}
