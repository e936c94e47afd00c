package place

import (
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// With so many good signatures, a bad one nearly always falls on a slot of the cache that is taken.
func TestAGoodSignatureVouchesForNoOtherKeyMessageOrSignature(t *testing.T) {
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key := chain.KeyOf(secret)
	for i := range 1200 {
		message := []byte{byte(i), byte(i >> 8)}
		signature := [ed25519.SignatureSize]byte(ed25519.Sign(secret, message))
		if !verify(key, message, signature) {
			t.Fatalf("signature %d is refused", i)
		}
		otherKey, otherSignature := key, signature
		otherKey[i%len(key)]++
		otherSignature[i%len(signature)]++
		for again := 0; i > 1100 && again < 2; again++ {
			if verify(otherKey, message, signature) || verify(key, message[:1], signature) || verify(key, message, otherSignature) {
				t.Fatalf("a forgery of signature %d is accepted", i)
			}
		}
	}
}
