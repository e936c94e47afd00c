package seatwire

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
	"github.com/flynn/noise"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Purpose is what a connection is for.
type Purpose uint8

// The purposes.
const (
	Play  Purpose = iota // It carries heads, questions and answers.
	Fetch                // It carries downloads.
	// Inquire asks how an epoch was decided. It proves nothing, and is never admitted; see epochresult.go.
	Inquire
	// Inform hands over a certificate that replaces a key. It is never admitted either; see inform.go.
	Inform
	purposes
)

// An initiation is a connection's first packet. It holds a version, a purpose, the key of the seat's owner,
// a process, a ticket and an admission token (admissiontoken.go), then the first message of Noise's KK handshake, and last a MAC of all that,
// under a key that only its playing key and this replica can work out. So a stranger costs the
// replica one hash, and no connection is ever half made: one reply ends the handshake.
//
// A ticket is a number that the replica chooses, and is good once. That makes an initiation
// useless once it has been judged, without trusting anyone's clock. A caller whose ticket
// or MAC is wrong gets a notice, which holds the right ticket and the replica's certificate.
// So a seat needs to know only the authority, and can follow a replica that has a new key.
//
// Whoever holds a path can draw an initiation for any ticket that he names in a notice. But only the two ends can work out
// the next ticket, so of all the initiations that he keeps for one replica and purpose, at most one is ever good.
const (
	version = 10

	// AdmissionTokenOffset is where in an initiation the kernel finds its admission token.
	AdmissionTokenOffset           = 1 + 1 + 32 + 4 + 8
	fieldsSize, noiseSize, macSize = AdmissionTokenOffset + len(AdmissionToken{}), 48, 16
	// InitiationSize is the length of an initiation.
	InitiationSize = fieldsSize + noiseSize + macSize
)

// initiation is the fields at the start of an initiation.
type initiation struct {
	purpose        Purpose
	seat           chain.Key // This is the owner's.
	process        uint32    // See Guest.
	ticket         uint64
	admissionToken AdmissionToken // Only the kernel reads it, unless it is a request for a lobby.
}

func (k initiation) encode() []byte {
	w := wire.Writer{version, byte(k.purpose)}
	w.B32(k.seat)
	w.U32(k.process)
	w.U64(k.ticket)
	w.Raw(k.admissionToken[:])
	return w
}

// readInitiation reads the initiation that a packet begins with.
func readInitiation(packet []byte) (initiation, bool) {
	if len(packet) < InitiationSize || packet[0] != version || Purpose(packet[1]) >= purposes {
		return initiation{}, false
	}
	r := wire.NewReader(packet[1:AdmissionTokenOffset])
	return initiation{Purpose(r.U8()), r.B32(), r.U32(), r.U64(), AdmissionToken(packet[AdmissionTokenOffset:])}, true
}

// Refusal is why a replica turned an initiation away. It is the first byte of the reply,
// which has a frame's header. Nothing vouches for it, so it is only ever a reason to call again.
type Refusal uint8

// The refusals.
const (
	welcome    Refusal = iota // The rest of the reply ends the handshake.
	Unseated                  // The owner holds no seat, as far as this replica knows.
	Unproved                  // The ticket or the MAC is wrong.
	TooSoon                   // The seat has had a connection for this purpose within Timing.Redial.
	Unreadable                // The packet is no initiation of this version.
	inquired                  // The packet was an inquiry, and the rest of the reply is its answer.
	informed                  // The packet was to inform the replica. The reply does not say whether it was believed.
)

func (r Refusal) Error() string {
	switch r {
	case Unseated:
		return "the replica says that this owner holds no seat"
	case Unproved:
		return "the replica does not accept this seat's proof; has its playing key been replaced, or is it of another chain?"
	case TooSoon:
		return "the replica has just admitted another connection of this seat's"
	}
	return "the replica cannot read the first packet; does it run another release?"
}

// notice is the reply to a token request, or to an initiation that is refused.
type notice struct {
	refusal     Refusal
	purpose     Purpose
	ticket      uint64 // The next initiation for that purpose should carry this.
	salt        uint64 // Its admission token should be made with this.
	grant       uint64 // It says which lobby the process has, if any; see AdmissionToken.
	certificate place.Certificate
}

func (n notice) encode() []byte {
	w := wire.Writer{byte(n.refusal), byte(n.purpose)}
	w.U64(n.ticket)
	w.U64(n.salt)
	w.U64(n.grant)
	n.certificate.Write(&w)
	return append(appendHeader(nil, len(w)), w...)
}

func decodeNotice(body []byte) (notice, error) {
	r := wire.NewReader(body)
	n := notice{Refusal(r.U8()), Purpose(r.U8()), r.U64(), r.U64(), r.U64(), place.ReadCertificate(r)}
	if n.purpose >= purposes {
		r.Fail()
	}
	return n, r.Done()
}

// pair is what one end knows of a seat and a replica, once the costly step has been taken.
type pair struct {
	chain  chain.ID
	own    *ecdh.PrivateKey
	other  []byte
	shared []byte // The two keys agree on this.
	macKey [sha256.Size]byte
}

// exchangeKey turns a signing key into the X25519 key with the same secret scalar,
// so that neither the ledger nor a certificate has to carry a second key.
func exchangeKey(secret ed25519.PrivateKey) noise.DHKey {
	scalar := sha512.Sum512(secret.Seed())
	public, _ := exchangePoint(chain.KeyOf(secret)) // The key of a secret is a point.
	return noise.DHKey{Private: scalar[:32], Public: public}
}

func exchangePoint(key chain.Key) ([]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil, fmt.Errorf("reading the key %s: %w", key, err)
	}
	return point.BytesMontgomery(), nil
}

func newPair(id chain.ID, own noise.DHKey, other chain.Key) (*pair, error) {
	point, err := exchangePoint(other)
	if err != nil {
		return nil, err
	}
	secret, _ := ecdh.X25519().NewPrivateKey(own.Private) // Any 32 bytes will do.
	shared, err := agree(secret, point)
	if err != nil {
		return nil, fmt.Errorf("agreeing on a secret with %s: %w", other, err)
	}
	return &pair{id, secret, point, shared, sha256.Sum256(slices.Concat([]byte("kestrel knock\x00"), id[:], shared))}, nil
}

func (p *pair) mac(data []byte) []byte {
	h := hmac.New(sha256.New, p.macKey[:])
	h.Write(data)
	return h.Sum(nil)[:macSize]
}

// nextTicket is the ticket that follows one. An admission token and an initiation are MACs of inputs with other lengths, so neither can give it away.
func (p *pair) nextTicket(spent uint64) uint64 {
	return binary.LittleEndian.Uint64(p.mac(binary.LittleEndian.AppendUint64([]byte("ticket"), spent)))
}

// vouchesFor checks the MAC at the end of an initiation.
func (p *pair) vouchesFor(packet []byte) bool {
	signed := packet[:InitiationSize-macSize]
	return hmac.Equal(p.mac(signed), packet[len(signed):])
}

func (p *pair) handshake(calling bool, k initiation) *noise.HandshakeState {
	h, _ := noise.NewHandshakeState(noise.Config{ // It fails only on a bad pre-shared key, and there is none.
		CipherSuite: noise.NewCipherSuite(&curve{pair: p}, noise.CipherAESGCM, noise.HashSHA256),
		Pattern:     noise.HandshakeKK, Initiator: calling, Prologue: slices.Concat(p.chain[:], k.encode()),
		StaticKeypair: keypairOf(p.own), PeerStatic: p.other,
	})
	return h
}
