// Package batchverify checks eight Ed25519 signatures at once, one in each lane of the processor's vector instructions (AVX-512 IFMA).
// It follows ZIP 215, so its results are those of package ed25519consensus, only sooner. It handles no secret, and does not run in constant time.
//
// It holds assembly, so the rules and the client must not import it. See journal/signatures-in-lanes.md.
package batchverify

// Lanes is how many signatures are checked at once.
const Lanes = 8

// Signed is a message with its signature.
type Signed struct {
	Key       [32]byte
	Message   []byte
	Signature [64]byte
}
