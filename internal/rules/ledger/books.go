package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Each asset has its own escrow and its own debts, and nothing here reads one asset's to pay another's.

// books are one asset's totals. Dollars keep their escrow in Totals, and what it holds for refunds in the epochs.
type books struct {
	supply, escrow uint64
	debts          debts
	held           []heldDeposits // of the epochs that had any, oldest first; it never changes
}

// heldDeposits is the sum of one epoch's deposits, which may have to be refunded until it is paid.
type heldDeposits struct{ epoch, sum uint64 }

// Books are an asset's totals.
func (l *Ledger) Books(asset chain.AssetNumber) chain.Books {
	b := &l.assets.books[asset]
	if asset == 0 {
		return chain.Books{Supply: b.supply, Escrow: l.totals.Escrow, Debts: b.debts.sum}
	}
	return chain.Books{Asset: asset, Supply: b.supply, Escrow: b.escrow, Debts: b.debts.sum}
}

// books returns an asset's, to be changed.
func (d *Draft) books(asset chain.AssetNumber) *books {
	if !d.ownsBooks {
		d.l.assets.books, d.ownsBooks = slices.Clone(d.l.assets.books), true
	}
	return &d.l.assets.books[asset]
}

// escrow returns an asset's, to be changed.
func (d *Draft) escrow(asset chain.AssetNumber) *uint64 {
	if asset == 0 {
		return &d.l.totals.Escrow
	}
	return &d.books(asset).escrow
}

// payOut moves money from the escrow of an account's asset to that account.
func (d *Draft) payOut(to chain.Account, amount uint64) {
	d.credit(to, amount)
	*d.escrow(d.l.assetOf(to)) -= amount
}

// hold notes a deposit, and forgets the epochs that are paid.
func (b *books) hold(epoch, paid, amount uint64) {
	b.held = slices.DeleteFunc(slices.Clone(b.held), func(h heldDeposits) bool { return h.epoch <= paid })
	if len(b.held) == 0 || b.held[len(b.held)-1].epoch != epoch {
		b.held = append(b.held, heldDeposits{epoch: epoch})
	}
	b.held[len(b.held)-1].sum += amount
}

// escrowAfter is how much of an asset's escrow is not deposits of the epochs after one, which is paid or is the next to be.
// Those may yet be refunded, so no earlier page may take them. A guest that makes no money never needs them.
func (l *Ledger) escrowAfter(asset chain.AssetNumber, epoch uint64) uint64 {
	escrow := l.Books(asset).Escrow
	if asset == 0 {
		for _, later := range l.after(epoch) {
			escrow = left(escrow, later.held)
		}
	}
	for _, h := range l.assets.books[asset].held {
		if h.epoch > epoch {
			escrow = left(escrow, h.sum)
		}
	}
	return escrow
}

// sumDeposits follows the loading of a snapshot.
func (l *Ledger) sumDeposits() {
	for i := range l.epochs {
		e := &l.epochs[i]
		for _, d := range e.deposits {
			if asset := l.assetOf(d.from); asset == 0 {
				e.held += d.amount
			} else {
				l.assets.books[asset].hold(e.Number, 0, d.amount)
			}
		}
	}
}

// reportBooks ends a block. A reader who starts at any block learns every asset's books in time, and no block need list them all.
func (d *Draft) reportBooks() {
	l, before := d.l, d.before.assets.books
	if l.assets.books[0].supply != before[0].supply {
		d.outcome.Books = append(d.outcome.Books, l.Books(0))
	}
	for i := 1; i < l.Assets(); i++ {
		var old books
		if i < len(before) {
			old = before[i]
		}
		now, inTurn := l.Books(chain.AssetNumber(i)), uint64(i) == 1+d.height%uint64(l.Assets()-1)
		if inTurn || now.Supply != old.supply || now.Escrow != old.escrow || now.Debts != old.debts.sum {
			d.outcome.Books = append(d.outcome.Books, now)
		}
	}
}
