// Package frame cuts a stream into byte strings. A frame is a 32-bit
// little-endian length, and then that many bytes.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// ErrTooLarge reports a frame that is longer than its reader allows.
var ErrTooLarge = errors.New("the frame is too large")

// Write writes the parts as one frame, without copying them.
func Write(w io.Writer, parts ...[]byte) error {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	_, err := w.Write(binary.LittleEndian.AppendUint32(nil, uint32(size)))
	for _, part := range parts {
		if err == nil {
			_, err = w.Write(part)
		}
	}
	return err
}

// Read reads one frame of at most limit bytes, and nothing after it. It
// uses buffer, which may be nil, if the frame fits there. The error is io.EOF
// only if the stream has ended between two frames.
func Read(r io.Reader, buffer []byte, limit int) ([]byte, error) {
	var header [4]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if int64(size) > int64(limit) {
		return nil, fmt.Errorf("%w: it has %d bytes, and the limit is %d", ErrTooLarge, size, limit)
	}
	if cap(buffer) < int(size) {
		buffer = make([]byte, size)
	}
	_, err := io.ReadFull(r, buffer[:size])
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return buffer[:size], err
}
