package chain

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Key is an Ed25519 public key, and the name of its account. People see it as
// an address.
type Key [32]byte

// ID names a chain: the digest of its genesis.
type ID [32]byte

// MoveID names a move, whatever its sender offers to pay for it. See Entry.ID.
type MoveID [32]byte

// KeyOf is the account of a private key.
func KeyOf(secret ed25519.PrivateKey) Key { return Key(secret[ed25519.SeedSize:]) }

// Limits on one envelope.
const (
	MaxEnvelopeSize  = 4 << 20
	MaxEnvelopeMoves = 2048
)

// Envelope is one user move, or any number of game moves, under one signature.
type Envelope struct {
	Chain     ID
	Sender    Key
	Expiry    uint64        // the last height at which the moves may be applied
	Salt      uint64        // tells apart moves that are otherwise the same
	Tip       uint64        // a user move's bid for its place in a block, paid on top of its fee
	Reference ReferenceHash // names a user move, unless it is zero
	Moves     []Move
	Signature [ed25519.SignatureSize]byte

	Conditions Conditions // Only a move with a reference has any.
}

// Sign returns the envelope with its sender and signature filled in.
func (e Envelope) Sign(secret ed25519.PrivateKey) Envelope {
	e.Sender = KeyOf(secret)
	copy(e.Signature[:], ed25519.Sign(secret, e.ToSign()))
	return e
}

// ToSign is the message that the sender signs, with plain Ed25519.
func (e Envelope) ToSign() []byte { return signed(e.body()) }

// Encode is the envelope as it is submitted.
func (e Envelope) Encode() []byte { return append(e.body(), e.Signature[:]...) }

func (e Envelope) body() []byte {
	var w wire.Writer
	w.B32(e.Chain)
	w.B32(e.Sender)
	w.U64(e.Expiry)
	w.U64(e.Salt)
	w.U64(e.Tip)
	wire.WriteList(&w, e.Entries(), func(entry Entry, w *wire.Writer) { entry.writeWithOptions(w, e.Conditions) })
	return w
}

func signed(body []byte) []byte {
	digest := sha256.Sum256(body)
	return append([]byte("kestrel envelope\x00"), digest[:]...)
}

// DecodeEnvelope reads an envelope without checking its chain or signature.
func DecodeEnvelope(data []byte) (Envelope, Reason) {
	if len(data) > MaxEnvelopeSize {
		return Envelope{}, Oversized
	}
	r := wire.NewReader(data)
	e := Envelope{Chain: r.B32(), Sender: r.B32(), Expiry: r.U64(), Salt: r.U64(), Tip: r.U64()}
	n := r.Len(minMoveSize)
	if n > MaxEnvelopeMoves {
		return Envelope{}, Oversized
	}
	for range n {
		var read Entry
		read.readWithOptions(r, blockOptions|conditionOptions)
		switch m := read.Move; {
		case m == nil, m.Kind().Leaders(), n > 1 && (!m.Kind().Game() || m.Kind().Amending()):
			return Envelope{}, Malformed
		case !Fits(m):
			return Envelope{}, Oversized
		}
		e.Moves, e.Reference, e.Conditions = append(e.Moves, read.Move), read.Reference, read.Conditions
	}
	r.Raw(e.Signature[:])
	if n == 0 || r.Done() != nil {
		return Envelope{}, Malformed
	}
	return e, OK
}

// Entries are the envelope's moves, each with what was signed along with it.
func (e Envelope) Entries() []Entry {
	entries := make([]Entry, len(e.Moves))
	for i, m := range e.Moves {
		entries[i] = Entry{Sender: e.Sender, Expiry: e.Expiry, Salt: e.Salt, Tip: e.Tip, Reference: e.Reference, Move: m, Conditions: e.Conditions}
	}
	return entries
}

// Entry is a move whose signature has been checked. Blocks hold entries.
type Entry struct {
	Sender    Key
	Expiry    uint64
	Salt      uint64
	Tip       uint64
	Reference ReferenceHash `json:",omitzero"`
	Move      Move

	Conditions Conditions `json:"-"` // An entry that is read from a block has none.
}

// ID names the entry by its sender, its expiry, its salt, what it asks for and its reference. It
// leaves out what the sender would pay to be served: the tip, the quotes for a fast
// exit, the limits on the price of an account and of room, and the allowance and the room
// of a call to an application. The ledger applies an id once, so a sender
// that keeps the expiry and the salt may sign again with other prices at any time, and
// cannot be made to pay twice.
func (e Entry) ID(chain ID) MoveID {
	w := make(wire.Writer, 0, 256)
	w.B32(chain)
	w.B32(e.Sender)
	w.U64(e.Expiry)
	w.U64(e.Salt)
	e.writeRequest(&w)
	options{reference: e.Reference, Extras: ExtrasOf(e.Move).unpriced()}.write(&w)
	return sha256.Sum256(w)
}

// writeRequest writes the move without its prices.
func (e Entry) writeRequest(w *wire.Writer) {
	switch e.Move.Kind() {
	case KindPay, KindWithdraw:
		writeKind(e.Move, w)
		w.B32(Recipient(e.Move).Key)
		w.U64(SumOf(e.Move).Units)
	default:
		writeMove(withoutPrices(e.Move), w)
	}
}

const minEntrySize = 32 + 8 + 8 + 8 + minMoveSize

func (e Entry) write(w *wire.Writer) {
	w.B32(e.Sender)
	w.U64(e.Expiry)
	w.U64(e.Salt)
	w.U64(e.Tip)
	e.writeWithOptions(w, Conditions{})
}

// Size is how many bytes of a block the entry takes.
func (e Entry) Size() int {
	return minEntrySize - minMoveSize + Size(e.Move) + options{reference: e.Reference, Extras: ExtrasOf(e.Move)}.sizeInBlock()
}

func readEntry(r *wire.Reader) Entry {
	e := Entry{Sender: r.B32(), Expiry: r.U64(), Salt: r.U64(), Tip: r.U64()}
	e.readWithOptions(r, blockOptions)
	return e
}
