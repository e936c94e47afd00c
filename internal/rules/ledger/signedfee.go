package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A move need not name its fee or a block, but it always names its expiry, and that lies at most a lifetime ahead.
// So the expiry bounds how long ago the move was signed. With chain.SignedFees it pays the lowest move_fee that
// has been in force since then, and so never more than its signer was shown.

// formerFee is a move_fee that has been raised. Moves that expire by a height may have been signed under it.
type formerFee struct{ fee, until uint64 }

const formerFeesSection = 20

// moveFee is the fee for one unit of a move with an expiry.
func (l *Ledger) moveFee(expiry uint64) uint64 {
	fee := l.constants.MoveFee
	for _, former := range l.formerFees {
		if expiry <= former.until {
			fee = min(fee, former.fee)
		}
	}
	return fee
}

// noteFormerFee ends a block. It forgets a fee once every move that could pay it has expired.
func (d *Draft) noteFormerFee() {
	l, old := d.l, d.before.constants.MoveFee
	for len(l.formerFees) > 0 && l.formerFees[0].until <= d.height {
		l.formerFees = l.formerFees[1:]
	}
	if l.constants.Has(chain.SignedFees) && l.constants.MoveFee > old {
		l.formerFees = append(slices.Clip(l.formerFees), formerFee{old, d.height + l.constants.MoveLifetime})
	}
}

func (a *amendments) writeFormerFees(w *wire.Writer) {
	if len(a.formerFees) > 0 {
		wire.WriteList(w, a.formerFees, func(f formerFee, w *wire.Writer) { w.U64(f.fee); w.U64(f.until) })
	}
}

func (a *amendments) readFormerFees(r *wire.Reader) {
	a.formerFees = wire.ReadList(r, 8+8, func(r *wire.Reader) formerFee { return formerFee{r.U64(), r.U64()} })
}
