package pool_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// fates follows every move that a pool is given, and checks each answer against the blocks.
type fates struct {
	market
	sent     []chain.Entry // A ticket is an index here.
	answered map[int]chain.Reason
	saved    map[chain.MoveID]uint64
}

func (f *fates) offer(e chain.Entry) {
	f.sent = append(f.sent, e)
	if reason := f.pool.Add(f.ledger, e, strconv.Itoa(len(f.sent)-1)); reason != chain.OK {
		f.answered[len(f.sent)-1] = reason
	}
}

func (f *fates) commit() {
	b, answers := f.pool.Build(f.ledger, 0)
	if err := f.ledger.Apply(b); err != nil {
		f.Fatal(err)
	}
	for _, e := range b.Entries {
		id := e.ID(f.ledger.ID())
		if f.saved[id] > 0 {
			f.Fatalf("blocks %d and %d hold one move", f.saved[id], b.Height)
		}
		f.saved[id] = b.Height
	}
	for _, a := range answers {
		ticket, _ := strconv.Atoi(a.Ticket) // offer made it of a number.
		_, twice := f.answered[ticket]
		e, reason := f.sent[ticket], a.Receipt.Reason
		savedAt := f.saved[e.ID(f.ledger.ID())]
		switch {
		case twice:
			f.Fatalf("a move is answered twice, the second time with %s", reason.String())
		case reason == chain.Expired && (e.Expiry > b.Height || savedAt > 0):
			f.Fatalf("block %d calls a move expired that lasts until %d, and was saved at %d", b.Height, e.Expiry, savedAt)
		case (reason == chain.OK || reason == chain.Duplicate) && (savedAt == 0 || savedAt != a.Receipt.Height):
			f.Fatalf("a receipt names block %d for a move that was saved at %d", a.Receipt.Height, savedAt)
		}
		f.answered[ticket] = reason
	}
}

// Crowds expire or become void together, while copies and other bids for their moves come in, and the clearing gets only part of the way.
func TestEveryMoveOfACrowdGetsOneTrueAnswerHoweverFarTheClearingGets(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := &fates{market: newMarket(t, withSlots(64), 0), answered: map[int]chain.Reason{}, saved: map[chain.MoveID]uint64{}}
		leftBehind := 0
		for height := uint64(0); height < 8 || f.pool.Len() > 0; height++ {
			if height > 20 {
				t.Fatalf("seed %d: %d moves never leave", seed, f.pool.Len())
			}
			if height < 8 {
				f.offerCrowd(int(height), random)
			}
			for range random.IntN(8) {
				f.pool.Tidy(f.ledger)
			}
			f.commit()
			if f.pool.Untidy(f.ledger) {
				leftBehind++
			}
		}
		if len(f.answered) != len(f.sent) || leftBehind < 2 {
			t.Errorf("seed %d: %d of %d moves are answered, and %d blocks left dead ones behind", seed, len(f.answered), len(f.sent), leftBehind)
		}
	}
}

// offerCrowd sends one account's crowd. In every other block a sale then takes all of that account's money.
func (f *fates) offerCrowd(block int, random *rand.Rand) {
	for range 6000 {
		e := f.entry(1+block, random.Uint64N(3), []chain.Move{pay, exit}[random.IntN(2)])
		e.Expiry = uint64(block/3*3 + 3)
		f.offer(e)
		if random.IntN(4) == 0 {
			again := f.sent[random.IntN(len(f.sent))]
			again.Tip = random.Uint64N(5)
			f.offer(again)
		}
	}
	if block%2 == 1 {
		provider, _ := f.ledger.Account(userKey(1 + block))
		sale := f.sale(50)
		sale.Amount, sale.Quotes[0].Provider, sale.Quotes[0].Price = provider.Balance, provider.Key, provider.Balance
		f.offer(f.entry(50, 99, sale))
	}
}
