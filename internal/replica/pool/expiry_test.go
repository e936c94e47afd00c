package pool_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The pool takes in at most a queue of moves between two blocks, and taking one out is about as much work.
// But moves that came over many blocks may all name one expiry. The round's clock stands while a block is built.
func TestNoBlockClearsMoreExpiredMovesThanOneCouldTakeIn(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	floods := []chain.Move{pay, exit, chain.Transfer{To: userKey(0), Amount: 1}}
	most := 0
	for _, move := range floods {
		for i := range maxBids - 1 {
			e := m.entry(1+i%90, 1, move)
			e.Expiry = uint64(len(floods))
			m.send(chain.OK, "flood", e)
		}
		waiting := m.pool.Len()
		b, _ := m.pool.Build(m.ledger, 0)
		if err := m.ledger.Apply(b); err != nil {
			t.Fatal(err)
		}
		most = max(most, waiting-len(b.Entries)-m.pool.Len())
	}
	if most > maxBids {
		t.Errorf("building one block cleared %d expired moves", most)
	}
}

// crowd fills three queues with high bids of one account, over as many blocks.
func (m market) crowd(expiry uint64) {
	for _, move := range []chain.Move{pay, exit, chain.Transfer{To: userKey(0), Amount: 1}} {
		for range maxBids - 9 {
			e := m.entry(1, 2, move)
			e.Expiry = expiry
			m.send(chain.OK, "crowd", e)
		}
		m.block()
	}
}

// outlives checks that a low bid behind a dead crowd is saved by a block that clears few of them, and that Tidy clears the rest.
func (m market) outlives(dead string) {
	m.Helper()
	m.bid("live", 2, 1, pay)
	waiting := m.pool.Len()
	if answers := m.block(); !slices.Contains(answers, "live") || len(answers) > maxBids/8 {
		m.Fatalf("the block answers %d moves, and it is %t that the live one is saved", len(answers), slices.Contains(answers, "live"))
	}
	waiting = min(waiting, m.pool.Len())
	for m.pool.Untidy(m.ledger) {
		m.pool.Tidy(m.ledger)
	}
	left := m.pool.Len()
	if answers := slices.Compact(m.block()); waiting < 2*maxBids || left > 0 || !slices.Equal(answers, []string{dead}) {
		m.Errorf("of %d moves %d were left, and the others are answered %q", waiting, left, answers)
	}
}

func TestExpiredMovesThatAreLeftKeepNoLiveOneOutAndAreAnswered(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	m.crowd(3)
	// The crowd's sender has this much, but the pool still holds some of it for the crowd.
	m.send(chain.Busy, "anew", m.entry(1, 0, chain.Pay{To: userKey(0), Amount: 900_000}))
	m.send(chain.NoFunds, "too much", m.entry(1, 0, chain.Pay{To: userKey(0), Amount: 2e6}))
	m.outlives("crowd expired")
}

// One sale takes all the money of the crowd's sender, who is its provider.
func TestNoBlockTriesAllOfACrowdThatOneMoveMadeVoid(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	m.crowd(100)
	sender, _ := m.ledger.Account(userKey(1))
	sale := m.sale(3)
	sale.Amount, sale.Quotes[0].Provider, sale.Quotes[0].Price = sender.Balance, sender.Key, sender.Balance
	m.bid("sale", 3, 9, sale)
	m.outlives("crowd no_funds")
}
