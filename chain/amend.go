package chain

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/hdevalence/ed25519consensus"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Amend announces terms, in place of any that are pending. One without terms only cancels those. Anyone may send it.
type Amend struct {
	Serial    uint64 // It is one more than that of the last amendment.
	Terms     []byte // from Terms.Encode
	Approvals []Approval
}

// Approval is a council member's signature of what Amend.ToSign returns.
type Approval struct {
	Key       Key
	Signature Signature
}

// Piece supplies a piece of the image that the pending terms name. Anyone may send it.
type Piece struct{ Data []byte }

// Kind implements Move.
func (Amend) Kind() Kind { return KindAmend }

// Kind implements Move.
func (Piece) Kind() Kind { return KindPiece }

// ToSign is the message that each member of the council signs, with plain Ed25519.
func (m Amend) ToSign(chain ID) []byte {
	w := wire.Writer("kestrel amendment\x00")
	w.B32(chain)
	w.U64(m.Serial)
	w.B32(sha256.Sum256(m.Terms))
	return w
}

// Verify reports whether s is a signature of a message.
func (s Approval) Verify(message []byte) bool {
	return ed25519consensus.Verify(s.Key[:], message, s.Signature[:])
}

// SignedBy reports whether m has the signatures of a quorum of the terms' council, and no others.
func (m Amend) SignedBy(t *Terms, chain ID) bool { return t.Approves(m.ToSign(chain), m.Approvals) }

// Approves reports whether a quorum of the terms' council has signed a message, and nobody else has.
func (t *Terms) Approves(message []byte, approvals []Approval) bool {
	signed := map[Key]bool{}
	for _, s := range approvals {
		if signed[s.Key] || !slices.Contains(t.Council, s.Key) || !s.Verify(message) {
			return false
		}
		signed[s.Key] = true
	}
	return len(signed) >= t.Quorum
}

func (m Amend) write(w *wire.Writer) {
	w.U64(m.Serial)
	w.Bytes(m.Terms)
	writeApprovals(w, m.Approvals)
}

func readAmend(r *wire.Reader) Amend { return Amend{r.U64(), r.Bytes(), readApprovals(r)} }

func writeApprovals(w *wire.Writer, all []Approval) {
	wire.WriteList(w, all, func(s Approval, w *wire.Writer) { w.B32(s.Key); w.Raw(s.Signature[:]) })
}

func readApprovals(r *wire.Reader) []Approval {
	return wire.ReadList(r, len(Key{})+ed25519.SignatureSize, func(r *wire.Reader) Approval {
		s := Approval{Key: r.B32()}
		r.Raw(s.Signature[:])
		return s
	})
}

func (m Piece) write(w *wire.Writer) { w.Bytes(m.Data) }

// Amended says where amendments stand. It is zero on a chain that has had none.
type Amended struct {
	Serial     uint64    `json:"serial"`      // of the last amendment
	InForce    Enactment `json:"in_force"`    // the terms of the open epoch
	Pending    Hash      `json:"pending"`     // It is zero if no terms are.
	PiecesLeft uint32    `json:"pieces_left"` // The notice runs only once the pending image is whole.
	NoticeLeft uint64    `json:"notice_left"` // Once no blocks are left, the next epoch to open has the pending terms.
}

const (
	amendedSection  = 5
	stipendsSection = 6
)

// Write writes nothing if a is zero.
func (a Amended) Write(w *wire.Writer) {
	if a != (Amended{}) {
		w.U64(a.Serial)
		w.B32(a.InForce.Terms)
		w.U64(a.InForce.Since)
		w.B32(a.Pending)
		w.U32(a.PiecesLeft)
		w.U64(a.NoticeLeft)
	}
}

// Read is the inverse of Write.
func (a *Amended) Read(r *wire.Reader) {
	if *a = (Amended{r.U64(), Enactment{r.B32(), r.U64()}, r.B32(), r.U32(), r.U64()}); *a == (Amended{}) {
		r.Fail() // An outcome has only one encoding.
	}
}

// Stipend is money that has gone from the fees to the free stake of a defender's seat.
type Stipend struct {
	Account Account `json:"account"`
	Amount  uint64  `json:"amount"`
}

func (o *Outcome) writeStipends(w *wire.Writer) {
	if len(o.Stipends) > 0 {
		wire.WriteList(w, o.Stipends, func(s Stipend, w *wire.Writer) { s.Account.Write(w); w.U64(s.Amount) })
	}
}

func (o *Outcome) readStipends(r *wire.Reader) {
	if o.Stipends = wire.ReadList(r, 4+8, func(r *wire.Reader) Stipend { return Stipend{ReadAccount(r), r.U64()} }); len(o.Stipends) == 0 {
		r.Fail() // An outcome has only one encoding.
	}
}
