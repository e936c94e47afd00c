// Package roster says which key holds each replica's place.
//
// A ledger has a fixed number of places. The chain's authority, whose key is kept offline,
// gives a place to a key by signing a certificate, and replaces that key by signing another
// with a higher generation. Nothing is logged, since the chain may be halted. Instead each
// replica and each seat keeps a roster of the highest certificate that it has seen for each
// place, and deals with no holder of a lower one.
package roster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Certificate gives a place to a key. It names no address and no date, so a replica
// can move, and a wrong clock cuts nobody off.
type Certificate struct {
	// Replicas is how many places there are. A replica that was told of fewer would take a minority for a quorum.
	Replicas   uint8
	Place      uint8  // It is from 1 to Replicas.
	Generation uint32 // The first is 1.
	Key        chain.Key
	Signature  [ed25519.SignatureSize]byte
}

// CertificateSize is the length of an encoded Certificate.
const CertificateSize = 1 + 1 + 4 + len(chain.Key{}) + ed25519.SignatureSize

// Sign returns the certificate with the authority's signature.
func (c Certificate) Sign(authority ed25519.PrivateKey) (Certificate, error) {
	if err := c.CheckNumbers(); err != nil {
		return c, err
	}
	copy(c.Signature[:], ed25519.Sign(authority, c.ToSign()))
	return c, nil
}

// CheckNumbers refuses a certificate that must not be signed.
func (c Certificate) CheckNumbers() error {
	if c.Place < 1 || c.Place > c.Replicas || c.Generation < 1 {
		return fmt.Errorf("there is no generation %d of replica %d among %d; both count from 1", c.Generation, c.Place, c.Replicas)
	}
	return nil
}

// SignedBy reports whether the authority issued the certificate.
func (c Certificate) SignedBy(authority chain.Key) bool {
	return ed25519.Verify(authority[:], c.ToSign(), c.Signature[:])
}

// ToSign is the message that the authority signs.
func (c Certificate) ToSign() []byte {
	w := wire.Writer("kestrel replica\x00")
	c.Write(&w)
	return w[:len(w)-len(c.Signature)]
}

// replaces reports whether c puts the holder of old out of its place. If the authority
// uses one generation twice, the keys break the tie, so that everyone picks the same holder.
func (c Certificate) replaces(old Certificate) bool {
	return c.Place == old.Place && cmp.Or(cmp.Compare(c.Generation, old.Generation), bytes.Compare(c.Key[:], old.Key[:])) > 0
}

func (c Certificate) String() string {
	return fmt.Sprintf("generation %d of replica %d", c.Generation, c.Place)
}

// Write encodes the certificate.
func (c Certificate) Write(w *wire.Writer) {
	w.U8(c.Replicas)
	w.U8(c.Place)
	w.U32(c.Generation)
	w.B32(c.Key)
	w.Raw(c.Signature[:])
}

// ReadCertificate is the inverse of Write. It does not check the signature.
func ReadCertificate(r *wire.Reader) Certificate {
	c := Certificate{Replicas: r.U8(), Place: r.U8(), Generation: r.U32(), Key: r.B32()}
	r.Raw(c.Signature[:])
	return c
}

// Roster holds at most one certificate for each place, in their order. It is never changed
// once it is made. It holds signatures and not just numbers, since a thief with one replica's
// key could otherwise put every other out, or make its own generation the last.
type Roster []Certificate

// Holder returns the certificate of a place, or the zero one if none has been seen.
func (r Roster) Holder(place uint8) Certificate {
	for _, c := range r {
		if c.Place == place {
			return c
		}
	}
	return Certificate{}
}

// Refuses reports whether a certificate is known to have been replaced.
func (r Roster) Refuses(c Certificate) bool { return r.Holder(c.Place).replaces(c) }

// With returns the roster after it has been told of some certificates, and whether that is
// another one. It gives up at the first forgery, so that a liar costs it one signature.
func (r Roster) With(authority chain.Key, told ...Certificate) (_ Roster, changed bool) {
	if slices.Equal(r, told) { // Nearly every message between replicas tells the same.
		return r, false
	}
	for _, c := range told {
		known := r.Holder(c.Place)
		if known.Place != 0 && !c.replaces(known) {
			continue
		}
		if !c.SignedBy(authority) {
			break
		}
		r = append(slices.DeleteFunc(slices.Clone(r), func(old Certificate) bool { return old == known }), c)
		slices.SortFunc(r, func(a, b Certificate) int { return cmp.Compare(a.Place, b.Place) })
		changed = true
	}
	return r, changed
}

// Write encodes the roster.
func (r Roster) Write(w *wire.Writer) {
	*w = slices.Grow(*w, 4+len(r)*CertificateSize)
	wire.WriteList(w, r, Certificate.Write)
}

// ReadRoster is the inverse of Write. Nothing in the result is checked until it is passed to With.
func ReadRoster(r *wire.Reader) Roster { return wire.ReadList(r, CertificateSize, ReadCertificate) }
