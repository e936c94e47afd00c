package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A move does not name its fee, but it does name the newest block that its signer knew, and so the fee that the signer was shown.

// signedAtLowerFee reports whether move_fee has risen since that block. Blocks leave out
// a move's conditions, so this never refuses a move that is being replayed, and needs no edition.
func (l *Ledger) signedAtLowerFee(c chain.Conditions) bool {
	return c.SeenHash != chain.Hash{} && c.SeenHeight < l.feeRaisedAt
}

// quotedAtLowerFee is the same for a sale, whose quotes name blocks. Those are stored, so only Estimate may ask.
// That is enough, since the pool keeps no sale from one block to the next.
func (l *Ledger) quotedAtLowerFee(move chain.Move) bool {
	m, _ := move.(chain.Withdraw)
	return slices.ContainsFunc(m.Quotes, func(q chain.Quote) bool { return q.Height < l.feeRaisedAt })
}

// noteFee ends a block. A rise is forgotten once every move from before it has expired.
func (d *Draft) noteFee() {
	if l := d.l; l.constants.MoveFee > d.before.constants.MoveFee {
		l.feeRaisedAt = d.height
	} else if d.height > l.feeRaisedAt+l.constants.MoveLifetime {
		l.feeRaisedAt = 0
	}
}

func (a *amendments) writeFeeRise(w *wire.Writer) {
	if a.feeRaisedAt > 0 {
		w.U64(a.feeRaisedAt)
	}
}

func (a *amendments) readFeeRise(r *wire.Reader) { a.feeRaisedAt = r.U64() }
