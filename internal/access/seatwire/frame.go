package seatwire

import (
	"encoding/binary"
	"errors"

	"github.com/flynn/noise"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// A frame is a header in the clear, and then a tag and a body, encrypted. The header
// holds the length of the rest, and the encryption vouches for it.
const (
	HeaderSize = 2
	// Overhead is what a frame takes besides its body.
	Overhead = HeaderSize + 1 + 16
	// PieceSize is the most that a frame's body may hold.
	PieceSize = 48 << 10
)

// FramedSize is what a message with a body of this length takes in frames, at most.
func FramedSize(body int) int { return body + Overhead*(1+body/PieceSize) }

// FrameSize is the length of the frame that data begins with. Until its header is
// whole, that is the header's length.
func FrameSize(data []byte) int {
	if len(data) < HeaderSize {
		return HeaderSize
	}
	return HeaderSize + int(binary.LittleEndian.Uint16(data))
}

func appendHeader(to []byte, length int) []byte {
	return binary.LittleEndian.AppendUint16(to, uint16(length))
}

// ErrForged reports a frame that the other end of the connection did not seal.
var ErrForged = errors.New("a frame does not decrypt")

// Cipher seals and opens the frames of one connection. Frames must be sent in the order
// in which they were sealed. One goroutine may seal while another opens.
type Cipher struct {
	// Holder is, at a seat's end, the certificate of the only replica that can open and seal the same frames.
	Holder place.Certificate
	// Playing is, at that end, the key that the replica admitted.
	Playing            chain.Key
	sending, receiving *noise.CipherState
}

// Seal appends the frames of a message.
func (c Cipher) Seal(to []byte, m Message) []byte {
	tag, body := m.Encode()
	for len(body) > PieceSize {
		to, body = c.SealFrame(to, TagPiece, body[:PieceSize]), body[PieceSize:]
	}
	return c.SealFrame(to, tag, body)
}

// SealFrame appends one frame, whose body holds at most PieceSize bytes.
func (c Cipher) SealFrame(to []byte, tag Tag, body []byte) []byte {
	to = appendHeader(to, Overhead-HeaderSize+len(body))
	start := len(to)
	to = append(append(to, byte(tag)), body...)
	to, _ = c.sending.Encrypt(to[:start], to[start-HeaderSize:start], to[start:]) // It fails only after 2^64 frames.
	return to
}

// Open decrypts a whole frame in place.
func (c Cipher) Open(frame []byte) (tag Tag, body []byte, err error) {
	plain, err := c.receiving.Decrypt(frame[HeaderSize:HeaderSize], frame[:HeaderSize], frame[HeaderSize:])
	if err != nil || len(plain) == 0 {
		return 0, nil, ErrForged
	}
	return Tag(plain[0]), plain[1:], nil
}
