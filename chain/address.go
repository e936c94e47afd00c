package chain

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

// An address is a key as people see it: the prefix, then in bech32m (BIP 350) a
// version and the key. Its checksum catches any four wrong characters. That
// matters because a payment to a mistyped key opens an account that nobody owns.
const (
	addressPrefix  = "kes"
	addressVersion = 0
	addressLength  = 63
)

// ErrAddress is the error for text that is not an address.
var ErrAddress = errors.New("not an address")

// String is the key's address.
func (k Key) String() string {
	groups, _ := bech32.ConvertBits(k[:], 8, 5, true) // these fail only for wrong widths
	address, _ := bech32.EncodeM(addressPrefix, append([]byte{addressVersion}, groups...))
	return address
}

// MarshalText writes the key's address.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads an address, in lower case or in capitals. It never
// suggests a correction, since a guess could be someone else's address.
func (k *Key) UnmarshalText(text []byte) error {
	if len(text) != addressLength {
		return fmt.Errorf("%w: one starts with %s1 and has %d characters, but this has %d", ErrAddress, addressPrefix, addressLength, len(text))
	}
	prefix, groups, checksum, err := bech32.DecodeGeneric(string(text))
	switch {
	case !strings.HasPrefix(strings.ToLower(string(text)), addressPrefix+"1") || err == nil && prefix != addressPrefix:
		return fmt.Errorf("%w of this bridge, whose addresses start with %s1", ErrAddress, addressPrefix)
	case errors.As(err, new(bech32.ErrMixedCase)):
		return fmt.Errorf("%w: it mixes capitals and small letters; write it all in small ones", ErrAddress)
	case err != nil || checksum != bech32.VersionM:
		return fmt.Errorf("%w: its checksum fails, so a character is wrong; copy it again", ErrAddress)
	case groups[0] != addressVersion:
		return fmt.Errorf("%w that this program knows: it is of version %d", ErrAddress, groups[0])
	}
	key, err := bech32.ConvertBits(groups[1:], 5, 8, false)
	if err != nil {
		return fmt.Errorf("%w: it has bits to spare after the key", ErrAddress)
	}
	*k = Key(key)
	return nil
}

// SmallOrder reports whether k is one of the eight points of small order, in
// any of their encodings. Nobody holds a secret for such a key, and yet anyone
// can make a signature that passes for it.
//
// It compares bytes, since decoding three million points would add many seconds
// to the start of every replica. A test derives the list from the curve.
func (k Key) SmallOrder() bool {
	k[31] &^= 0x80 // the sign of x, which does not change the order
	return slices.Contains(smallOrderYs, k)
}

var smallOrderYs = []Key{
	{0}, {1}, nearPrime(-1),
	nearPrime(0), nearPrime(1), // 0 and 1 again, not reduced
	Key([]byte("\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05")),
	Key([]byte("\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a")),
}

// nearPrime is 2^255 - 19 + offset, in little-endian order.
func nearPrime(offset int) Key {
	y := Key(slices.Repeat([]byte{0xff}, len(Key{})))
	y[0], y[31] = byte(0xed+offset), 0x7f
	return y
}
