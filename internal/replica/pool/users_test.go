package pool_test

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The sizes of the lane's queues.
const maxBids, maxFree, maxCopies = 1 << 16, 1 << 18, 1 << 16

// Accounts below firstPauper hold a million cents each, and the others nothing.
const firstPauper = 100

func userKey(i int) (k chain.Key) {
	k[0] = 2
	binary.LittleEndian.PutUint32(k[1:], uint32(i))
	return k
}

type market struct{ *bench }

func newMarket(t *testing.T, c chain.Constants, paupers int) market {
	g := &genesis.Genesis{Constants: c, GuestDigest: sha256.Sum256(guest.ELF())}
	for i := range firstPauper + paupers {
		g.Accounts = append(g.Accounts, genesis.Account{Key: userKey(i)})
		if i < firstPauper {
			g.Accounts[i].Ledger = 1e6
		}
	}
	l, err := ledger.New(g, nil)
	if err != nil {
		t.Fatal(err)
	}
	return market{&bench{T: t, ledger: l, pool: instant.New[string]()}}
}

func withSlots(n uint64) chain.Constants {
	c := chain.Reference()
	c.BlockMoves, c.LaneMoves = n, 1
	return c
}

func (m market) entry(sender int, tip uint64, move chain.Move) chain.Entry {
	m.salt++
	return chain.Entry{Sender: userKey(sender), Expiry: m.ledger.Height() + 100, Salt: m.salt, Tip: tip, Move: move}
}

func (m market) send(want chain.Reason, label string, e chain.Entry) {
	m.Helper()
	if got := m.pool.Add(m.ledger, e, label); got != want {
		m.Fatalf("%s is answered %s, want %s", label, got.String(), want.String())
	}
}

func (m market) bid(label string, sender int, tip uint64, move chain.Move) {
	m.Helper()
	m.send(chain.OK, label, m.entry(sender, tip, move))
}

// sale is a withdrawal that account 99 offers to buy, whatever its seller holds.
func (m market) sale(seller int) chain.Withdraw {
	return chain.Withdraw{To: userKey(0), Amount: 100, Quotes: []chain.Quote{{
		Provider: userKey(99), Seller: chain.Account(seller), Price: 100,
		Height: m.ledger.Height(), Block: m.ledger.Head().Hash(), Expiry: math.MaxUint64, Cover: math.MaxUint64,
	}}}
}

var (
	pay  = chain.Pay{To: userKey(0), Amount: 1}
	exit = chain.Withdraw{To: userKey(0), Amount: 1}
)

func TestSlotsGoToTheHighestBidForEachUnit(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	m.bid("none", 1, 0, pay)
	m.bid("two units for five", 2, 5, chain.Call{Allowance: chain.UnitSteps + 1})
	m.bid("two", 3, 2, pay)
	m.bid("three", 4, 3, pay)
	m.expect("three", "two units for five")
	m.expect("two", "none")
}

func TestAFullQueueEvictsItsLowestBidOnlyForAMoveThatWouldSucceed(t *testing.T) {
	m := newMarket(t, withSlots(2), 1)
	m.bid("lowest", 1, 1, pay)
	for range maxBids - 1 {
		m.bid("stuffing", 2, 2, pay)
	}
	m.send(chain.NoFunds, "penniless", m.entry(firstPauper, 9, pay))
	m.send(chain.UnknownAccount, "invalid", m.entry(3, 9, chain.Transfer{To: userKey(1e6), Amount: 1}))
	m.send(chain.Busy, "too low", m.entry(3, 0, pay))
	m.bid("higher", 3, 3, pay)
	m.bid("equal, from a newcomer", 4, 2, pay)
	m.expect("lowest busy", "stuffing busy", "higher", "stuffing")
	m.expect("equal, from a newcomer", "stuffing")
}

func TestASenderMustAffordAllThatItHasWaiting(t *testing.T) {
	m := newMarket(t, withSlots(2), 1)
	half := chain.Pay{To: userKey(0), Amount: 1e6/2 - 1}
	m.bid("first", 1, 0, half)
	m.send(chain.NoFunds, "one cent too many", m.entry(1, 1, half))
	m.bid("second", 1, 0, half)
	m.bid("free", firstPauper, 0, exit)
	m.send(chain.NoFunds, "not free as well", m.entry(firstPauper, 0, exit))
	m.expect("free", "first")
	m.send(chain.NoFunds, "third", m.entry(1, 0, pay))
}

func TestWhatHasLeftThePoolNoLongerCountsAgainstItsSender(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	m.bid("other", 2, 9, pay)
	m.bid("large", 1, 1, chain.Pay{To: userKey(1), Amount: 9e5})
	m.bid("stays", 1, 0, pay)
	m.expect("other", "large")
	m.bid("large again", 1, 1, chain.Pay{To: userKey(1), Amount: 9e5})
}

func TestCopiesOfAMoveCountOnce(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	half := m.entry(1, 0, chain.Pay{To: userKey(0), Amount: 1e6/2 - 1})
	for range 16 {
		m.send(chain.OK, "copy", half)
	}
	m.send(chain.Busy, "one copy too many", half)
	m.bid("the other half", 1, 0, half.Move)
	m.expect(slices.Concat([]string{"copy"}, slices.Repeat([]string{"copy duplicate"}, 15), []string{"the other half"})...)
	m.send(chain.OK, "late copy", half)
	if _, answers := m.pool.Build(m.ledger, 0); len(answers) != 1 || answers[0].Receipt != (chain.Receipt{Reason: chain.Duplicate, Height: 1}) {
		t.Fatalf("a late copy is answered %+v", answers)
	}
}

func TestAMoveThatIsOutbidUntilItExpiresIsAnswered(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	low := m.entry(1, 0, pay)
	low.Expiry = 2
	m.send(chain.OK, "low", low)
	for range 6 {
		m.bid("high", 2, 1, pay)
	}
	m.expect("high", "high")
	m.expect("high", "high", "low expired")
	m.expect("high", "high")
}

func TestAMoveThatHasExpiredIsAnsweredWhateverCameBeforeItAndWhoeverBuiltItsLastBlock(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	for range 3 {
		m.bid("high", 2, 1, pay)
	}
	low := m.entry(1, 0, pay)
	low.Expiry = 1
	m.send(chain.OK, "low", low)
	if err := m.ledger.Apply(m.ledger.Draft(0).BuildAndUndo()); err != nil {
		t.Fatal(err)
	}
	m.expect("high", "high", "low expired")
}

func TestParkedCallsKeepOutNoOtherMove(t *testing.T) {
	c := chain.Reference()
	m, largest := newMarket(t, c, 1), chain.Call{Allowance: uint32(c.BlockSteps)}
	m.send(chain.NoFunds, "penniless", m.entry(firstPauper, 0, largest))
	for i := range maxBids {
		m.bid("parked", 2+i%50, 64, largest)
	}
	m.send(chain.Busy, "parked", m.entry(2, 64, largest))
	m.bid("deposit", 2, 0, chain.Deposit{To: userKey(1), Amount: 1}) // from a sender whose calls wait
	m.bid("higher call", 1, 2, chain.Call{Allowance: 1000})
	m.expect("parked busy", "higher call", "deposit")
	if m.pool.Len() != maxBids-1 || len(m.pool.Drain()) != maxBids-1 || m.pool.Len() != 0 {
		t.Errorf("%d moves are left after the pool was drained", m.pool.Len())
	}
}

func TestALargeCallIsNotStarvedByLowerBidsOrFreeWithdrawals(t *testing.T) {
	c := chain.Reference()
	m := newMarket(t, c, 100)
	m.bid("large", 1, 64, chain.Call{Allowance: uint32(c.BlockSteps)})
	for block := range 39 { // 29 blocks release its steps, and lower bids get a quarter.
		m.bid("free", firstPauper+block, 0, exit)
		m.bid("small", 2, 0, chain.Call{Allowance: 2 * chain.UnitSteps})
		if got := m.block(); slices.Contains(got, "large") != (block == 37) {
			t.Fatalf("block %d answers %v", block+1, got)
		}
	}
}

func TestFreeWithdrawalsAreSureOfHalfTheSlotsAndGetWhatBiddersLeave(t *testing.T) {
	for _, reserved := range []uint64{0, 2, 512} {
		c := withSlots(6)
		c.ReservedWithdrawals = reserved
		m := newMarket(t, c, 10)
		for i := range 10 {
			m.bid("free", firstPauper+i, 0, exit)
		}
		for range 4 {
			m.bid("bid", 1, 9, pay)
		}
		for _, want := range []int{3, 5} {
			got := m.block()
			if free := len(slices.DeleteFunc(slices.Clone(got), func(label string) bool { return label != "free" })); free != want || len(got) != 6 {
				t.Fatalf("with %d reserved, a block answers %v", reserved, got)
			}
		}
	}
}

func TestFreeWithdrawalsAndBiddersShareTheStepsKeptForWithdrawals(t *testing.T) {
	c := chain.Reference()
	c.EpochBlocks, c.ReservedWithdrawals, c.BlockSteps = 1, 4, 1<<32
	c.TraceBits = 20
	m := newMarket(t, c, 10)
	// The call takes every step but those that are kept, less what the free ones are sure of.
	m.bid("call", 1, 99, chain.Call{Allowance: uint32(c.EpochSteps() - c.BlockReserve()*3/2)})
	for i := range 10 {
		m.bid("free", firstPauper+i, 0, exit)
		m.bid("bid", 2, 1, exit)
	}
	m.expect("free", "free", "call", "bid", "bid", "bid", "bid")
}

func TestTheAccountThatHasGoneLongestWithoutAFreeWithdrawalGoesFirstAndIsEvictedLast(t *testing.T) {
	c := withSlots(2)
	c.EpochBlocks = 1
	m := newMarket(t, c, maxFree+1)
	m.bid("first", 1, 0, exit)
	m.bid("open an account", 2, 0, chain.Pay{To: userKey(1e6), Amount: 1, MaxAccountFee: 100})
	m.expect("first", "open an account")
	m.bid("second", 1, 0, exit)
	for i := range maxFree - 1 {
		m.bid("never", firstPauper+i, 0, exit)
	}
	m.bid("never, and last to come", firstPauper+maxFree, 0, exit)
	m.send(chain.Busy, "no longer than those who wait", m.entry(firstPauper+maxFree-1, 0, exit))
	m.expect("second busy", "never", "never")
}

func TestANewAccountDoesNotJumpTheFreeQueue(t *testing.T) {
	c := withSlots(2)
	c.EpochBlocks = 1
	m := newMarket(t, c, 2)
	m.bid("message", 1, 0, exit)
	m.expect("message")
	m.bid("open an account", 2, 0, chain.Pay{To: userKey(1e6), Amount: 1, MaxAccountFee: 100})
	m.expect("open an account")
	m.bid("new", 1e6, 0, exit)
	m.bid("old", firstPauper, 0, exit)
	m.expect("old", "new")
}
