package check

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// buyer is the stage's provider.
const buyer = lateLiar

// buy names the last block, and so links the blocks so far.
func (s *stage) buy(who int, numbers ...uint32) chain.Envelope {
	s.link()
	s.model.headers = nil
	for _, b := range s.Blocks {
		s.model.headers = append(s.model.headers, b.Hash())
	}
	return s.sign(who, chain.Buy{Height: s.height(), Block: s.model.headers[s.height()-1], Epoch: 1, Numbers: numbers})
}

// sell plays an epoch of four withdrawals. The first three are for sale, and the second
// of those is an overdraft. The buyer takes some in block 2, and the page is paid.
func (s *stage) sell(numbers ...uint32) {
	s.block(
		s.sign(alice, chain.Withdraw{To: key(alice), Amount: 60, Offer: 5}),
		s.sign(alice, chain.Withdraw{To: key(alice), Amount: 41, Offer: 5}),
		s.sign(bob, chain.Withdraw{To: key(bob), Amount: 30, Offer: 1}),
		s.sign(bob, chain.Withdraw{To: key(bob), Amount: 20}),
	)
	s.block(s.buy(buyer, numbers...))
	s.block()
	truth := s.execute(func(*chain.Message) {})
	s.block(s.sign(honest, spans(truth.Span).claim()))
	s.idleUntilConfirmed()
	s.block(s.sign(honest, payPage(truth)))
}

func TestSalesAreMeasuredFromTheRequest(t *testing.T) {
	s := newStage(t)
	s.sell(0, 1, 3)
	s.link()
	sale := record.Sale{Height: 2, Buyer: key(buyer), Price: 55}
	s.read(1, record.Read{Withdrawal: &record.Withdrawal{ID: s.firstID(), Saved: 1, Offer: 5}})
	s.read(2, record.Read{Withdrawal: &record.Withdrawal{ID: s.firstID(), Saved: 1, Offer: 5, Sale: sale}})
	s.read(s.height(), record.Read{Account: &record.Account{Key: key(alice), Balance: 5000 - 1 + 55 + 36}})
	s.read(s.height(), record.Read{Account: &record.Account{Key: key(buyer), Balance: 5000 - 1 - 55 - 36 + 60}})
	r := s.judge()
	if !r.OK || r.Bought != 2 || r.BoughtOverdrafts != 1 || r.ValidOffers != 2 || r.BoughtShare != 0.5 ||
		r.CashP99Ms != 3001 || r.RequestWaitMaxS != float64(2*s.height()) {
		t.Errorf("%+v\n%s", r.Figures, r)
	}
}

func TestABidWaitsForTheBlocksBegunAfterItArrived(t *testing.T) {
	for early, want := range map[time.Duration]uint64{0: 1, 1499 * time.Millisecond: 1, 1500 * time.Millisecond: 2, 4 * time.Second: 3} {
		s := newStage(t)
		s.idleUntil(4)
		s.block(s.tipped(bob, 3))
		s.users.Submissions[0].Sent = s.users.Submissions[0].Sent.Add(-early)
		s.link()
		if got := s.judge().BidBlocksMax; got != want {
			t.Errorf("sent %s earlier, it waited %d blocks, want %d", early, got, want)
		}
	}
}

func (s *stage) tipped(who int, tip uint64) chain.Envelope {
	e := s.sign(who, chain.Withdraw{To: key(who), Amount: 1})
	e.Tip = tip
	return e.Sign(secret(who))
}

func TestDoctoredSalesFail(t *testing.T) {
	sales := func(s *stage) *[]chain.Sale { return &s.Blocks[1].Outcome.Sales }
	readOfSale := func(s *stage, height uint64, sale record.Sale) {
		s.read(height, record.Read{Withdrawal: &record.Withdrawal{ID: s.firstID(), Saved: 1, Offer: 5, Sale: sale}})
	}
	for name, c := range map[string]struct {
		rule   Rule
		doctor func(*stage)
	}{
		"the escrow pays the recipient again": {PaidTwice, func(s *stage) { s.last().Payouts[0].Payee = alice }},
		"an offer is sold twice":              {PaidTwice, func(s *stage) { s.Blocks[2].Outcome.Sales = *sales(s) }},
		"an offer is sold after its payout": {PaidTwice, func(s *stage) {
			s.block().Outcome.Sales = []chain.Sale{{Epoch: 1, Number: 2, Buyer: buyer, To: bob, Amount: 30, Price: 29}}
		}},
		"a stranger is paid for a sale":       {WrongPayout, func(s *stage) { s.last().Payouts[0].Payee = liar }},
		"the buyer gets what it did not buy":  {WrongPayout, func(s *stage) { s.last().Payouts[2].Payee = buyer }},
		"the escrow pays the price":           {Conservation, func(s *stage) { s.Blocks[1].Outcome.Escrow -= 55 }},
		"the escrow pays the buyer at once":   {PaidEarly, func(s *stage) { s.Blocks[2].Outcome.Payouts = s.last().Payouts[:1] }},
		"the price is a cent short":           {WrongSale, func(s *stage) { (*sales(s))[0].Price-- }},
		"the price goes to someone else":      {WrongSale, func(s *stage) { (*sales(s))[0].To = bob }},
		"a sale has no withdrawal":            {WrongSale, func(s *stage) { (*sales(s))[0].Number = 4 }},
		"a withdrawal with no offer is sold":  {WrongSale, func(s *stage) { (*sales(s))[0] = chain.Sale{Epoch: 1, Number: 3, To: bob, Amount: 20, Price: 20} }},
		"an offer is left out of the outcome": {WrongOutcome, func(s *stage) { s.Blocks[0].Outcome.Offers = nil }},
		"a provider buys an overdraft":        {BadBuy, func(s *stage) { s.Note.Providers = []chain.Key{key(buyer)} }},
		"a read hides a sale":                 {WrongRead, func(s *stage) { readOfSale(s, 2, record.Sale{}) }},
		"a read foretells a sale":             {WrongRead, func(s *stage) { readOfSale(s, 1, record.Sale{Height: 2, Buyer: key(buyer), Price: 55}) }},
		"a read names another buyer":          {WrongRead, func(s *stage) { readOfSale(s, 2, record.Sale{Height: 2, Buyer: key(bob), Price: 55}) }},
		"a buy names a block of another chain": {IllegalMove, func(s *stage) {
			buy := s.buy(buyer, 2).Moves[0].(chain.Buy)
			buy.Block[0]++
			s.block(s.sign(buyer, buy))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.sell(0, 1)
			c.doctor(s)
			s.link()
			wantViolation(t, s.judge(), c.rule)
		})
	}
}

func TestAnOfferLapses(t *testing.T) {
	for last, sold := range map[uint64]int{offerBlocks: 1, offerBlocks + 1: 0} {
		s := newStage(t)
		s.block(s.sign(alice, chain.Withdraw{To: key(alice), Amount: 60, Offer: 5}))
		s.idleUntil(last)
		o := &s.block(s.buy(buyer, 0)).Outcome
		if s.link(); len(o.Sales) != sold || !s.judge().OK {
			t.Errorf("block %d sells %v\n%s", last+1, o.Sales, s.judge())
		}
		if sold == 0 {
			o.Sales = []chain.Sale{{Epoch: 1, Buyer: buyer, To: alice, Amount: 60, Price: 55}}
			s.link()
			wantViolation(t, s.judge(), WrongSale)
		}
	}
}

func TestThePoolsRefusalsNeedAnExcuse(t *testing.T) {
	park := func(s *stage, e chain.Envelope, copies int) {
		s.Clients = append(s.Clients, &record.Client{Submissions: slices.Repeat([]record.Submission{{Envelope: e.Encode(), Sent: at(0)}}, copies)})
	}
	for name, c := range map[string]struct {
		tip     uint64
		reason  chain.Reason
		waiting func(s *stage, own chain.Envelope)
		excused bool
	}{
		"busy, behind as many copies as the pool keeps": {2, chain.Busy, func(s *stage, own chain.Envelope) { park(s, own, poolCopies) }, true},
		"busy, behind one copy fewer":                   {2, chain.Busy, func(s *stage, own chain.Envelope) { park(s, own, poolCopies-1) }, false},
		"busy, behind a queue of equal bids":            {2, chain.Busy, func(s *stage, _ chain.Envelope) { park(s, s.tipped(alice, 2), poolBids) }, true},
		"busy, behind a queue of lower bids":            {2, chain.Busy, func(s *stage, _ chain.Envelope) { park(s, s.tipped(alice, 1), poolBids) }, false},
		"busy, where others may have sent unrecorded":   {2, chain.Busy, func(s *stage, _ chain.Envelope) { s.Note.Complete = false }, true},
		"no funds, beside a move that leaves too little": {2, chain.NoFunds, func(s *stage, _ chain.Envelope) {
			park(s, s.sign(bob, chain.Deposit{To: key(bob), Amount: 4997}), 1)
		}, true},
		"no funds, beside copies of a move that leaves enough": {2, chain.NoFunds, func(s *stage, _ chain.Envelope) {
			park(s, s.sign(bob, chain.Deposit{To: key(bob), Amount: 4996}), 2)
		}, false},
		"no funds for a free withdrawal": {0, chain.NoFunds, func(*stage, chain.Envelope) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			e := s.tipped(bob, c.tip)
			s.submit(e, chain.Receipt{Reason: c.reason})
			c.waiting(s, e)
			s.block()
			s.link()
			if r := s.judge(); !c.excused {
				wantViolation(t, r, WrongRefusal)
			} else if !r.OK {
				t.Error(r)
			}
		})
	}
}

// The twins fail the test if only one of them takes the last buy, or the payment after it.
func TestTheModelAndTheLedgerAllowABlockAsManyBuys(t *testing.T) {
	s := newStage(t)
	s.Genesis.Constants.BlockMoves = 3000
	w := newTwins(s, 0)
	w.offer(nil)
	for _, who := range []int{alice, bob} {
		var entries []chain.Entry
		for salt := range uint64(2049) {
			buy := chain.Buy{Height: 1, Block: w.model.headers[0], Epoch: 1, Numbers: []uint32{0}}
			entries = append(entries, chain.Entry{Sender: key(who), Expiry: 500, Salt: salt, Move: buy})
		}
		w.offer(append(entries, chain.Entry{Sender: key(who), Expiry: 500, Move: chain.Pay{To: key(buyer), Amount: 1}}))
		if used := w.model.used; used.buys != 2048 || used.moves != 2049 {
			t.Errorf("the block holds %d moves, of which %d are buys", used.moves, used.buys)
		}
	}
}
