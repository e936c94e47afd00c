// Package rates is what a move must bid to get into the next block.
//
// Only the leader's pool knows who was left waiting, so it works out each block's
// price of entry (pool/price.go). The leader states the rates in the log, beside the block,
// and so every replica gives the same at the same height. They are advice, and no hash covers them.
//
// The package is pure.
package rates

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// Hold is for how many blocks a price counts. That outlasts a change of leader, whose
// first blocks may be empty, and is short enough for rates to fall soon.
const Hold = 8

// Rates are tips in cents; see api.RatesResponse.
type Rates struct{ Slot, CallUnit, UrgentSlot, WithdrawalSlot, TransferSlot uint64 }

// Recent holds the prices of the last blocks.
type Recent struct {
	prices [Hold]Rates
	next   int
}

// Add takes in one more block's prices.
func (r *Recent) Add(prices Rates) { r.prices[r.next], r.next = prices, (r.next+1)%Hold }

// Going is the highest of each. A call needs a slot too, and so does an urgent move.
func (r *Recent) Going() (going Rates) {
	for _, p := range r.prices {
		going = Rates{
			max(going.Slot, p.Slot), max(going.CallUnit, p.CallUnit, p.Slot), max(going.UrgentSlot, p.UrgentSlot, p.Slot),
			max(going.WithdrawalSlot, p.WithdrawalSlot), max(going.TransferSlot, p.TransferSlot),
		}
	}
	return going
}

// tag starts an entry of the log that has rates before its block. It is no block's version.
const (
	tag        = 0xff
	prefixSize = 1 + 5*8
)

// Prefix puts the rates before an encoded block. If they are all zero the block stands alone.
func (r Rates) Prefix(block []byte) []byte {
	if r == (Rates{}) {
		return block
	}
	w := make(wire.Writer, 0, prefixSize+len(block))
	w.U8(tag)
	w.U64(r.Slot)
	w.U64(r.CallUnit)
	w.U64(r.UrgentSlot)
	w.U64(r.WithdrawalSlot)
	w.U64(r.TransferSlot)
	return append(w, block...)
}

// Cut is the inverse of Prefix.
func Cut(entry []byte) (_ Rates, block []byte) {
	r := wire.NewReader(entry)
	if !r.Holds(prefixSize) || r.U8() != tag {
		return Rates{}, entry
	}
	return Rates{r.U64(), r.U64(), r.U64(), r.U64(), r.U64()}, entry[prefixSize:]
}
