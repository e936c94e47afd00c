package archive

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// The archive keeps three facts about its past that do not follow from its blocks. Each has
// a small file, which starts with notesFormat, and which is absent until there is something to say.
const (
	notesFormat = 1
	floorFile   = "floor"   // the archive may have let go of any block below this; see prune.go
	settledFile = "settled" // every peer has answered without the block below this; see gaps.go
	anchorFile  = "anchor"  // see tie.go
)

type notes struct {
	writing sync.Mutex
	pruned  atomic.Uint64
	settled atomic.Uint64
	// settledOnDisk is what settled was when it was last read or written.
	settledOnDisk atomic.Uint64
	anchored      atomic.Pointer[anchor]
}

func (n *notes) anchor() anchor { return *n.anchored.Load() }

func (a *Archive) loadNotes() error {
	floor, err1 := a.readNote(floorFile)
	at, err2 := a.readNote(anchorFile)
	settled, err3 := a.readNote(settledFile)
	a.notes.pruned.Store(floor.U64())
	a.notes.settled.Store(settled.U64())
	a.notes.settledOnDisk.Store(a.notes.settled.Load())
	a.notes.anchored.Store(&anchor{at.U64(), at.B32()})
	return errors.Join(err1, err2, err3)
}

// readNote returns a reader that gives zeros if the note is missing or damaged.
func (a *Archive) readNote(name string) (*wire.Reader, error) {
	path := a.fs.PathJoin(a.dir, name)
	note, err := storage.Read(a.fs, path)
	if err == nil {
		r := wire.NewReader(note)
		return r, wire.CheckVersion(path, r.U8(), notesFormat)
	}
	if !storage.IsDamage(err) {
		return wire.NewReader(nil), err
	}
	if !errors.Is(err, fs.ErrNotExist) {
		a.Found(name, err)
		_ = a.fs.Remove(path) // If it stays, it is only reported again.
	}
	return wire.NewReader(nil), nil
}

// writeNote stores one note as it stands in memory.
func (a *Archive) writeNote(name string) error {
	a.notes.writing.Lock()
	defer a.notes.writing.Unlock()
	var note wire.Writer
	note.U8(notesFormat)
	settled := a.notes.settled.Load()
	switch name {
	case floorFile:
		note.U64(a.notes.pruned.Load())
	case settledFile:
		note.U64(settled)
	default:
		at := a.notes.anchor()
		note.U64(at.height)
		note.B32(at.hash)
	}
	err := storage.Write(a.fs, a.fs.PathJoin(a.dir, name), note)
	if err == nil && name == settledFile {
		a.notes.settledOnDisk.Store(settled)
	}
	return err
}

// notePruned is called before any block below a floor is deleted. Pruning goes on even if it fails, since the disk may be short of room.
func (a *Archive) notePruned(floor uint64) {
	before := a.notes.pruned.Load()
	if floor <= max(before, 1) {
		return
	}
	a.notes.pruned.Store(floor)
	if err := a.writeNote(floorFile); err != nil {
		a.notes.pruned.Store(before) // The next sweep tries again.
		a.log.Warn("cannot note what has been pruned", "error", err)
	}
}

// noteRefilled is called when the archive is whole. If it has got back blocks that it had
// let go of, it lowers its note, lest damage to those should later pass for pruning.
func (a *Archive) noteRefilled() {
	floor := a.Floor()
	if floor >= a.notes.pruned.Load() {
		return
	}
	a.notes.pruned.Store(floor)
	if err := a.writeNote(floorFile); err != nil {
		a.log.Warn("cannot note what has been fetched again", "error", err)
	}
}

// noteSettled writes that note if it has changed. If that fails, the next sweep tries again.
func (a *Archive) noteSettled() {
	if a.notes.settled.Load() == a.notes.settledOnDisk.Load() {
		return
	}
	if err := a.writeNote(settledFile); err != nil {
		a.log.Warn("cannot note what no peer has", "error", err)
	}
}

func (a *Archive) noteAnchor(at anchor) error {
	a.notes.anchored.Store(&at)
	return a.writeNote(anchorFile)
}

// checkNotes writes again each note that a restart would not find.
func (a *Archive) checkNotes() {
	due := map[string]bool{floorFile: a.notes.pruned.Load() > 0, settledFile: a.notes.settledOnDisk.Load() > 0, anchorFile: a.notes.anchor().height > 0}
	for name, due := range due {
		a.notes.writing.Lock() // A note that is being written for the first time is not missing.
		damage := storage.Check(a.fs, a.fs.PathJoin(a.dir, name))
		a.notes.writing.Unlock()
		if !due || !storage.IsDamage(damage) {
			continue
		}
		a.Found(name, damage)
		if err := a.writeNote(name); err != nil {
			a.log.Warn("cannot write a note again", "file", name, "error", err)
		}
	}
}
