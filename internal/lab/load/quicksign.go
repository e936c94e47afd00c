package load

import (
	"crypto/sha512"
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Nearly all the cost of a signature is in making its nonce's point. The mix takes its nonces from a table, and so signs ten times as
// fast. Its signatures are valid, and as dear to verify as any. But two with one nonce give the key away, so this is only for keys
// that follow from a public seed. See journal/sustained-load.md.

type nonce struct {
	scalar *edwards25519.Scalar
	point  []byte
}

var nonces = sync.OnceValue(func() []nonce {
	table := make([]nonce, 1<<12)
	for i := range table {
		table[i].scalar = hashToScalar(binary.LittleEndian.AppendUint64([]byte("kestrel load nonce\x00"), uint64(i)))
		table[i].point = new(edwards25519.Point).ScalarBaseMult(table[i].scalar).Bytes()
	}
	return table
})

func hashToScalar(data []byte) *edwards25519.Scalar {
	digest := sha512.Sum512(data)
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // It fails only for another length.
	return scalar
}

// signQuickly is Envelope.Sign for the key of a seed, whose public half is known.
func signQuickly(e chain.Envelope, seed []byte, key chain.Key) chain.Envelope {
	e.Sender = key
	digest, n := sha512.Sum512(seed), nonces()[e.Salt%uint64(len(nonces()))]
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(digest[:32]) // likewise
	challenge := hashToScalar(append(append(append(make([]byte, 0, 128), n.point...), key[:]...), e.ToSign()...))
	copy(e.Signature[:32], n.point)
	copy(e.Signature[32:], challenge.MultiplyAdd(challenge, secret, n.scalar).Bytes())
	return e
}
