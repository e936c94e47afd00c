package machine

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// ErrSnapshot is the error for bytes that WriteTo did not write.
var ErrSnapshot = errors.New("not a snapshot of a machine")

// snapshotHeader starts a snapshot. Each of its tiles follows as a 2-byte id
// and the contents, in order of id. Tiles of zeros are left out.
type snapshotHeader struct {
	Magic     [8]byte
	Root      trace.StateRoot
	Registers trace.Registers
	Tiles     uint32
}

var snapshotMagic = [8]byte([]byte("KSTATE01"))

// WriteTo writes a snapshot of s. Equal states give equal bytes.
func (s *State) WriteTo(w io.Writer) (int64, error) {
	header := snapshotHeader{Magic: snapshotMagic, Root: s.Root(), Registers: s.registers}
	for range s.TileRoots() {
		header.Tiles++
	}
	buf, err := binary.Append(nil, binary.LittleEndian, &header)
	var written int64
	flush := func() {
		var n int
		n, err = w.Write(buf)
		written, buf = written+int64(n), buf[:0]
	}
	s.memory.walk(0, func(id TileID, n *subtree) bool {
		buf = append(binary.LittleEndian.AppendUint16(buf, uint16(id)), n.tile[:]...)
		if len(buf) >= 1<<18 {
			flush()
		}
		return err == nil
	})
	if err == nil {
		flush()
	}
	return written, err
}

// ReadState reads one snapshot, of at most the size of memory, and not a byte
// more. It rehashes everything, so damage is an error; but whoever takes a
// snapshot from another party must still compare Root with the root it wants.
func ReadState(r io.Reader) (*State, error) {
	var header snapshotHeader
	if err := binary.Read(r, binary.LittleEndian, &header); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSnapshot, err)
	}
	if header.Magic != snapshotMagic || header.Tiles >= Tiles {
		return nil, fmt.Errorf("%w: unknown header", ErrSnapshot)
	}
	var entry [2 + TileSize]byte
	r = bufio.NewReaderSize(io.LimitReader(r, int64(header.Tiles)*int64(len(entry))), 1<<18)
	s, last := &State{registers: header.Registers}, TileID(0)
	for range header.Tiles {
		if _, err := io.ReadFull(r, entry[:]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrSnapshot, err)
		}
		id := TileID(binary.LittleEndian.Uint16(entry[:]))
		if id <= last {
			return nil, fmt.Errorf("%w: tile %d is out of order", ErrSnapshot, id)
		}
		s.Write(id.Address(), entry[2:])
		last = id
	}
	if s.Root() != header.Root {
		return nil, fmt.Errorf("%w: its contents do not match its root", ErrSnapshot)
	}
	return s, nil
}
