package watcher

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// verdictFiles is a directory with a file for each confirmed epoch, which holds
// a status byte for each of its messages. The guest overwrites those in the next
// epoch, so no state has them. A file is a row of equal sections, and each can be
// checked by itself, so that one answer costs one short read:
//
//	version (1) | statuses (1,024, padded with zeros) | digest (32)
//
// The digest also covers the chain, the epoch, its end state and the section's place. A file that
// is torn, damaged or misplaced, or tells of an epoch that a restore has undone, therefore counts as missing.
// A continuous chain's epochs are kept in bundles instead (bundles.go).
type verdictFiles struct {
	env   env.Env
	dir   string
	chain chain.ID
	end   chain.StateRoot
	// traced is set if the genesis has a guest other than the built-in one.
	traced bool
	known  checkedSections
}

// checkedSections are some that one call has read, since a page's events lie close together. It must
// not outlive the call, or a file that has been damaged or written again would go unnoticed.
type checkedSections map[sectionName][]byte

type sectionName struct {
	dir   string
	epoch uint64
	end   chain.StateRoot
	place uint32
}

const mostCheckedSections = 64

func (c checkedSections) add(name sectionName, statuses []byte) {
	if len(c) == mostCheckedSections {
		clear(c)
	}
	if c != nil {
		c[name] = statuses
	}
}

func (f verdictFiles) remembering(known checkedSections) verdictFiles {
	f.known = known
	return f
}

func verdictFilesIn(e env.Env, dataDir string, id chain.ID, g *genesis.Genesis) verdictFiles {
	return verdictFiles{env: e, dir: filepath.Join(dataDir, verdictsDir), chain: id, traced: !isPlain(g.Terms())}
}

// endingIn returns the files as they are written and read for an epoch with some end state.
func (f verdictFiles) endingIn(end chain.StateRoot) verdictFiles {
	f.end = end
	return f
}

const (
	verdictsVersion = 2
	// tracedVersion has the same layout. A file of version 2 may have been copied out of a
	// state, where a guest that stops early leaves an older epoch's verdicts, so those are not read.
	tracedVersion = 3

	sectionStatuses = 1 << 10
	sectionSize     = 1 + sectionStatuses + sha256.Size
)

func (f verdictFiles) version() byte {
	if f.traced {
		return tracedVersion
	}
	return verdictsVersion
}

func (f verdictFiles) path(epoch uint64) string {
	return filepath.Join(f.dir, fmt.Sprintf("%d.v%d", epoch, f.version()))
}

func (f verdictFiles) section(epoch uint64, place uint32, statuses []byte) []byte {
	section := make([]byte, 1+sectionStatuses, sectionSize)
	section[0] = f.version()
	copy(section[1:], statuses)
	var w wire.Writer
	w.B32(f.chain)
	w.U64(epoch)
	w.B32(f.end)
	w.U32(place)
	w.Raw(section)
	digest := sha256.Sum256(w)
	return append(section, digest[:]...)
}

// write overwrites in place. An epoch's bytes are always the same, except after a restore, so a reader
// or a second writer at the same time does no harm.
func (f verdictFiles) write(epoch uint64, statuses []byte) error {
	return f.writeTo(f.env.Disk(), epoch, statuses)
}

// writeTo returns nil only once the file would survive a power cut.
func (f verdictFiles) writeTo(disk vfs.FS, epoch uint64, statuses []byte) error {
	var data []byte
	for part := range slices.Chunk(statuses, sectionStatuses) {
		data = append(data, f.section(epoch, uint32(len(data)/sectionSize), part)...)
	}
	return f.change(disk, f.path(epoch), func(file vfs.File) error {
		_, err := file.WriteAt(data, 0)
		return err
	})
}

// sync is for an epoch that can be read already. The try that wrote it may have ended before it would survive a power cut.
func (f verdictFiles) sync(epoch uint64, bundled bool) error {
	path := f.path(epoch)
	if bundled {
		path = f.bundlePath(epoch)
	}
	return f.change(f.env.Disk(), path, func(vfs.File) error { return nil })
}

// change has a function write to a file, which need not exist, and then syncs that.
func (f verdictFiles) change(disk vfs.FS, path string, write func(vfs.File) error) error {
	if err := disk.MkdirAll(f.dir, 0o755); err != nil {
		return err
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	// An earlier try may have made the directory, and failed before its name was safe.
	return errors.Join(storage.SyncDir(disk, f.dir), storage.SyncDir(disk, filepath.Dir(f.dir)))
}

var errDamagedVerdicts = errors.New("it is damaged")

// lostForGood reports whether an error of read means that no later try could do better.
func lostForGood(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, errDamagedVerdicts)
}

func (f verdictFiles) read(epoch uint64, message uint32) (byte, error) {
	statuses, err := f.readSection(epoch, message/sectionStatuses)
	if err != nil {
		return 0, err
	}
	return statuses[message%sectionStatuses], nil
}

func (f verdictFiles) readSection(epoch uint64, place uint32) ([]byte, error) {
	name := sectionName{f.dir, epoch, f.end, place}
	if statuses, ok := f.known[name]; ok {
		return statuses, nil
	}
	checked := func(section []byte, err error) ([]byte, error) {
		if err == nil && !bytes.Equal(section, f.section(epoch, place, section[1:][:sectionStatuses])) {
			err = errDamagedVerdicts
		}
		return section, err
	}
	section, err := checked(f.readFromOwnFile(epoch, place))
	if lostForGood(err) { // Its own file may be of a history that a restore has undone.
		if bundled, bundleErr := checked(f.readFromBundle(epoch, place)); !errors.Is(bundleErr, fs.ErrNotExist) {
			section, err = bundled, bundleErr
		}
	}
	if err != nil {
		return nil, fmt.Errorf("reading epoch %d in %s: %w", epoch, f.dir, err)
	}
	f.known.add(name, section[1:][:sectionStatuses])
	return section[1:][:sectionStatuses], nil
}

func (f verdictFiles) readFromOwnFile(epoch uint64, place uint32) ([]byte, error) {
	file, err := f.env.Disk().Open(f.path(epoch))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	section := make([]byte, sectionSize)
	return section, readAt(file, section, int64(place)*sectionSize)
}
