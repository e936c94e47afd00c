package place

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/chain"
)

// verified is a cache of good signatures. An entry is the digest of a key, a signature and a message, and its first bytes choose its slot.
var verified [1024]atomic.Pointer[[sha256.Size]byte]

// verify gives the answer of ed25519.Verify, but seldom works it out twice for a good signature.
// A process that runs many nodes or seats hears each statement once for each. See journal/cost-of-the-quick-tests.md.
func verify(key chain.Key, message []byte, signature [ed25519.SignatureSize]byte) bool {
	digest := sha256.Sum256(slices.Concat(key[:], signature[:], message))
	slot := &verified[int(binary.LittleEndian.Uint16(digest[:]))%len(verified)]
	if held := slot.Load(); held != nil && *held == digest {
		return true
	}
	good := ed25519.Verify(key[:], message, signature[:])
	if good {
		slot.Store(&digest)
	}
	return good
}
