package replica

import (
	"encoding/binary"
	"fmt"
	"io"
)

// Streams between replicas are frames: a 32-bit length, then that many bytes.

func writeFrame(w io.Writer, parts ...[]byte) error {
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

func readFrame(r io.Reader, limit int) ([]byte, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(r, prefix[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(prefix[:]))
	if size > limit {
		return nil, fmt.Errorf("a frame of %d bytes, where the limit is %d", size, limit)
	}
	frame := make([]byte, size)
	_, err := io.ReadFull(r, frame)
	return frame, err
}
