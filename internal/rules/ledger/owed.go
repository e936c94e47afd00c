package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// OwedPages says of each page of the oldest unpaid epoch, in the order of chain.PagesOf, whether the escrow has
// yet to pay it. That includes the pages that it cannot cover. It is empty unless that epoch is confirmed.
func (l *Ledger) OwedPages() (owed []bool) {
	e := l.epoch(l.PaidEpoch() + 1)
	if e.PagesLeft == 0 {
		return nil
	}
	for _, number := range chain.PagesOf(e.Withdrawals, e.Deposits) {
		owed = append(owed, e.unpaid.has(number))
	}
	return owed
}

// Deposited is the sum of an unconfirmed epoch's deposits. Unless SumsAllDeposits, it leaves out those that cannot be refunded.
func (e Epoch) Deposited() uint64 { return e.held + e.unrefundable }

// SumsAllDeposits reports whether an epoch's Deposited is whole. No rule reads it.
func (l *Ledger) SumsAllDeposits(epoch uint64) bool {
	t := l.TermsOf(epoch)
	return t.Program.Contract >= abi.RefundContract || t.Constants.Continuous() && t.Constants.Has(chain.DepositSums)
}

func (l *Ledger) writeUnrefundable(w *wire.Writer) {
	if slices.ContainsFunc(l.epochs, func(e Epoch) bool { return e.unrefundable > 0 }) {
		for _, e := range l.epochs {
			w.U64(e.unrefundable)
		}
	}
}

func (l *Ledger) readUnrefundable(r *wire.Reader) {
	for i := range l.epochs {
		l.epochs[i].unrefundable = r.U64()
	}
}
