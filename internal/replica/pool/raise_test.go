package pool_test

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
)

func withTip(e chain.Entry, tip uint64) chain.Entry {
	e.Tip = tip
	return e
}

func TestAHigherTipReplacesALowerAndTheMoveIsPaidForOnce(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	most := m.entry(1, 1, chain.Pay{To: userKey(0), Amount: 9e5}) // which its sender could not afford twice
	m.send(chain.OK, "first", most)
	for range 3 {
		m.bid("rival", 2, 5, pay)
	}
	m.send(chain.OK, "second", withTip(most, 2))
	m.send(chain.OK, "third", withTip(most, 6))
	m.send(chain.OK, "replayed", most)
	m.expect("third", "second duplicate", "first duplicate", "replayed duplicate", "rival")
	if account, _ := m.ledger.Account(userKey(1)); account.Balance != 1e5-1-6 || m.pool.Len() != 2 {
		t.Fatalf("its sender has %d left, and %d moves wait", account.Balance, m.pool.Len())
	}
}

func TestALowerTipStaysIfTheHigherIsRefused(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	low := m.entry(1, 1, pay)
	m.send(chain.OK, "low", low)
	m.bid("later", 2, 1, pay)
	m.send(chain.NoFunds, "high", withTip(low, 1e6))
	m.expect("low", "later")
}

func TestCopiesCannotKeepASenderFromRaisingItsTip(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	low := m.entry(1, 1, pay)
	for range 16 {
		m.send(chain.OK, "copy", low)
	}
	m.send(chain.OK, "high", withTip(low, 2))
	m.expect(append([]string{"copy busy", "high"}, slices.Repeat([]string{"copy duplicate"}, 15)...)...)
}

func TestAWithdrawalWhoseTipIsOutbidCanStillGoFree(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	outbid := m.entry(1, 1, exit)
	m.send(chain.OK, "tipped", outbid)
	for range 3 {
		m.bid("rival", 2, 9, pay)
	}
	m.send(chain.OK, "free", withTip(outbid, 0))
	m.expect("free", "tipped duplicate", "rival")
	m.expect("rival", "rival")
}

func TestAFreeWithdrawalKeepsItsPlaceIfItsTipIsEvicted(t *testing.T) {
	m := newMarket(t, withSlots(2), 3)
	free := m.entry(1, 0, exit)
	m.send(chain.OK, "free", free)
	m.bid("later", firstPauper, 0, exit)
	m.send(chain.OK, "tipped", withTip(free, 1))
	for range maxBids {
		m.bid("stuffing", 2, 2, exit)
	}
	m.expect("tipped busy", "free", "stuffing")
}

func TestEveryBidForAMoveHearsThatItExpiredOrIsDrained(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	brief, lasting := m.entry(1, 0, pay), m.entry(1, 0, pay)
	brief.Expiry = 1
	for _, e := range []chain.Entry{brief, withTip(brief, 1), lasting, withTip(lasting, 1)} {
		m.send(chain.OK, "low", e)
	}
	m.bid("high", 2, 9, pay)
	m.bid("high", 2, 9, pay)
	m.expect("high", "high", "low expired", "low expired")
	if left := m.pool.Drain(); len(left) != 2 {
		t.Fatalf("the pool gives back %q", left)
	}
}

// A bid that stayed behind would be refused as a duplicate with no height, and its sender would not know that the move was saved.
func TestAMoveWaitsOnceInEachWayAndEveryBidHearsWhereItWasSaved(t *testing.T) {
	type bid struct {
		way string
		tip uint64
	}
	for kind, bids := range map[chain.Kind][]bid{
		chain.KindPay:      {{"tipped", 0}, {"tipped", 1}, {"tipped", 2}},
		chain.KindWithdraw: {{"free", 0}, {"tipped", 1}, {"tipped", 2}, {"sold", 0}, {"sold", 3}},
	} {
		for subset := 1; subset < 1<<len(bids); subset++ {
			m := newMarket(t, withSlots(2), 0)
			m.expect()
			e, ways := m.entry(1, 0, pay), map[string]bool{}
			for i, b := range bids {
				if subset>>i&1 == 0 {
					continue
				}
				if sale := m.sale(1); b.way == "sold" {
					e.Move = sale
				} else if kind == chain.KindWithdraw {
					e.Move = chain.Withdraw{To: sale.To, Amount: sale.Amount}
				}
				m.send(chain.OK, b.way, withTip(e, b.tip))
				ways[b.way] = true
			}
			waited := m.pool.Len()
			block, answers := m.pool.Build(m.ledger, 0)
			unsaved := slices.ContainsFunc(answers, func(a pool.Answer[string]) bool { return a.Receipt.Height != block.Height })
			if waited != len(ways) || len(block.Entries) != 1 || len(answers) != bits.OnesCount(uint(subset)) || unsaved {
				t.Fatalf("of bids %b for a %s, %d waited, and the answers are %+v", subset, kind, waited, answers)
			}
		}
	}
}
