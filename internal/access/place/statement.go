package place

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Topic says what a replica's statement is about. It is signed with the statement, so that none can pass for another.
type Topic uint8

// The topics, in the order in which waiting statements are sent.
const (
	OfSeats  Topic = 1 + iota // The keys of the seats, which a head names by their hash.
	OfHead                    // The ledger after a block.
	OfCall                    // The leader's work list.
	OfReport                  // How far a replica has come with a call.
	OfOffer                   // An epoch that the leader is about to commit, for seats that it cannot reach itself.
)

// Statement is a message that a replica has signed, so that anyone may pass it on.
type Statement struct {
	Signer Certificate
	Topic  Topic
	// Serial is higher in each statement than in all that its signer made before.
	Serial    uint64
	Signature [ed25519.SignatureSize]byte
	Body      []byte
}

// State signs a statement for a chain.
func (c Credentials) State(id chain.ID, topic Topic, serial uint64, body []byte) Statement {
	s := Statement{Signer: c.Certificate, Topic: topic, Serial: serial, Body: body}
	copy(s.Signature[:], ed25519.Sign(c.Secret, s.signed(id)))
	return s
}

// Genuine reports whether the authority certified the signer, and the signer made the statement for this chain.
// The caller must also ask its roster, since the signer may have been replaced.
func (s Statement) Genuine(id chain.ID, authority chain.Key) bool {
	return s.Signer.SignedBy(authority) && s.SignedFor(id)
}

// SignedFor is Genuine for a signer whose certificate has been checked already.
func (s Statement) SignedFor(id chain.ID) bool {
	return verify(s.Signer.Key, s.signed(id), s.Signature)
}

func (s Statement) signed(id chain.ID) []byte {
	w := append(make(wire.Writer, 0, 256), "kestrel statement\x00"...)
	w.B32(id)
	s.Signer.Write(&w)
	w.U8(uint8(s.Topic))
	w.U64(s.Serial)
	w.B32(sha256.Sum256(s.Body))
	return w
}

// Write encodes the statement.
func (s Statement) Write(w *wire.Writer) {
	s.Signer.Write(w)
	w.U8(uint8(s.Topic))
	w.U64(s.Serial)
	w.Raw(s.Signature[:])
	w.Bytes(s.Body)
}

// ReadStatement is the inverse of Write. It checks no signature.
func ReadStatement(r *wire.Reader) Statement {
	s := Statement{Signer: ReadCertificate(r), Topic: Topic(r.U8()), Serial: r.U64()}
	r.Raw(s.Signature[:])
	s.Body = r.Bytes()
	return s
}
