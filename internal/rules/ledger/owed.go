package ledger

import "github.com/kestrel-bridge/kestrel/chain"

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

// Deposited is the sum of an unpaid epoch's refundable deposits.
func (e Epoch) Deposited() uint64 { return e.held }
