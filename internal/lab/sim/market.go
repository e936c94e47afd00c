package sim

import (
	"math/rand/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Market is what the user's withdrawal of each epoch offers, and who may buy it.
type Market struct {
	Offer     uint64  `json:"offer"`
	Overdraft bool    `json:"overdraft"` // the withdrawal of epoch 1 is one
	Buyers    []Buyer `json:"buyers"`
}

// Buyer is someone with money on the ledger. An honest one names each accepted
// withdrawal once. A foolish one names every withdrawal twice in every buy, for
// ever: overdrafts, and those that are taken, have lapsed or have been paid.
type Buyer struct {
	Foolish bool   `json:"foolish"`
	Balance uint64 `json:"balance"`
	// Delay is how many blocks it lets pass after a withdrawal is saved. With
	// AtPayout it waits for the epoch's confirmation instead, to race the page.
	Delay    uint64 `json:"delay"`
	AtPayout bool   `json:"at_payout"`
}

func drawMarket(rng *rand.Rand) Market {
	m := Market{Offer: pick[uint64](rng, 0, 1, 10, withdrawal-1), Overdraft: rng.IntN(4) == 0}
	for range rng.IntN(4) {
		m.Buyers = append(m.Buyers, Buyer{
			Foolish: rng.IntN(2) == 0, Balance: pick[uint64](rng, withdrawal-10, withdrawal+5, pocketChange, pocketChange),
			Delay: pick[uint64](rng, 0, 0, 1, chain.OfferBlocks-1, chain.OfferBlocks), AtPayout: rng.IntN(4) == 0,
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
	saved         uint64
	sold, settled bool
	payee         chain.Account // the user, or else its buyer
}

// trader is a buyer at work.
type trader struct {
	Buyer
	*outbox
	account chain.Account
	named   uint64 // the last epoch whose withdrawal it has named
}

// trade has each buyer send what it wants to, after the last block.
func (w *world) trade() {
	head := w.ledger.Head()
	for _, t := range w.traders {
		for i, e := range w.exits {
			epoch := uint64(i + 1)
			ready := head.Height >= e.saved+t.Delay
			if t.AtPayout {
				ready = w.ledger.ConfirmedEpoch() >= epoch
			}
			buy := chain.Buy{Height: head.Height, Block: head.Hash(), Epoch: epoch, Numbers: []uint32{0}}
			switch {
			case !ready:
			case t.Foolish && (uint64(len(w.exits)) == 1 || head.Height%2 == epoch%2):
				buy.Numbers = []uint32{0, 0, 1}
				w.send(t.outbox, t.account, buy)
			case !t.Foolish && t.named < epoch && w.Market.trueRecord(epoch).Status == abi.Accepted:
				t.named = epoch
				w.send(t.outbox, t.account, buy)
			}
		}
	}
}

// auditExits keeps its own books of what the user, the buyers and the escrow must
// hold if each withdrawal is paid exactly once, and compares the ledger's with them.
func (w *world) auditExits(b *chain.Block) {
	for range b.Outcome.Messages {
		w.exits = append(w.exits, &exit{saved: b.Height, payee: userAccount})
	}
	for _, e := range b.Entries {
		if e.Move.Kind() == chain.KindBuy {
			buyer, _ := w.ledger.Account(e.Sender)
			w.holds[buyer.Index] -= w.Constants.MoveFee
		}
	}
	for _, p := range b.Outcome.Payouts { // pages come first in a block
		if e := w.exits[p.Epoch-1]; !e.settled && w.Market.trueRecord(p.Epoch).Status == abi.Accepted {
			w.holds[e.payee] += withdrawal
			w.escrowHolds -= withdrawal
		}
		w.exits[p.Epoch-1].settled = true
	}
	for _, sale := range b.Outcome.Sales {
		w.auditSale(sale)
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

func (w *world) auditSale(sale chain.Sale) {
	e, price := w.exits[sale.Epoch-1], withdrawal-w.Market.Offer
	if e.sold || e.settled || w.Market.Offer == 0 || w.ledger.Height() > e.saved+chain.OfferBlocks || w.holds[sale.Buyer] < price {
		w.broke(PaidOnce, "account %d, with %d, bought a withdrawal that stood as %+v", sale.Buyer, w.holds[sale.Buyer], *e)
		return
	}
	e.sold, e.payee = true, sale.Buyer
	w.holds[sale.Buyer] -= price
	w.holds[userAccount] += price
	w.result.Sales++
	if w.Market.trueRecord(sale.Epoch).Status != abi.Accepted {
		w.result.SoldOverdrafts++
	}
}
