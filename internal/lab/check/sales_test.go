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

// quoted is a withdrawal with the buyer's quote, which names the last block, and so links the blocks so far.
func (s *stage) quoted(who int, amount, price uint64) chain.Withdraw {
	s.link()
	s.model.headers = nil
	for _, b := range s.Blocks {
		s.model.headers = append(s.model.headers, b.Hash())
	}
	q := chain.Quote{Seller: chain.Account(who), Price: price, Height: s.height(), Block: s.model.headers[s.height()-1], Expiry: 500, Cover: 1 << 20}
	return chain.Withdraw{To: key(who), Amount: amount, Quotes: []chain.Quote{q.Sign(s.Genesis.ID(), amount, secret(buyer))}}
}

// sell plays an epoch of four withdrawals, in block 2. The first three are for sale. The first is
// bought, and so is the second, which is an overdraft. Then the page is paid. It returns the first's id.
func (s *stage) sell() chain.MoveID {
	s.block()
	b := s.block(
		s.sign(alice, s.quoted(alice, 60, 55)),
		s.sign(alice, s.quoted(alice, 41, 36)),
		s.sign(bob, chain.Withdraw{To: key(bob), Amount: 30}),
		s.sign(bob, chain.Withdraw{To: key(bob), Amount: 20}),
	)
	for _, e := range b.Entries[:3] {
		s.users.FastExits = append(s.users.FastExits, record.FastExit{ID: e.ID(s.Genesis.ID()), Asked: at(2).Add(-1500 * time.Millisecond), Tries: 1})
	}
	s.block()
	truth := s.execute(func(*chain.Message) {})
	s.block(s.sign(honest, spans(truth.Span).claim()))
	s.idleUntilConfirmed()
	s.block(s.sign(honest, payPage(truth)))
	return s.users.FastExits[0].ID
}

func TestSalesAreMeasuredFromFirstAskingForQuotes(t *testing.T) {
	s := newStage(t)
	id := s.sell()
	s.link()
	s.read(2, record.Read{Withdrawal: &record.Withdrawal{ID: id, Saved: 2, Sale: record.Sale{Buyer: key(buyer), Price: 55, Arrived: 54}}})
	s.read(s.height(), record.Read{Account: &record.Account{Key: key(alice), Balance: 5000 + 54 + 35}})
	s.read(s.height(), record.Read{Account: &record.Account{Key: key(buyer), Balance: 5000 - 55 - 36 + 60}})
	r := s.judge()
	if !r.OK || r.Bought != 2 || r.BoughtOverdrafts != 1 || r.ValidOffers != 2 || r.BoughtShare != 0.5 || r.FirstTryShare != 0.5 ||
		r.CashP99Ms != 1501 || r.RequestWaitMaxS != float64(2*s.height()-2) {
		t.Errorf("%+v\n%s", r.Figures, r)
	}
	s.users.FastExits[0].Tries++
	if r := s.judge(); r.BoughtShare != 0.5 || r.FirstTryShare != 0 {
		t.Errorf("after a second try: %+v", r.Figures)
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
	readOfSale := func(s *stage, sale record.Sale) {
		s.read(2, record.Read{Withdrawal: &record.Withdrawal{ID: s.users.FastExits[0].ID, Saved: 2, Sale: sale}})
	}
	for name, c := range map[string]struct {
		rule   Rule
		doctor func(*stage)
	}{
		"the escrow pays the recipient again": {PaidTwice, func(s *stage) { s.last().Payouts[0].Payee = alice }},
		"a withdrawal is sold twice":          {PaidTwice, func(s *stage) { s.Blocks[2].Outcome.Sales = *sales(s) }},
		"a withdrawal is sold after its payout": {PaidTwice, func(s *stage) {
			s.block().Outcome.Sales = []chain.Sale{{Epoch: 1, Number: 2, Buyer: buyer, To: bob, Amount: 30, Price: 29}}
		}},
		"a stranger is paid for a sale":      {WrongPayout, func(s *stage) { s.last().Payouts[0].Payee = liar }},
		"the buyer gets what it did not buy": {WrongPayout, func(s *stage) { s.last().Payouts[2].Payee = buyer }},
		"the escrow pays the price":          {Conservation, func(s *stage) { s.Blocks[1].Outcome.Escrow -= 55 }},
		"the escrow pays the buyer at once":  {PaidEarly, func(s *stage) { s.Blocks[2].Outcome.Payouts = s.last().Payouts[:1] }},
		"the price is a cent short":          {WrongSale, func(s *stage) { (*sales(s))[0].Price, (*sales(s))[0].Arrived = 54, 53 }},
		"a cent too little arrives":          {WrongSale, func(s *stage) { (*sales(s))[0].Arrived-- }},
		"the price goes to someone else":     {WrongSale, func(s *stage) { (*sales(s))[0].To = bob }},
		"someone who did not quote pays":     {WrongSale, func(s *stage) { (*sales(s))[0].Buyer = bob }},
		"a sale has no withdrawal":           {WrongSale, func(s *stage) { (*sales(s))[0].Number = 4 }},
		"a quoted withdrawal is not sold":    {WrongSale, func(s *stage) { *sales(s) = (*sales(s))[1:] }},
		"a withdrawal with no quote is sold": {WrongSale, func(s *stage) {
			*sales(s) = append(*sales(s), chain.Sale{Epoch: 1, Number: 3, To: bob, Amount: 20, Price: 20, Arrived: 19})
		}},
		"a provider buys an overdraft":                 {BadBuy, func(s *stage) { s.Note.Providers = []chain.Key{key(buyer)} }},
		"a read hides a sale":                          {WrongRead, func(s *stage) { readOfSale(s, record.Sale{}) }},
		"a read names another buyer":                   {WrongRead, func(s *stage) { readOfSale(s, record.Sale{Buyer: key(bob), Price: 55, Arrived: 54}) }},
		"a plain withdrawal is refused for its quotes": {WrongRefusal, func(s *stage) { s.submit(s.tipped(bob, 1), chain.Receipt{Reason: chain.ProviderDry}) }},
		"a quote names a block of another chain": {IllegalMove, func(s *stage) {
			m := s.quoted(bob, 9, 9)
			m.Quotes[0].Block[0]++
			s.block(s.sign(bob, m))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.sell()
			c.doctor(s)
			s.link()
			wantViolation(t, s.judge(), c.rule)
		})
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

// The twins fail the test if only one of them takes the last sale, or the payment after it.
func TestTheModelAndTheLedgerAllowABlockAsManySales(t *testing.T) {
	s := newStage(t)
	s.Genesis.Constants.BlockMoves, s.Genesis.Constants.TraceBits, s.Genesis.Accounts[buyer].Ledger = 5000, 24, 10_000
	s.Genesis.Constants.Window = 30
	w := newTwins(s, 0)
	w.offer(nil)
	q := chain.Quote{Provider: key(buyer), Price: 2, Height: 1, Block: w.model.headers[0], Expiry: 500, Cover: 10_000}
	var entries []chain.Entry
	for salt := range uint64(4097) {
		entries = append(entries, chain.Entry{Sender: key(alice), Expiry: 500, Salt: salt, Move: chain.Withdraw{To: key(alice), Amount: 2, Quotes: []chain.Quote{q}}})
	}
	o := w.offer(append(entries, chain.Entry{Sender: key(alice), Expiry: 500, Move: chain.Pay{To: key(buyer), Amount: 1}}))
	if len(o.Sales) != 4096 || w.model.used.moves != 4097 {
		t.Errorf("the block holds %d moves, of which %d are sales", w.model.used.moves, len(o.Sales))
	}
}
