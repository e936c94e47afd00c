package sim

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Market is who quotes for the user's withdrawal of each epoch. The user carries
// their quotes in this order, and goes the free way if none holds.
type Market struct {
	Overdraft bool    `json:"overdraft"` // the withdrawal of epoch 1 is one
	Buyers    []Buyer `json:"buyers"`
}

// Buyer is someone with money on the ledger. An honest one quotes only for what is
// covered, and a foolish one for overdrafts too.
type Buyer struct {
	Foolish bool   `json:"foolish"`
	Balance uint64 `json:"balance"`
	Price   uint64 `json:"price"`
	Floor   uint64 `json:"floor"`
	Age     uint64 `json:"age"` // how many blocks it is behind
}

func drawMarket(rng *rand.Rand) Market {
	m := Market{Overdraft: rng.IntN(4) == 0}
	for range rng.IntN(chain.MaxQuotes + 1) {
		m.Buyers = append(m.Buyers, Buyer{
			Foolish: rng.IntN(2) == 0, Balance: pick[uint64](rng, withdrawal-10, withdrawal+5, pocketChange, pocketChange),
			Price: pick[uint64](rng, 1, 2, withdrawal-10, withdrawal, withdrawal+1), Floor: pick[uint64](rng, 0, 0, 5, 6, math.MaxUint64),
			Age: pick[uint64](rng, 0, 0, 1, chain.QuoteBlocks-1, chain.QuoteBlocks),
		})
	}
	return m
}

// trueRecord is what execution makes of an epoch's one withdrawal.
func (m Market) trueRecord(epoch uint64) chain.Record {
	r := chain.Record{Status: abi.Accepted, To: userAccount, Amount: withdrawal}
	if m.Overdraft && epoch == 1 {
		r.Status = abi.Overdraft
	}
	return r
}

// exit is what has become of one epoch's withdrawal.
type exit struct {
	settled bool
	payee   chain.Account // the user, or else its buyer
}

// withdraw has the user make the open epoch's withdrawal. A quote must rest on a block,
// so with buyers about it waits for the first. It tries their quotes once in each epoch.
func (w *world) withdraw() {
	head, epoch := w.ledger.Height(), w.ledger.OpenEpoch()
	move := chain.Withdraw{To: keyOf(userAccount), Amount: withdrawal}
	if len(w.Market.Buyers) > 0 && w.quotedIn < epoch {
		if head == 0 {
			return
		}
		w.quotedIn = epoch
		for i, b := range w.Market.Buyers {
			q := chain.Quote{Provider: keyOf(w.firstBuyer + chain.Account(i)), Price: b.Price, Expiry: head + 1, Cover: escrow, Floor: b.Floor}
			q.Height = head - min(b.Age, head-1)
			q.Block = w.hashes[q.Height-1]
			if !b.Foolish && w.Market.trueRecord(epoch).Status != abi.Accepted {
				q.Cover = withdrawal - 1
			}
			move.Quotes = append(move.Quotes, q)
		}
	}
	w.send(w.user, userAccount, move)
}

// auditExits keeps its own books of what the user, the buyers and the escrow must
// hold if each withdrawal is paid exactly once, and compares the ledger's with them.
func (w *world) auditExits(b *chain.Block) {
	w.hashes = append(w.hashes, b.Hash())
	for _, p := range b.Outcome.Payouts { // pages come first in a block
		e := w.exits[p.Epoch-1]
		if !e.settled && w.Market.trueRecord(p.Epoch).Status == abi.Accepted {
			w.holds[e.payee] += withdrawal
			w.escrowHolds -= withdrawal
		}
		e.settled = true
	}
	for _, e := range b.Entries {
		if m, ok := e.Move.(chain.Withdraw); ok {
			w.exits = append(w.exits, &exit{payee: w.auditSale(b, m.Quotes)})
		}
	}
	if escrow := w.ledger.Totals().Escrow; escrow != w.escrowHolds {
		w.broke(PaidOnce, "the escrow holds %d, and not %d", escrow, w.escrowHolds)
	}
	for account := range chain.Account(w.ledger.Accounts()) {
		if want, ok := w.holds[account]; ok && w.ledger.AccountAt(account).Balance != want {
			w.broke(PaidOnce, "account %d holds %d, and not %d", account, w.ledger.AccountAt(account).Balance, want)
		}
	}
}

// auditSale returns who is owed a withdrawal that a block has saved with these quotes.
func (w *world) auditSale(b *chain.Block, quotes []chain.Quote) chain.Account {
	if len(quotes) == 0 {
		return userAccount
	}
	i := slices.IndexFunc(quotes, func(q chain.Quote) bool {
		buyer, _ := w.ledger.Account(q.Provider)
		cash := w.holds[buyer.Index]
		return q.Price > w.Constants.MoveFee && q.Price <= min(withdrawal, cash) && cash-q.Price >= q.Floor &&
			q.Cover >= withdrawal && b.Height <= q.Height+chain.QuoteBlocks
	})
	if i < 0 {
		w.broke(PaidOnce, "a withdrawal was saved, although none of its quotes held: %+v", quotes)
		return userAccount
	}
	buyer := w.firstBuyer + chain.Account(i)
	w.holds[buyer] -= quotes[i].Price
	w.holds[userAccount] += quotes[i].Price - w.Constants.MoveFee
	w.result.Sales++
	if w.Market.trueRecord(b.Outcome.Epoch).Status != abi.Accepted {
		w.result.SoldOverdrafts++
	}
	return buyer
}
