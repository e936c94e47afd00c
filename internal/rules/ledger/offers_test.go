package ledger_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// The pauper, who is account 2, sells its withdrawals. Alice and Bob buy them.

func forSale(amount, offer uint64) chain.Withdraw {
	return chain.Withdraw{To: pauper, Amount: amount, Offer: offer}
}

// buy is from a buyer that has executed every block so far.
func (w *world) buy(numbers ...uint32) chain.Buy {
	return chain.Buy{Height: w.Height(), Block: w.Head().Hash(), Epoch: 1, Numbers: numbers}
}

func (w *world) holds(key chain.Key, want uint64) {
	w.t.Helper()
	if got := w.balance(key); got != want {
		w.t.Fatalf("after block %d, %c holds %d, want %d", w.Height(), key[0], got, want)
	}
}

// settle confirms the first epoch with these records, and pays their page.
func (w *world) settle(records ...chain.Record) *chain.Block {
	w.t.Helper()
	if w.OpenEpoch() == 1 {
		w.until(closed)
	}
	truth, page := outbox(1, records...)
	w.expect(chain.OK, honest, truth.claim(1))
	w.until(confirmed)
	return w.expect(chain.OK, stranger, page)
}

func TestTheFirstBuyerPaysNowAndIsPaidByThePage(t *testing.T) {
	w, fee := newWorld(t, small()), small().MoveFee
	if b := w.expect(chain.OK, pauper, forSale(500, 20)); !slices.Equal(b.Outcome.Offers, []chain.Offer{{Number: 0, Price: 480}}) {
		t.Fatalf("offers: %+v", b.Outcome.Offers)
	}
	escrow := w.Totals().Escrow
	b, _ := w.try(w.entry(bob, w.buy(0, 0)), w.entry(alice, w.buy(0)))
	sales := []chain.Sale{{Epoch: 1, Buyer: 1, To: 2, Amount: 500, Price: 480}}
	if !slices.Equal(b.Outcome.Sales, sales) || !slices.Equal(w.Sold(), sales) || w.Totals().Escrow != escrow {
		t.Fatalf("sales %+v, escrow %d", b.Outcome.Sales, w.Totals().Escrow)
	}
	w.holds(pauper, 480)
	w.holds(bob, funds-480-fee)
	w.holds(alice, funds-fee) // a buy that wins nothing still pays

	if p := w.settle(accepted(2, 500)).Outcome.Payouts[0]; p.Payee != 1 || p.To != 2 || w.Sold() != nil {
		t.Fatalf("payout %+v", p)
	}
	w.holds(pauper, 480)
	w.holds(bob, funds+20-fee)
}

func TestAWithdrawalThatNobodyBuysIsPaidInFull(t *testing.T) {
	w := newWorld(t, small())
	w.expect(chain.OK, pauper, forSale(500, 20))
	w.settle(accepted(2, 500))
	w.holds(pauper, 500)
}

func TestABuyerIsPaidOnlyForTheRecordThatItBought(t *testing.T) {
	for name, tc := range map[string]struct {
		record        chain.Record
		alice, pauper uint64
	}{
		"an overdraft":      {chain.Record{Status: abi.Overdraft, To: 2, Amount: 500}, funds, 480},
		"another amount":    {accepted(2, 501), funds, 480 + 501},
		"another recipient": {accepted(0, 500), funds + 500, 480},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, small())
			w.expect(chain.OK, pauper, forSale(500, 20))
			w.expect(chain.OK, bob, w.buy(0))
			w.settle(tc.record)
			w.holds(bob, funds-480-small().MoveFee)
			w.holds(alice, tc.alice)
			w.holds(pauper, tc.pauper)
		})
	}
}

func TestPricesThatSumPastTheLargestNumberMintNothing(t *testing.T) {
	w := newWorld(t, small())
	w.try(w.entry(alice, forSale(math.MaxUint64, 1)), w.entry(alice, forSale(103, 1)), w.entry(alice, forSale(funds-101, 1)))
	e := w.entry(bob, w.buy(0, 1, 2))
	if quote, _ := w.Quote(e); quote.Cost != funds {
		t.Errorf("it is quoted at %d", quote.Cost)
	}
	w.try(e) // after its fee and the second offer, it is one cent short of the third
	w.holds(pauper, 102)
}

func TestABuyerMaySpendItsLastCent(t *testing.T) {
	w := newWorld(t, small())
	w.expect(chain.OK, pauper, forSale(funds, small().MoveFee))
	w.expect(chain.OK, bob, w.buy(0))
	w.holds(bob, 0)
}

func TestAnOfferIsLessThanItsAmountAndNoOfferIsNotForSale(t *testing.T) {
	w := newWorld(t, small())
	w.expect(chain.Malformed, pauper, forSale(5, 5))
	w.expect(chain.OK, pauper, forSale(5, 0))
	w.expect(chain.OK, bob, w.buy(0))
	w.holds(pauper, 0)
}

func TestAnOfferLapses(t *testing.T) {
	for blocksLater, want := range map[uint64]uint64{chain.OfferBlocks: 480, chain.OfferBlocks + 1: 0} {
		w := newWorld(t, small())
		w.expect(chain.OK, pauper, forSale(500, 20))
		for w.Height() < blocksLater {
			w.try()
		}
		w.expect(chain.OK, bob, w.buy(0))
		w.holds(pauper, want)
	}
}

func TestABuyNamesARecentBlockOfThisChain(t *testing.T) {
	w := newWorld(t, small())
	w.try()
	before := w.buy(0)
	w.expect(chain.OK, pauper, forSale(500, 20))
	w.expect(chain.OK, bob, before) // its sender cannot have seen the offer
	forked, future, otherEpoch := w.buy(0), w.buy(0), w.buy(0)
	forked.Block[0]++
	future.Height += 3
	otherEpoch.Epoch++
	w.expect(chain.WrongChain, bob, forked)
	w.expect(chain.Early, bob, future)
	w.expect(chain.OK, bob, otherEpoch)
	w.expect(chain.Malformed, bob, w.buy())
	w.expect(chain.Malformed, bob, chain.Buy{Epoch: 1, Numbers: []uint32{0}})
	w.expect(chain.Oversized, bob, w.buy(make([]uint32, chain.MaxBuy+1)...))
	w.holds(pauper, 0)
	for w.Height() < before.Height+chain.OfferBlocks-1 {
		w.try()
	}
	w.expect(chain.OK, bob, before)
	w.expect(chain.Late, bob, before)
}

func TestAnOfferWhosePageIsPaidIsNoLongerForSale(t *testing.T) {
	c := small()
	c.EpochBlocks, c.Window = 1, 8
	w := newWorld(t, c)
	w.expect(chain.OK, pauper, forSale(500, 20))
	if w.settle(accepted(2, 500)); w.Height() >= chain.OfferBlocks {
		t.Fatal("the offer has lapsed anyway")
	}
	w.expect(chain.OK, bob, w.buy(0))
	w.holds(pauper, 500)
}

func TestOffersSalesAndFreeWithdrawalsSurviveASnapshot(t *testing.T) {
	w := newWorld(t, small())
	w.try(w.entry(pauper, forSale(500, 20)), w.entry(alice, forSale(300, 10)))
	second := w.buy(1)
	w.expect(chain.OK, bob, w.buy(0))
	snapshot := w.Snapshot()
	if w.Ledger = w.fresh(); w.Restore(snapshot) != nil || !bytes.Equal(w.Snapshot(), snapshot) {
		t.Fatal("the snapshot does not come back")
	}
	if a, _ := w.Account(pauper); !a.Withdrew {
		t.Error("the free withdrawal was forgotten")
	}
	w.expect(chain.OK, bob, second)
	w.settle(accepted(2, 500), accepted(2, 300))
	w.holds(bob, funds+30-2*small().MoveFee)
}

func TestATipIsPaidOnTopOfTheFee(t *testing.T) {
	w, fee := newWorld(t, small()), small().MoveFee
	tipped := func(sender chain.Key, tip uint64, m chain.Move) chain.Entry {
		e := w.entry(sender, m)
		e.Tip = tip
		return e
	}
	_, got := w.try(
		tipped(alice, 7, forSale(1, 0)), tipped(alice, 0, forSale(1, 0)), // the first leaves the free one unused
		tipped(pauper, 1, forSale(1, 0)),
		tipped(bob, math.MaxUint64, chain.Transfer{To: alice, Amount: 1}),
		tipped(bob, math.MaxUint64-fee, chain.Pay{To: alice, Amount: 1}),
		tipped(honest, 1, anyStory('t').claim(1)))
	if !slices.Equal(got, []chain.Reason{chain.OK, chain.OK, chain.NoFunds, chain.NoFunds, chain.NoFunds, chain.Malformed}) {
		t.Fatal(got)
	}
	w.holds(alice, funds-7-fee)
}

func TestABlockHoldsAtMost2048Buys(t *testing.T) {
	c := small()
	c.BlockMoves, c.MoveFee = 3000, 0
	w := newWorld(t, c)
	w.expect(chain.OK, pauper, forSale(500, 20))
	var entries []chain.Entry
	for range 2049 {
		entries = append(entries, w.entry(bob, w.buy(0)))
	}
	b, reasons := w.try(append(entries, w.entry(bob, chain.Pay{To: alice, Amount: 1}))...)
	if len(b.Entries) != 2049 || reasons[2048] != chain.Busy {
		t.Errorf("the block holds %d moves, and the last buy is answered %v", len(b.Entries), reasons[2048])
	}
}
