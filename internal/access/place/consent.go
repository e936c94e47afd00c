package place

import (
	"crypto/ed25519"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Action is what the authority allows replicas to do while most of them have no log.
type Action uint8

// The actions.
const (
	ActionFound   Action = 1 // Every log is empty, and the chain begins.
	ActionRecover Action = 2 // The chain goes on from the best log that is left.
)

// Consent is the authority's leave to take an action once. It names a nonce that each replica drew when its
// process started. Whatever changes a disk restarts that process, so a copy of a consent fits no later loss.
type Consent struct {
	Chain  chain.ID
	Action Action
	Boots  []uint64 // These are the replicas' boot nonces, in the order of their places.
	// Term and Index are the end of the best log.
	Term, Index uint64
	// Roster is the newest that the authority knows, since the disks that knew it may be lost.
	Roster    Roster
	Signature [ed25519.SignatureSize]byte
}

// Sign returns the consent with the authority's signature.
func (c Consent) Sign(authority ed25519.PrivateKey) Consent {
	copy(c.Signature[:], ed25519.Sign(authority, c.ToSign()))
	return c
}

// SignedBy reports whether the authority gave the consent.
func (c Consent) SignedBy(authority chain.Key) bool {
	return ed25519.Verify(authority[:], c.ToSign(), c.Signature[:])
}

// ToSign is the message that the authority signs.
func (c Consent) ToSign() []byte {
	encoded := c.Encode()
	return append([]byte("kestrel consent\x00"), encoded[:len(encoded)-len(c.Signature)]...)
}

// Encode returns the consent as it is sent.
func (c Consent) Encode() []byte {
	var w wire.Writer
	w.B32(c.Chain)
	w.U8(uint8(c.Action))
	wire.WriteList(&w, c.Boots, func(boot uint64, w *wire.Writer) { w.U64(boot) })
	w.U64(c.Term)
	w.U64(c.Index)
	c.Roster.Write(&w)
	w.Raw(c.Signature[:])
	return w
}

// DecodeConsent is the inverse of Encode. It does not check the signature.
func DecodeConsent(encoded []byte) (Consent, error) {
	r := wire.NewReader(encoded)
	c := Consent{
		Chain: r.B32(), Action: Action(r.U8()), Boots: wire.ReadList(r, 8, (*wire.Reader).U64),
		Term: r.U64(), Index: r.U64(), Roster: ReadRoster(r),
	}
	r.Raw(c.Signature[:])
	return c, r.Done()
}
