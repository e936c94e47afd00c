package seatwire

import (
	"bytes"
	"crypto/ecdh"
	"crypto/subtle"
	"io"

	"github.com/flynn/noise"
)

// curve gives the answers of noise.DH25519, for one handshake. That works out a secret's public key again
// at every use, so each end would make ten scalar multiplications, where this makes four.
type curve struct {
	pair      *pair
	ephemeral *ecdh.PrivateKey
}

func (*curve) DHLen() int     { return noise.DH25519.DHLen() }
func (*curve) DHName() string { return noise.DH25519.DHName() }

func (c *curve) GenerateKeypair(random io.Reader) (_ noise.DHKey, err error) {
	if c.ephemeral, err = ecdh.X25519().GenerateKey(random); err != nil {
		return noise.DHKey{}, err
	}
	return keypairOf(c.ephemeral), nil
}

func (c *curve) DH(secret, public []byte) ([]byte, error) {
	switch {
	case subtle.ConstantTimeCompare(secret, c.pair.own.Bytes()) == 0:
		return agree(c.ephemeral, public)
	case bytes.Equal(public, c.pair.other):
		return c.pair.shared, nil
	}
	return agree(c.pair.own, public)
}

func keypairOf(secret *ecdh.PrivateKey) noise.DHKey {
	return noise.DHKey{Private: secret.Bytes(), Public: secret.PublicKey().Bytes()}
}

// agree refuses a point of low order.
func agree(secret *ecdh.PrivateKey, point []byte) ([]byte, error) {
	public, err := ecdh.X25519().NewPublicKey(point)
	if err != nil {
		return nil, err
	}
	return secret.ECDH(public)
}
