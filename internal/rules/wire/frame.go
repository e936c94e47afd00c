package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// A frame is a byte string on a stream: its 32-bit length, then that many bytes.

// WriteFrame writes the parts as one frame, without copying them.
func WriteFrame(w io.Writer, parts ...[]byte) error {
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

// ReadFrame reads one frame of at most limit bytes, and nothing after it. It
// uses buffer, which may be nil, if the frame fits there. The error is io.EOF
// only if the stream has ended between two frames.
func ReadFrame(r io.Reader, buffer []byte, limit int) ([]byte, error) {
	var size [4]byte
	if _, err := io.ReadFull(r, size[:]); err != nil {
		return nil, err
	}
	return ReadFrameBody(r, buffer, binary.LittleEndian.Uint32(size[:]), limit)
}

// ReadFrameBody is ReadFrame for a caller that has read the length itself.
func ReadFrameBody(r io.Reader, buffer []byte, size uint32, limit int) ([]byte, error) {
	if int64(size) > int64(limit) {
		return nil, fmt.Errorf("%w: a frame of %d bytes, where the limit is %d", ErrMalformed, size, limit)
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
