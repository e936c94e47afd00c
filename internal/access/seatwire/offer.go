package seatwire

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Offer shows a seat an epoch that the leader is about to commit, so that the same block can settle and pay it.
// It promises nothing: the block may never be committed, and the sender may be a thief.
//
// A connection has at most one that the seat has not replied to.
type Offer struct {
	Epoch uint64
	Terms chain.Enactment
	Start chain.StateRoot
	// Escrow is what the escrow will hold. Every earlier epoch will have been paid, and nothing else will be owed.
	Escrow   uint64
	Messages uint32
	Packed   []byte   // These are the messages, as partclient.PackColumns gives them.
	Pages    []uint32 // This seat is to prove these.
}

// The limits of an offer. A sound path carries the largest in 16 ms, so it hardly delays a question behind it.
const (
	MaxOfferBytes    = 40 << 10 // of Packed
	MaxOfferMessages = 8192
	MaxOfferPages    = 64
)

// Encode implements Message.
func (o Offer) Encode() (Tag, []byte) {
	w := make(wire.Writer, 0, len(o.Packed)+512)
	o.Write(&w)
	return TagOffer, w
}

// Write is the inverse of ReadOffer.
func (o Offer) Write(w *wire.Writer) {
	w.U64(o.Epoch)
	writeEnactment(w, o.Terms)
	w.B32(o.Start)
	w.U64(o.Escrow)
	w.U32(o.Messages)
	w.Bytes(o.Packed)
	wire.WriteList(w, o.Pages, func(page uint32, w *wire.Writer) { w.U32(page) })
}

// ReadOffer refuses one that passes the limits, or names a page outside the outbox.
func ReadOffer(r *wire.Reader) Offer {
	o := Offer{r.U64(), readEnactment(r), r.B32(), r.U64(), r.U32(), r.Bytes(), wire.ReadList(r, 4, (*wire.Reader).U32)}
	if o.Messages > MaxOfferMessages || len(o.Packed) > MaxOfferBytes || len(o.Pages) > MaxOfferPages {
		r.Fail()
	}
	for _, page := range o.Pages {
		if page >= chain.OutboxPages {
			r.Fail()
		}
	}
	return o
}

// Reply is a move as chain.AppendMove encodes it. A seat replies to an offer with any of the pages that it was asked for, and then
// either with its vote, as a tally with one signer, or with an empty Reply, which passes. Replies need not wait their turn among the answers.
type Reply []byte

// Encode implements Message.
func (r Reply) Encode() (Tag, []byte) { return TagReply, r }
