package chain

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// ReferenceHash is a user move's idempotency key: the hash of the name that its sender gave the
// payment. The ledger saves one move for each sender and reference. Zero means that there is none.
type ReferenceHash [16]byte

// HashReference hashes a payment's name, byte for byte. It is no secret: whoever guesses the name can check it.
func HashReference(sender Key, name string) ReferenceHash {
	digest := sha256.Sum256([]byte("kestrel reference\x00" + string(sender[:]) + name))
	return ReferenceHash(digest[:])
}

// IsZero reports whether there is no reference.
func (h ReferenceHash) IsZero() bool { return h == ReferenceHash{} }

func (h ReferenceHash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h ReferenceHash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *ReferenceHash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return errors.New("a reference's hash has 32 hexadecimal digits")
	}
	if _, err := hex.Decode(h[:], text); err != nil {
		return fmt.Errorf("reading a reference's hash: %w", err)
	}
	return nil
}

// Intent is a digest of what a user move asks for. Two moves with one sender
// and one reference are the same payment if their intents are equal.
type Intent [16]byte

func (i Intent) String() string { return hex.EncodeToString(i[:]) }

// Intent covers what ID does, but for the chain, the sender, the expiry, the salt and the reference.
// So a fast exit has the intent of the plain withdrawal of its amount, whatever its price.
func (e Entry) Intent() Intent {
	w := append(make(wire.Writer, 0, 64), "kestrel intent\x00"...)
	e.writeRequest(&w)
	digest := sha256.Sum256(w)
	return Intent(digest[:])
}

// A user move may have options. Its kind's byte then has the bit hasOptions, and its fields are followed by a byte
// with a bit for each option, and by those options in the order of their bits. An option that is zero is left out.
const (
	hasOptions      = 0x80
	optionReference = 1 << 0

	referenceSize = 1 + len(ReferenceHash{})
)

// writeWithOptions writes the entry's move as an envelope holds it, or with no conditions as a block does.
func (e Entry) writeWithOptions(w *wire.Writer, c Conditions) {
	kindAt := len(*w)
	writeMove(e.Move, w)
	if !e.Reference.IsZero() {
		(*w)[kindAt] |= hasOptions
	}
	e.writeOptions(w, c)
}

func (e Entry) writeOptions(w *wire.Writer, c Conditions) {
	if !e.Reference.IsZero() {
		w.U8(optionReference | c.options())
		w.Raw(e.Reference[:])
		c.write(w)
	}
}

// readWithOptions reads what writeWithOptions wrote. If r has failed afterwards, the move may be nil.
func (e *Entry) readWithOptions(r *wire.Reader, known uint8) {
	first := r.U8()
	kind := Kind(first &^ hasOptions)
	e.Move = readFields(r, kind)
	if first&hasOptions == 0 {
		return
	}
	options := r.U8()
	if options&^known != 0 {
		r.FailUnknown("a move's options", options)
	}
	r.Raw(e.Reference[:])
	e.Conditions = readConditions(r, options)
	if options != optionReference|e.Conditions.options() || e.Reference.IsZero() || kind.Game() {
		r.Fail()
	}
}
