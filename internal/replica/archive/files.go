package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// Files is the label, the blocks and the snapshots of an archive that this process has not
// opened. It takes no lock and leaves the index alone, so a backup can read the files of a running replica with it.
type Files struct {
	fs     vfs.FS
	dir    string
	blocks *segments
}

// FilesIn names the archive of a chain in a directory, which need not exist.
func FilesIn(disk vfs.FS, dir string, id chain.ID) Files {
	disk = storage.Forgiving{FS: disk}
	return Files{disk, dir, &segments{fs: disk, dir: disk.PathJoin(dir, "blocks"), chain: id, dirty: map[string]bool{}}}
}

// Lock keeps a replica from opening the archive, and fails if one has it open.
func (f Files) Lock() (io.Closer, error) {
	if err := storage.MakeDir(f.fs, f.dir); err != nil {
		return nil, fmt.Errorf("making %s: %w", f.dir, err)
	}
	return f.fs.Lock(f.fs.PathJoin(f.dir, "LOCK"))
}

// Chain reads the label, which names the chain that the archive was started for.
func (f Files) Chain() (chain.ID, error) {
	id, _, err := readLabel(f.fs, f.dir)
	return id, err
}

// PutLabel writes the label, durably.
func (f Files) PutLabel() error { return writeLabel(f.fs, f.dir, f.blocks.chain) }

// PutFloorOf copies another archive's note of how far it has pruned, if it has a good one. Without it, replicas
// that are all restored with a longer retention would wait for ever for blocks that nobody has.
// The note goes no higher than the oldest block that this copy has held, or damage to such blocks would pass for pruning.
func (f Files) PutFloorOf(source Files, oldest uint64) error {
	if source.Pruned() > oldest {
		return f.putNote(floorFile, oldest)
	}
	note, err := storage.Read(source.fs, source.fs.PathJoin(source.dir, floorFile))
	if storage.IsDamage(err) {
		return nil
	}
	if err == nil {
		err = storage.Write(f.fs, f.fs.PathJoin(f.dir, floorFile), note)
	}
	if err != nil {
		return fmt.Errorf("copying the archive's floor: %w", err)
	}
	return nil
}

// Block reads a block, and checks it against its digest and its own header.
func (f Files) Block(height uint64) (*chain.Block, Positioned, error) {
	r, err := f.blocks.read(height)
	if err != nil {
		return nil, Positioned{}, fmt.Errorf("reading block %d: %w", height, err)
	}
	b, err := chain.DecodeBlock(r.Encoded)
	if errors.Is(err, wire.ErrVersion) {
		return nil, Positioned{}, fmt.Errorf("reading block %d: %w", height, err)
	}
	if err != nil || b.Height != height || b.Verify() != nil {
		return nil, Positioned{}, fmt.Errorf("block %d in %s: %w", height, f.dir, storage.ErrDigest)
	}
	return b, r, nil
}

// Span runs from the first good block to the last. Both are 0 if no file holds one,
// and listed says whether there are any files of blocks at all.
func (f Files) Span() (span Range, listed bool, err error) {
	files, err := f.blocks.files()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Range{}, false, fmt.Errorf("listing %s: %w", f.blocks.dir, err)
	}
	// A failure that is not damage ends the search as a good block does.
	var failure error
	found := func(height uint64) bool {
		_, err := f.blocks.read(height)
		if !storage.IsDamage(err) {
			failure = errors.Join(failure, err)
		}
		return !storage.IsDamage(err)
	}
	for _, r := range slices.Backward(files) {
		for height := r.Last; span.Last == 0 && height >= max(r.First, 1); height-- {
			if found(height) {
				span.Last = height
			}
		}
	}
	for _, r := range files {
		for height := max(r.First, 1); span.First == 0 && height <= min(r.Last, span.Last); height++ {
			if found(height) {
				span.First = height
			}
		}
	}
	return span, len(files) > 0, failure
}

// Put adds a block, and reads it back.
func (f Files) Put(r Positioned) error {
	b, err := chain.DecodeBlock(r.Encoded)
	if err == nil {
		err = f.blocks.write(b, r)
	}
	if err == nil {
		_, err = f.blocks.read(r.Height)
	}
	if err != nil {
		return fmt.Errorf("writing block %d: %w", r.Height, err)
	}
	return nil
}

// IsAbsent reports whether a disk has answered, but without a good copy of a block.
func IsAbsent(err error) bool {
	return slices.ContainsFunc([]error{fs.ErrNotExist, storage.ErrDigest, io.EOF, io.ErrUnexpectedEOF}, func(e error) bool { return errors.Is(err, e) })
}

// Place moves a file of a draft into an archive. A file of blocks is added to the one of its
// name, which keeps its other blocks. If that is cut short, it can be done again.
func Place(disk vfs.FS, from, to string) error {
	if _, err := disk.Stat(to); errors.Is(err, fs.ErrNotExist) || !strings.HasSuffix(to, segmentSuffix) {
		return disk.Rename(from, to)
	}
	s := segments{fs: disk, dir: disk.PathDir(to), dirty: map[string]bool{}}
	for at := int64(0); at < segmentBlocks*slotSize; at += slotSize {
		r, digest, err := s.readAt(from, at)
		if IsAbsent(err) { // Damage to one block must not keep the backup from being restored.
			continue
		}
		if err == nil {
			err = s.writeAt(to, at, r, digest)
		}
		if err != nil {
			return err
		}
	}
	if err := s.sync(); err != nil {
		return err
	}
	return disk.Remove(from)
}

// Sync makes the blocks that Put has written survive a power cut.
func (f Files) Sync() error { return f.blocks.sync() }

// Snapshots returns those that match their digests, the newer first.
func (f Files) Snapshots() (good []Positioned, err error) {
	for _, name := range snapshotFiles {
		var snapshot Positioned
		data, err := storage.Read(f.fs, f.fs.PathJoin(f.dir, name))
		if err == nil {
			snapshot, err = DecodePositioned(data)
		}
		if err == nil {
			good = append(good, snapshot)
		} else if !storage.IsDamage(err) {
			return nil, fmt.Errorf("reading %s: %w", name, err)
		}
	}
	if len(good) == 2 && good[0].Height < good[1].Height {
		slices.Reverse(good)
	}
	return good, nil
}

// PutSnapshot writes one snapshot to both files, durably, so that either can stand in for the other.
func (f Files) PutSnapshot(snapshot Positioned) error {
	var logPosition wire.Writer
	snapshot.write(&logPosition)
	for _, name := range snapshotFiles {
		path := f.fs.PathJoin(f.dir, name)
		err := storage.Write(f.fs, path, logPosition, snapshot.Encoded)
		if err == nil {
			err = storage.Check(f.fs, path)
		}
		if err != nil {
			return fmt.Errorf("writing %s: %w", name, err)
		}
	}
	return nil
}

// Spoilt returns a block, within a range, that the files once held and can no longer supply, or 0 if there is none.
// A file that is too short for its slots is taken to have held all of its blocks. So is one that a running replica has only just made.
func (f Files) Spoilt(within Range) (uint64, error) {
	files, err := f.blocks.files()
	if err != nil {
		return 0, fmt.Errorf("listing %s: %w", f.blocks.dir, err)
	}
	for _, r := range files {
		for height := max(r.First, within.First, 1); height <= min(r.Last, within.Last); height++ {
			_, err := f.blocks.read(height)
			switch {
			case err == nil || errors.Is(err, fs.ErrNotExist):
			case storage.IsDamage(err):
				return height, nil
			default:
				return 0, fmt.Errorf("reading block %d: %w", height, err)
			}
		}
	}
	return 0, nil
}

// LostEnd returns the block after the last that the files hold, if they show that it was once there or was due to be. Otherwise it
// returns 0. They show it if the newest file is full, or ends in bytes that no slot names. A running replica can seem so for a moment.
func (f Files) LostEnd() (uint64, error) {
	files, err := f.blocks.files()
	if err != nil || len(files) == 0 {
		return 0, err
	}
	last := files[len(files)-1].Last
	empty, unnamed, err := f.blocks.readSlots(last + 1 - segmentBlocks)
	switch {
	case storage.IsDamage(err): // That is for Spoilt to find.
		return 0, nil
	case err != nil:
		return 0, fmt.Errorf("reading the newest file of blocks: %w", err)
	case !empty.covers(only(last)):
		return last + 1, nil
	case unnamed:
		return max(empty[len(empty)-1].First, 1), nil
	}
	return 0, nil
}

// firstFile is a note that only a backup has. It names the oldest block that the backup has ever held.
const firstFile = "first"

// PutFirst writes that note, durably.
func (f Files) PutFirst(height uint64) error { return f.putNote(firstFile, height) }

func (f Files) putNote(name string, height uint64) error {
	var note wire.Writer
	note.U8(notesFormat)
	note.U64(height)
	return storage.Write(f.fs, f.fs.PathJoin(f.dir, name), note)
}

// First is what PutFirst noted, or 0 if there is no good note.
func (f Files) First() uint64 { return f.noted(firstFile) }

// Pruned is the highest floor that the archive has noted, or 0 if it has no good note.
func (f Files) Pruned() uint64 { return f.noted(floorFile) }

func (f Files) noted(name string) uint64 {
	note, err := storage.Read(f.fs, f.fs.PathJoin(f.dir, name))
	r := wire.NewReader(note)
	if err != nil || r.U8() != notesFormat {
		return 0
	}
	return r.U64()
}
