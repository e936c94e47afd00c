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

// market returns a world with a block for quotes to rest on.
func market(t *testing.T, c chain.Constants) *world {
	w := newWorld(t, c)
	w.try()
	return w
}

// quote is from a provider that has executed every block so far.
func (w *world) quote(provider chain.Key, price, cover uint64) chain.Quote {
	return chain.Quote{Provider: provider, Seller: 2, Price: price, Height: w.Height(), Block: w.Head().Hash(), Expiry: math.MaxUint64, Cover: cover}
}

func selling(amount uint64, quotes ...chain.Quote) chain.Withdraw {
	return chain.Withdraw{To: pauper, Amount: amount, Quotes: quotes}
}

func (w *world) tipped(sender chain.Key, tip uint64, m chain.Move) chain.Entry {
	e := w.entry(sender, m)
	e.Tip = tip
	return e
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

func TestTheFirstQuoteThatHoldsPaysNowAndItsProviderIsPaidByThePage(t *testing.T) {
	w, fee := market(t, small()), small().MoveFee
	escrow := w.Totals().Escrow
	b, _ := w.try(w.tipped(pauper, 3, selling(500, w.quote(honest, 499, 500), w.quote(bob, 480, 500), w.quote(alice, 490, 500))))
	sales := []chain.Sale{{Epoch: 1, Buyer: 1, To: 2, Amount: 500, Price: 480, Arrived: 477 - fee}}
	if !slices.Equal(b.Outcome.Sales, sales) || !slices.Equal(w.Sold(), sales) || w.Totals().Escrow != escrow || w.Totals().Fees != 3+fee {
		t.Fatalf("sales %+v, totals %+v", b.Outcome.Sales, w.Totals())
	}
	w.holds(pauper, 477-fee)
	w.holds(bob, funds-480)
	w.holds(alice, funds)
	if w.until(closed); w.Exposure(1) != 480 || w.Exposure(0) != 0 {
		t.Errorf("the exposures are %d and %d", w.Exposure(1), w.Exposure(0))
	}
	if p := w.settle(accepted(2, 500)).Outcome.Payouts[0]; p.Payee != 1 || p.To != 2 || w.Sold() != nil || w.Exposure(1) != 0 {
		t.Fatalf("payout %+v", p)
	}
	w.holds(pauper, 477-fee)
	w.holds(bob, funds+20)
}

func TestABuyerIsPaidOnlyForTheRecordThatItBought(t *testing.T) {
	for name, tc := range map[string]struct {
		records       []chain.Record
		alice, pauper uint64
	}{
		"an overdraft":       {[]chain.Record{{Status: abi.Overdraft, To: 2, Amount: 500}}, funds, 479},
		"another amount":     {[]chain.Record{accepted(2, 501)}, funds, 479 + 501},
		"another recipient":  {[]chain.Record{accepted(0, 500)}, funds + 500, 479},
		"another withdrawal": {[]chain.Record{{Status: abi.Overdraft}, accepted(2, 500)}, funds, 479 + 500},
	} {
		t.Run(name, func(t *testing.T) {
			w := market(t, small())
			w.try(w.entry(pauper, selling(500, w.quote(bob, 480, 500))), w.entry(pauper, selling(500)))
			w.settle(tc.records...)
			w.holds(bob, funds-480)
			w.holds(alice, tc.alice)
			w.holds(pauper, tc.pauper)
		})
	}
}

func TestEachTermOfAQuoteHoldsToTheCent(t *testing.T) {
	for name, tc := range map[string]struct {
		edit func(*chain.Quote)
		want chain.Reason
	}{
		"as it is":                          {func(*chain.Quote) {}, chain.OK},
		"for another seller":                {func(q *chain.Quote) { q.Seller = 0 }, chain.BadQuote},
		"for the whole amount":              {func(q *chain.Quote) { q.Price = 500 }, chain.OK},
		"for more than the amount":          {func(q *chain.Quote) { q.Price = 501 }, chain.BadQuote},
		"leaving a cent":                    {func(q *chain.Quote) { q.Price = 5 }, chain.OK},
		"leaving nothing":                   {func(q *chain.Quote) { q.Price = 4 }, chain.BadQuote},
		"expiring with this block":          {func(q *chain.Quote) { q.Expiry = 2 }, chain.OK},
		"expired":                           {func(q *chain.Quote) { q.Expiry = 1 }, chain.StaleQuote},
		"long expired":                      {func(q *chain.Quote) { q.Expiry = 0 }, chain.StaleQuote},
		"on a block so high that it wraps":  {func(q *chain.Quote) { q.Height, q.Block = math.MaxUint64-1, chain.Hash{} }, chain.StaleQuote},
		"on another chain's block":          {func(q *chain.Quote) { q.Block[0]++ }, chain.StaleQuote},
		"on a block to come":                {func(q *chain.Quote) { q.Height += chain.QuoteBlocks }, chain.StaleQuote},
		"on no block":                       {func(q *chain.Quote) { q.Height, q.Block = 0, chain.Hash{} }, chain.StaleQuote},
		"down to the floor":                 {func(q *chain.Quote) { q.Floor = funds - 480 }, chain.OK},
		"below the floor":                   {func(q *chain.Quote) { q.Floor = funds - 479 }, chain.ProviderDry},
		"with a floor that would wrap":      {func(q *chain.Quote) { q.Floor = math.MaxUint64 }, chain.ProviderDry},
		"from a provider with no money":     {func(q *chain.Quote) { q.Provider = honest }, chain.ProviderDry},
		"from a provider with no account":   {func(q *chain.Quote) { q.Provider = stranger }, chain.ProviderDry},
		"with a cover that is a cent short": {func(q *chain.Quote) { q.Cover = 499 }, chain.Uncovered},
	} {
		w := market(t, small())
		q := w.quote(bob, 480, 500)
		tc.edit(&q)
		if _, got := w.try(w.tipped(pauper, 3, selling(500, q))); got[0] != tc.want {
			t.Errorf("a quote %s is answered %s, want %s", name, got[0].String(), tc.want.String())
		}
	}
	w := market(t, small())
	q := w.quote(bob, 480, 500)
	_, got := w.try(w.tipped(pauper, math.MaxUint64, selling(500, q)), w.entry(pauper, selling(500, q, q, q, q, q)),
		w.entry(pauper, chain.Withdraw{To: stranger, Amount: 500, Quotes: []chain.Quote{q}}))
	if !slices.Equal(got, []chain.Reason{chain.BadQuote, chain.Oversized, chain.UnknownAccount}) {
		t.Errorf("a tip that would wrap, five quotes and an unknown recipient are answered %v", got)
	}
}

// Alice sells here, since she can pay for her other moves. The gap takes each case across the close of an epoch.
func TestAQuoteCountsAllThatItsSellerMayHaveSpentSince(t *testing.T) {
	transfer := func(amount uint64) chain.Move { return chain.Transfer{To: bob, Amount: amount} }
	for name, tc := range map[string]struct {
		since []chain.Move
		want  chain.Reason
	}{
		"what the cover allows": {[]chain.Move{transfer(60), selling(40)}, chain.OK},
		"a cent more":           {[]chain.Move{transfer(60), selling(41)}, chain.Uncovered},
		"a sum that would wrap": {[]chain.Move{transfer(600), transfer(math.MaxUint64 - 599)}, chain.Uncovered},
		"a call":                {[]chain.Move{chain.Call{Allowance: abi.BasicAllowance}}, chain.Uncovered},
		"ledger money":          {[]chain.Move{chain.Deposit{To: bob, Amount: 600}, chain.Pay{To: bob, Amount: 600}}, chain.OK},
	} {
		for _, gap := range []int{0, 1, chain.QuoteBlocks - 1} {
			w := newWorld(t, small())
			w.expect(chain.OK, alice, transfer(math.MaxUint64)) // which the provider has executed
			q := w.quote(bob, 480, 600)
			q.Seller = 0
			entries := []chain.Entry{w.entry(bob, transfer(600))}
			for _, m := range tc.since {
				entries = append(entries, w.entry(alice, m))
			}
			for range gap {
				w.try(entries...)
				entries = nil
			}
			snapshot := w.Snapshot()
			if w.Ledger = w.fresh(); w.Restore(snapshot) != nil {
				t.Fatal("the snapshot does not come back")
			}
			if _, got := w.try(append(entries, w.entry(alice, selling(500, q)))...); got[len(got)-1] != tc.want {
				t.Errorf("%d blocks after %s, a sale is answered %v", gap, name, got)
			}
		}
	}
}

func TestAQuoteGoesStaleAndOldSpendingIsForgotten(t *testing.T) {
	w := market(t, small())
	old := w.quote(bob, 5, 20)
	w.expect(chain.OK, pauper, selling(10))
	for w.Height() < chain.QuoteBlocks {
		w.try()
	}
	w.expect(chain.OK, pauper, selling(10, old))
	w.expect(chain.OK, pauper, selling(10, w.quote(bob, 5, 10))) // this block takes the place of the first withdrawal's
	old.Cover = math.MaxUint64
	w.expect(chain.StaleQuote, pauper, selling(10, old))
	old.Height, old.Block = w.Height()-chain.QuoteBlocks, w.Head().Hash() // which has taken that block's place
	w.expect(chain.StaleQuote, pauper, selling(10, old))
	w.expect(chain.StaleQuote, pauper, selling(10, old)) // and still has
}

func TestAProviderMaySpendItsLastCentAndNoMore(t *testing.T) {
	w := market(t, small())
	dear := w.quote(bob, funds+1, 2*funds)
	w.try(w.entry(pauper, selling(2*funds, dear, w.quote(alice, funds, 2*funds))))
	w.holds(bob, funds)
	w.holds(alice, 0)
}

func TestDebitsCountInEveryBlockSinceAQuotesOwn(t *testing.T) {
	w := market(t, small())
	q := w.quote(bob, 480, 500)
	w.try()
	w.expect(chain.OK, pauper, selling(1))
	w.expect(chain.Uncovered, pauper, selling(500, q))
}

func TestSalesOfTwoEpochsExposeTheirBuyerUntilEachIsPaid(t *testing.T) {
	w := market(t, small())
	w.expect(chain.OK, pauper, selling(500, w.quote(bob, 480, funds)))
	w.until(closed)
	b, _ := w.try(w.entry(pauper, chain.Withdraw{To: alice, Amount: 300, Quotes: []chain.Quote{w.quote(bob, 290, funds)}}),
		w.entry(pauper, selling(200, w.quote(bob, 190, funds))))
	if want := (chain.Sale{Epoch: 2, Buyer: 1, Amount: 300, Price: 290, Arrived: 289}); b.Outcome.Sales[0] != want || w.Exposure(1) != 960 {
		t.Fatalf("the sale is %+v, and the exposure %d", b.Outcome.Sales[0], w.Exposure(1))
	}
	w.settle(accepted(2, 500))
	if w.Exposure(1) != 480 {
		t.Fatalf("with the first epoch paid, the exposure is %d", w.Exposure(1))
	}
	w.until(closed)
	truth, page := outbox(2, accepted(0, 300), chain.Record{Status: abi.Overdraft, To: 2, Amount: 200})
	w.expect(chain.OK, honest, truth.claim(2))
	w.until(confirmed)
	if p := w.expect(chain.OK, stranger, page).Outcome.Payouts; p[0].Payee != 1 || p[1].Payee != 2 || w.Exposure(1) != 0 {
		t.Fatalf("the payouts are %+v, and the exposure %d", p, w.Exposure(1))
	}
}

// The world undoes each draft before it applies the block, and checks the exposures against the sales in between.
func TestASaleThatIsUndoneLeavesEachExposureToTheCent(t *testing.T) {
	c := small()
	c.MoveFee = 0
	w := market(t, c)
	w.expect(chain.OK, pauper, selling(1, w.quote(bob, 1, funds)))
	w.expect(chain.OK, pauper, selling(5, w.quote(bob, 5, funds)))
	w.expect(chain.OK, pauper, selling(7, w.quote(alice, 7, funds)))
	if w.Exposure(0) != 7 || w.Exposure(1) != 6 {
		t.Fatalf("the exposures are %d and %d", w.Exposure(0), w.Exposure(1))
	}
}

// Once their ids are forgotten the sales are most of the snapshot, which the world restores after every block.
func TestASnapshotOfLittleButSalesIsRestored(t *testing.T) {
	c := small()
	c.MoveLifetime = 10
	w := market(t, c)
	var entries []chain.Entry
	for range 500 {
		entries = append(entries, w.entry(pauper, selling(2, w.quote(bob, 2, funds))))
	}
	for w.try(entries...); w.Height() < 15; {
		w.try()
	}
	if len(w.Sold()) != len(entries) {
		t.Fatalf("%d were sold", len(w.Sold()))
	}
}

func TestDebitsInSeveralBlocksCannotWrap(t *testing.T) {
	w := market(t, small())
	q := w.quote(bob, 480, 600)
	q.Seller = 0
	w.expect(chain.OK, alice, selling(600))
	w.expect(chain.OK, alice, selling(math.MaxUint64-599))
	w.expect(chain.Uncovered, alice, selling(500, q))
}

func TestOneQuoteServesUntilItsCoverOrItsFloorIsReached(t *testing.T) {
	w := market(t, small())
	covers, floors := w.quote(bob, 480, 1000), w.quote(alice, 480, funds)
	floors.Floor = funds - 480
	_, got := w.try(w.entry(pauper, selling(500, covers)), w.entry(pauper, selling(500, covers)), w.entry(pauper, selling(500, covers)),
		w.entry(pauper, selling(500, floors)), w.entry(pauper, selling(500, covers, floors)))
	if !slices.Equal(got, []chain.Reason{chain.OK, chain.OK, chain.Uncovered, chain.OK, chain.ProviderDry}) {
		t.Fatal(got)
	}
}

func TestARefusedSaleCanGoTheFreeWayUnderItsIDButNotBoth(t *testing.T) {
	w := market(t, small())
	w.expect(chain.OK, pauper, selling(2, w.quote(bob, 2, 2))) // which leaves the free withdrawal unused
	dry := w.entry(pauper, selling(500, w.quote(honest, 480, 500)))
	free, sold := dry, dry
	free.Move, sold.Move = selling(500), selling(500, w.quote(bob, 480, funds))
	if _, got := w.try(dry, free, sold); !slices.Equal(got, []chain.Reason{chain.ProviderDry, chain.OK, chain.Duplicate}) {
		t.Fatal(got)
	}
	w.holds(pauper, 1)
}

func TestSalesAndFreeWithdrawalsSurviveASnapshot(t *testing.T) {
	w := market(t, small())
	w.try(w.entry(pauper, selling(300)), w.entry(pauper, selling(500, w.quote(bob, 480, funds))))
	snapshot := w.Snapshot()
	if w.Ledger = w.fresh(); w.Restore(snapshot) != nil || !bytes.Equal(w.Snapshot(), snapshot) {
		t.Fatal("the snapshot does not come back")
	}
	w.expect(chain.OK, pauper, selling(100, w.quote(bob, 90, funds)))
	if a, _ := w.Account(pauper); !a.Withdrew || w.Exposure(1) != 570 {
		t.Errorf("the pauper is %+v, and the provider's exposure %d", a, w.Exposure(1))
	}
	w.settle(accepted(2, 300), accepted(2, 500), accepted(2, 100))
	w.holds(bob, funds+30)
}

func TestATipIsPaidOnTopOfTheFee(t *testing.T) {
	w, fee := newWorld(t, small()), small().MoveFee
	_, got := w.try(
		w.tipped(alice, 7, selling(1)), w.tipped(alice, 0, selling(1)), // the first leaves the free one unused
		w.tipped(pauper, 1, selling(1)),
		w.tipped(bob, math.MaxUint64, chain.Transfer{To: alice, Amount: 1}),
		w.tipped(bob, math.MaxUint64-fee, chain.Pay{To: alice, Amount: 1}),
		w.tipped(honest, 1, anyStory('t').claim(1)))
	if !slices.Equal(got, []chain.Reason{chain.OK, chain.OK, chain.NoFunds, chain.NoFunds, chain.NoFunds, chain.Malformed}) {
		t.Fatal(got)
	}
	w.holds(alice, funds-7-fee)
}

// If a sum that wrapped were taken for the cost, a payment would make money.
func TestNoTipAndAmountWrapToACostThatCanBePaid(t *testing.T) {
	w := newWorld(t, small())
	for _, tip := range []uint64{0, math.MaxUint64 - 50, math.MaxUint64} {
		for _, amount := range []uint64{funds, math.MaxUint64 - 20, math.MaxUint64} {
			if _, reasons := w.try(w.tipped(alice, tip, chain.Pay{To: stranger, Amount: amount, MaxAccountFee: funds})); reasons[0] != chain.NoFunds {
				t.Fatalf("a payment of %d with a tip of %d is answered %s", amount, tip, reasons[0].String())
			}
		}
	}
}

func TestABlockHoldsAtMost4096Sales(t *testing.T) {
	c := small()
	c.BlockMoves, c.TraceBits = 5000, 24
	w := market(t, c)
	var entries []chain.Entry
	for range 4097 {
		entries = append(entries, w.entry(pauper, selling(2, w.quote(bob, 2, funds))))
	}
	b, reasons := w.try(append(entries, w.entry(pauper, selling(2)))...)
	if len(b.Entries) != 4097 || reasons[4096] != chain.Busy {
		t.Errorf("the block holds %d moves, and the last sale is answered %v", len(b.Entries), reasons[4096])
	}
}
