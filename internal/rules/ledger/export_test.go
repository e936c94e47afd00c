package ledger

import "github.com/kestrel-bridge/kestrel/chain"

// Sold lists the sales of the epochs that have pages still to be paid.
func (l *Ledger) Sold() (sales []chain.Sale) {
	for _, e := range l.epochs {
		sales = append(sales, e.sales...)
	}
	return sales
}
