package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A withdrawal may carry quotes. The provider of the first that holds pays the
// recipient at once, out of its own ledger balance, and takes the recipient's place
// when the withdrawal's page is paid. The escrow knows nothing of this until then, so
// it still pays only against a confirmed claim, and only once.
//
// The ledger never learns a balance in Kestrel. But the provider has executed up to
// some recent block, and says what the seller held then. The ledger adds what only it
// can know in time: the most that the seller can have spent since.

// recentBlocks is what the ledger remembers of the newest blocks, each at its height
// modulo their number. It outlives the close of an epoch.
type recentBlocks struct {
	hashes [chain.QuoteBlocks]chain.Hash
	// debits has the most that each sender's messages in a block can have taken from it in
	// Kestrel. The place of the next block is nil between drafts, and no other map ever
	// changes, so copying this struct is enough to save it.
	debits [chain.QuoteBlocks]map[chain.Account]uint64
}

// end notes a finished block. The next takes the place of the oldest debits, which
// only a quote that is now too old could need.
func (r *recentBlocks) end(h chain.Header) {
	r.hashes[h.Height%chain.QuoteBlocks] = h.Hash()
	r.debits[(h.Height+1)%chain.QuoteBlocks] = nil
}

// debit notes a message. The ledger cannot tell whether the guest will accept it, so it
// counts in any case. A sum that wrapped would hide spending behind an overdraft.
func (r *recentBlocks) debit(height uint64, m chain.Message) {
	amount := m.MaxDebit()
	if amount == 0 {
		return
	}
	block := &r.debits[height%chain.QuoteBlocks]
	if *block == nil {
		*block = map[chain.Account]uint64{}
	}
	(*block)[m.Payer()] = saturatingAdd((*block)[m.Payer()], amount)
}

// blockHash is the hash of one of the newest blocks.
func (l *Ledger) blockHash(height uint64) chain.Hash {
	return l.recent.hashes[height%chain.QuoteBlocks]
}

// debitsAfter sums up an account's debits since one of the newest blocks, those in the draft included.
func (l *Ledger) debitsAfter(height uint64, a chain.Account) (sum uint64) {
	for h := height + 1; h <= l.head.Height+1; h++ {
		sum = saturatingAdd(sum, l.recent.debits[h%chain.QuoteBlocks][a])
	}
	return sum
}

// checkQuotes takes the first quote that holds. If none does, the reason is that of
// the last, which is the dearest and so the least likely to be bait.
func checkQuotes(v view, t *terms, quotes []chain.Quote, amount, tip uint64) (reason chain.Reason) {
	for _, q := range quotes {
		reason = checkQuote(v, t, q, amount, tip)
		if reason == chain.OK {
			break
		}
	}
	return reason
}

// checkQuote makes the provider the payer, of the fee and the tip too. So a seller
// needs nothing on the ledger to bid for a place in a block. Those are cents, which a price in another
// asset cannot pay. Its seller pays them then, or it would be spending the provider's dollars.
func checkQuote(v view, t *terms, q chain.Quote, amount, tip uint64) chain.Reason {
	head := v.Height()
	provider, _ := accountOf(v, q.Provider, t.asset) // one without an account has no money either
	var deducted uint64
	if t.asset == 0 {
		deducted = saturatingAdd(t.fee, tip)
	}
	switch {
	case q.Seller != t.source.Index || q.Price > amount || q.Price <= deducted:
		return chain.BadQuote
	case q.Expiry <= head || q.Height == 0 || q.Height > head || head-q.Height >= chain.QuoteBlocks || v.blockHash(q.Height) != q.Block:
		return chain.StaleQuote
	case provider.Balance < q.Price || provider.Balance-q.Price < q.Floor:
		return chain.ProviderDry
	case amount > q.Cover || v.debitsAfter(q.Height, q.Seller) > q.Cover-amount:
		return chain.Uncovered
	}
	if t.sale = (sale{provider.Index, q.Price, q.Price - deducted}); t.asset == 0 {
		t.payer, t.amount = provider, t.sale.arrived
	}
	return chain.OK
}

// sale is what a quote that is taken fixes.
type sale struct {
	buyer          chain.Account
	price, arrived uint64
}

// sell comes after the cents are charged, and just before the withdrawal is admitted.
func (d *Draft) sell(t terms) {
	open, m := d.l.open(), t.message
	sale := chain.Sale{
		Epoch: open.Number, Number: open.Withdrawals, Buyer: t.sale.buyer, To: m.To,
		Amount: m.Amount, Price: t.sale.price, Arrived: t.sale.arrived,
	}
	if t.asset != 0 {
		d.setBalance(sale.Buyer, d.l.AccountAt(sale.Buyer).Balance-sale.Price)
	}
	d.credit(sale.To, sale.Arrived)
	d.used.sales++
	d.outcome.Sales = append(d.outcome.Sales, sale)
	open.sales = append(open.sales, sale)
	open.addSpending(sale)
	spent := open.spent
	d.onUndo(func() {
		spent[sale.Buyer] -= sale.Price
		if spent[sale.Buyer] == 0 {
			delete(spent, sale.Buyer)
		}
	})
}

func (e *Epoch) addSpending(s chain.Sale) {
	if e.spent == nil {
		e.spent = map[chain.Account]uint64{}
	}
	e.spent[s.Buyer] += s.Price
}

// Exposure is what an account has paid for withdrawals of all the epochs that
// are not paid in full, the open one included. So a provider need remember nothing.
func (l *Ledger) Exposure(a chain.Account) (sum uint64) {
	for _, e := range l.after(l.PaidEpoch()) {
		sum = saturatingAdd(sum, e.spent[a])
	}
	return sum
}

// payee is who gets the money for a record of the outbox. The buyer gets it only
// if the record is the withdrawal that it bought. A guest that keeps its contract
// writes no other, and one that does not must not redirect a stranger's money.
func (l *Ledger) payee(epoch uint64, number uint32, r chain.Record) chain.Account {
	sales := l.epoch(epoch).sales
	i, sold := slices.BinarySearchFunc(sales, number, func(s chain.Sale, number uint32) int { return cmp.Compare(s.Number, number) })
	if sold && sales[i].RepaidBy(r) {
		return sales[i].Buyer
	}
	return r.To
}

func (r *recentBlocks) write(w *wire.Writer) {
	for i, debits := range r.debits {
		w.B32(r.hashes[i])
		wire.WriteList(w, slices.Sorted(maps.Keys(debits)), func(a chain.Account, w *wire.Writer) {
			w.U32(uint32(a))
			w.U64(debits[a])
		})
	}
}

func readRecentBlocks(r *wire.Reader) (recent recentBlocks) {
	for i := range recent.debits {
		recent.hashes[i] = r.B32()
		for range r.Len(4 + 8) {
			if recent.debits[i] == nil {
				recent.debits[i] = map[chain.Account]uint64{}
			}
			account := chain.Account(r.U32())
			recent.debits[i][account] = r.U64()
		}
	}
	return recent
}
