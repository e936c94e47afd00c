package place

import (
	"crypto/ed25519"
	"fmt"
	"math"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Credentials are all that a replica needs to prove its place, and to check the others'.
type Credentials struct {
	Certificate
	Authority chain.Key
	Secret    ed25519.PrivateKey
}

// Draw makes a key and certifies it, for an authority that is also the replica's operator.
func Draw(authority ed25519.PrivateKey, replicas, place uint8, generation uint32) (Credentials, error) {
	_, secret, _ := ed25519.GenerateKey(nil) // The system's randomness does not fail.
	c, err := Certificate{Replicas: replicas, Place: place, Generation: generation, Key: chain.KeyOf(secret)}.Sign(authority)
	return Credentials{c, chain.KeyOf(authority), secret}, err
}

// Found makes an authority, and the first credentials of each place, in order.
func Found(replicas int) (authority ed25519.PrivateKey, all []Credentials, err error) {
	if replicas < 1 || replicas > math.MaxUint8 {
		return nil, nil, fmt.Errorf("a chain needs from 1 to %d replicas, not %d", math.MaxUint8, replicas)
	}
	_, authority, _ = ed25519.GenerateKey(nil) // The system's randomness does not fail.
	all = make([]Credentials, replicas)
	for i := range all {
		all[i], _ = Draw(authority, uint8(replicas), uint8(i+1), 1) // The numbers are in range.
	}
	return authority, all, nil
}
