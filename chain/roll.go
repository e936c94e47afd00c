package chain

import (
	"crypto/ed25519"

	"github.com/hdevalence/ed25519consensus"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Roll is the leader's word on which seats no replica has heard from. It can only be a block's first
// entry. A block without one wakes every seat, so leaving it out is always safe.
type Roll struct {
	Height uint64 // of its block
	// Restored says that blocks may have been lost, and a rekey with them. Nothing is
	// then confirmed early for a window. Such a roll lists nobody.
	Restored bool
	Absent   []Account // the seats' owners, in rising order
}

// Endorsement is what a seat signs with its playing key: from these inputs it has executed this history.
type Endorsement struct {
	Chain ID
	Epoch uint64
	Terms Hash // names the epoch's constants and guest; those of the genesis have the chain's id
	Start StateRoot
	Inbox Hash
	Span  Span
}

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// Sign endorses with a playing key.
func (e Endorsement) Sign(secret ed25519.PrivateKey) Signature {
	return Signature(ed25519.Sign(secret, e.toSign()))
}

// Verify reports whether a playing key made the signature.
func (e Endorsement) Verify(playing Key, s Signature) bool {
	return ed25519consensus.Verify(playing[:], e.toSign(), s[:])
}

func (e Endorsement) toSign() []byte {
	w := wire.Writer("kestrel endorsement\x00")
	w.B32(e.Chain)
	w.U64(e.Epoch)
	w.B32(e.Terms)
	w.B32(e.Start)
	w.B32(e.Inbox)
	w.B32(e.Span)
	return w
}

// Agreement confirms a claim of the oldest pending epoch at once. It can only be a block's last entry.
type Agreement struct {
	Epoch   uint64
	Span    Span
	Signers []Signer // in the rising order of their seats
}

// Signer is one seat's signature of an Endorsement or a Vote.
type Signer struct {
	Seat      Account
	Signature Signature
}

const signerSize = 4 + ed25519.SignatureSize

// Kind implements Move.
func (Roll) Kind() Kind { return KindRoll }

// Kind implements Move.
func (Agreement) Kind() Kind { return KindAgreement }

func (m Roll) write(w *wire.Writer) {
	w.U64(m.Height)
	w.Bool(m.Restored)
	wire.WriteList(w, m.Absent, Account.Write)
}

func readRoll(r *wire.Reader) Roll { return Roll{r.U64(), r.Bool(), wire.ReadList(r, 4, ReadAccount)} }

func (m Agreement) write(w *wire.Writer) {
	w.U64(m.Epoch)
	w.B32(m.Span)
	writeSigners(w, m.Signers)
}

func readAgreement(r *wire.Reader) Agreement { return Agreement{r.U64(), r.B32(), readSigners(r)} }

func writeSigners(w *wire.Writer, signers []Signer) {
	wire.WriteList(w, signers, func(s Signer, w *wire.Writer) { s.Seat.Write(w); w.Raw(s.Signature[:]) })
}

func readSigners(r *wire.Reader) []Signer {
	return wire.ReadList(r, signerSize, func(r *wire.Reader) Signer {
		s := Signer{Seat: ReadAccount(r)}
		r.Raw(s.Signature[:])
		return s
	})
}

// Write encodes an account's index in 4 bytes.
func (a Account) Write(w *wire.Writer) { w.U32(uint32(a)) }

// ReadAccount reads what Account.Write wrote.
func ReadAccount(r *wire.Reader) Account { return Account(r.U32()) }
