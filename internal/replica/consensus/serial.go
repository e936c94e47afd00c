package consensus

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble cannot tell a log whose end was cut off from one that a crash tore. So
// after each sync the store notes that write's serial number in a file of its own.
// The note is not synced, and so may lag, but it is never ahead:
// a log that ends before it has lost a write that was acknowledged.
const serialFile = "serial"

// noteSerial writes the number and its complement, so that a damaged note says nothing.
func noteSerial(note vfs.File, serial uint64) error {
	_, err := note.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, serial), ^serial), 0)
	return err
}

// notedSerial is what the note says, or 0.
func notedSerial(disk vfs.FS, dir string) uint64 {
	f, err := disk.Open(disk.PathJoin(dir, serialFile))
	if err != nil {
		return 0
	}
	defer f.Close()
	var note [16]byte
	if _, err := io.ReadFull(f, note[:]); err != nil || binary.BigEndian.Uint64(note[:]) != ^binary.BigEndian.Uint64(note[8:]) {
		return 0
	}
	return binary.BigEndian.Uint64(note[:])
}
