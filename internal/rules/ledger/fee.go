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

// recallFeeRise dates a rise that an earlier release's snapshot does not name, by the opening of its first epoch.
func (l *Ledger) recallFeeRise() {
	for i, next := range l.enacted[1:] {
		first, kept := l.Epoch(next.Since)
		if kept && next.terms.Constants.MoveFee > l.enacted[i].terms.Constants.MoveFee && l.Height() < first.OpenedAt+l.constants.MoveLifetime {
			l.feeRaisedAt = first.OpenedAt - 1
		}
	}
}

func (a *amendments) writeFeeRise(w *wire.Writer) {
	if a.feeRaisedAt > 0 {
		w.U64(a.feeRaisedAt)
	}
}

func (a *amendments) readFeeRise(r *wire.Reader) { a.feeRaisedAt = r.U64() }
