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
	options{Extras: ExtrasOf(e.Move).unpriced()}.write(&w)
	digest := sha256.Sum256(w)
	return Intent(digest[:])
}
