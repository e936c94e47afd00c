package rates_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

const accounts = 2000

// market is a real ledger and pool. Each move comes from another account.
type market struct {
	t rapid.TB
	*ledger.Ledger
	pool   *instant.Pool[bool] // true for the moves that are watched
	blocks []rates.Block
	sent   int
}

func key(i int) chain.Key { return chain.Key{'k', byte(i), byte(i >> 8)} }

func newMarket(t rapid.TB, change func(*chain.Constants)) *market {
	g := &genesis.Genesis{Constants: chain.Reference()}
	g.Constants.BlockMoves, g.Constants.LaneMoves = 16, 8
	change(&g.Constants)
	for i := range accounts {
		g.Accounts = append(g.Accounts, genesis.Account{Key: key(i), Ledger: 1 << 30})
	}
	err := g.Finalize()
	m := &market{t: t, pool: instant.New[bool]()}
	if err == nil {
		m.Ledger, err = ledger.New(g, nil)
	}
	if err != nil {
		t.Fatalf("%v", err)
	}
	return m
}

func (m *market) send(move chain.Move, tip uint64, watched bool) {
	m.sent++
	e := chain.Entry{Sender: key(m.sent % accounts), Expiry: m.Height() + 900, Salt: uint64(m.sent), Tip: tip, Move: move}
	if reason := m.pool.Add(m.Ledger, e, watched); reason != chain.OK {
		m.t.Fatalf("%v", reason)
	}
}

// commit returns how many watched moves the block took.
func (m *market) commit() (taken int) {
	b, answers := m.pool.Build(m.Ledger, 0)
	if err := m.Apply(b); err != nil {
		m.t.Fatalf("%v", err)
	}
	m.blocks = append(m.blocks[max(len(m.blocks)+1-rates.Lookback, 0):], rates.Summarize(m.Constants(), b))
	for _, a := range answers {
		if a.Ticket && a.Receipt.Saved() {
			taken++
		}
	}
	return taken
}

func (m *market) going() rates.Rates {
	var room rates.Room
	room.Withdrawals, room.CallSteps = m.Room()
	room.Transfers = m.RoomForTransfers()
	return rates.Going(m.Constants(), m.blocks, room)
}

var withdrawal, payment = chain.Withdraw{To: key(0), Amount: 1}, chain.Pay{To: key(0), Amount: 1}

func TestAMoveAtTheRateBeatsAllThatWait(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newMarket(t, func(*chain.Constants) {})
		for range 10 {
			for range rapid.IntRange(0, 30).Draw(t, "bids") {
				m.send(payment, rapid.Uint64Range(0, 9).Draw(t, "tip"), false)
			}
			for range rapid.SampledFrom([]int{0, 0, 3, 8, 30}).Draw(t, "free") {
				m.send(withdrawal, 0, false)
			}
			m.commit()
			rate := m.going().Slot
			if m.send(withdrawal, rate, true); m.commit() != 1 {
				t.Fatalf("a tip of %d was not enough", rate)
			}
		}
	})
}

func TestTheRateStaysJustAboveTheStuffersAndFallsWhenTheyStop(t *testing.T) {
	m := newMarket(t, func(*chain.Constants) {})
	for range 50 {
		for range 4 {
			m.send(payment, 5, false)
		}
		for rate := m.going().Slot; m.pool.Len() < 16; {
			m.send(withdrawal, max(rate, 6), false)
		}
		if m.commit(); m.going() != (rates.Rates{Slot: 6, CallUnit: 6, UrgentSlot: 7}) {
			t.Fatalf("the rates are %+v", m.going())
		}
	}
	if m.commit(); m.going().Slot != 6 {
		t.Errorf("one empty block brought the rate to %d", m.going().Slot)
	}
	for range 7 {
		m.commit()
	}
	if m.going() != (rates.Rates{}) {
		t.Errorf("after a calm, the rates are %+v", m.going())
	}
}

func TestOnlyARekeyThatPaysCountsAsABid(t *testing.T) {
	c := chain.Reference()
	c.BlockMoves, c.LaneMoves = 16, 8
	for _, rekey := range []struct{ tip, fee, rate uint64 }{{0, 0, 51}, {1, 0, 51}, {1, c.MoveFee, 2}} {
		b := &chain.Block{Entries: []chain.Entry{{Tip: rekey.tip, Move: chain.Rekey{}}}}
		b.Outcome.Charges = []chain.Charge{{Fee: rekey.fee + rekey.tip}}
		for range 15 {
			b.Entries = append(b.Entries, chain.Entry{Tip: 50, Move: payment})
			b.Outcome.Charges = append(b.Outcome.Charges, chain.Charge{Fee: c.MoveFee + 50})
		}
		if got := rates.Going(c, []rates.Block{rates.Summarize(c, b)}, rates.Room{}).Slot; got != rekey.rate {
			t.Errorf("beside the rekey %+v, the rate is %d", rekey, got)
		}
	}
}

func TestAPaymentDoesNotHideWhatIsBidForRoomInTheInbox(t *testing.T) {
	c := chain.Reference()
	b := &chain.Block{Entries: []chain.Entry{{Tip: 50, Move: withdrawal}, {Move: payment}}}
	b.Outcome.Charges, b.Outcome.Messages = make([]chain.Charge, 2), slices.Grow(b.Outcome.Messages, 1)[:1]
	if got := rates.Going(c, []rates.Block{rates.Summarize(c, b)}, rates.Room{Withdrawals: 1}).Slot; got != 51 {
		t.Errorf("the rate is %d", got)
	}
}

func TestFreeWithdrawalsDoNotMakeOthersMatchOneHighBid(t *testing.T) {
	m := newMarket(t, func(*chain.Constants) {})
	for range 30 {
		m.send(withdrawal, 0, false)
	}
	m.send(payment, 1000, false)
	if m.commit(); m.going().Slot != 1 {
		t.Errorf("the rate is %d", m.going().Slot)
	}
}

func TestStepsThatRunOutRaiseTheRateThoughSlotsAreLeft(t *testing.T) {
	m := newMarket(t, func(c *chain.Constants) { c.TraceBits, c.EpochBlocks, c.ReservedWithdrawals = 14, 20, 2 })
	for range 300 {
		m.send(withdrawal, 4, false)
	}
	for range 15 {
		m.commit()
	}
	if m.send(withdrawal, m.going().Slot, true); m.commit() != 1 || m.going().Slot != 5 {
		t.Errorf("the rates are %+v", m.going())
	}
}

func TestACallAtTheRateGoesAheadOfThoseThatWaitForSteps(t *testing.T) {
	m := newMarket(t, func(*chain.Constants) {})
	small, large := chain.Call{Allowance: abi.BasicAllowance}, chain.Call{Allowance: 4 * chain.UnitSteps}
	m.send(small, 50, false)
	if m.commit(); m.going().CallUnit != 0 {
		t.Errorf("one small call made the rates %+v", m.going())
	}
	for range 200 {
		m.send(large, 4*3, false)
	}
	for range 40 {
		m.commit()
	}
	for range 10 {
		if m.going() != (rates.Rates{CallUnit: 4}) {
			t.Fatalf("the rates are %+v", m.going())
		}
		if m.send(large, 4*4, true); m.commit()+m.commit()+m.commit()+m.commit() != 1 {
			t.Fatal("a call at the rate waited")
		}
	}
}

func TestAnOddSlotGoesToAFreeWithdrawalWithoutHidingTheBidders(t *testing.T) {
	m := newMarket(t, func(c *chain.Constants) { c.BlockMoves = 15 })
	for range 20 {
		m.send(withdrawal, 0, false)
		m.send(payment, 5, false)
	}
	if m.commit(); m.going().Slot != 6 {
		t.Errorf("the rate is %d", m.going().Slot)
	}
}

func TestCallsNeedNoTipWhileStepsAreToSpare(t *testing.T) {
	m := newMarket(t, func(*chain.Constants) {})
	for i := range 200 {
		if i > 150 {
			m.send(chain.Call{Allowance: 2 * chain.UnitSteps}, 9, false)
		}
		m.commit()
	}
	if m.going() != (rates.Rates{}) {
		t.Errorf("the rates are %+v", m.going())
	}
}

var transfer = chain.Transfer{To: key(0), Amount: 1}

// shortTrace has 124 messages to an epoch, and keeps 3 of them back for each block to come.
func shortTrace(c *chain.Constants) { c.TraceBits, c.EpochBlocks = 14, 20 }

func TestTheRateOutbidsTransfersThatWaitForRoomInTheInbox(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newMarket(t, shortTrace)
		for range 300 {
			m.send(rapid.SampledFrom([]chain.Move{transfer, chain.Deposit{To: key(0), Amount: 1}}).Draw(t, "move"), 50, false)
		}
		for range rapid.IntRange(1, 20).Draw(t, "blocks") {
			for range rapid.IntRange(0, 1).Draw(t, "withdrawals") {
				m.send(withdrawal, rapid.SampledFrom([]uint64{0, 1, 60}).Draw(t, "tip"), false)
			}
			m.commit()
		}
		rate := m.going().Slot
		m.send(transfer, rate, true)
		if m.RoomForTransfers() == 0 { // Withdrawals took a whole block's reserve, so the next has no transfer at any tip.
			m.commit()
		}
		if m.commit() != 1 || rate != 51 {
			t.Fatalf("the rate was %d", rate)
		}
	})
}

func TestATransferSetsNoRateWhileTheInboxHasRoom(t *testing.T) {
	m := newMarket(t, shortTrace)
	for range 25 {
		m.send(transfer, 50, false)
		if m.commit(); m.going().Slot != 0 {
			t.Fatalf("after block %d the rate is %d", m.Height(), m.going().Slot)
		}
	}
}

// rateAtTheClose has a crowd bid 50 cents for the rest of the first epoch.
func (m *market) rateAtTheClose() uint64 {
	for range 300 {
		m.send(withdrawal, 50, false)
	}
	for m.OpenEpoch() == 1 {
		m.commit()
	}
	return m.going().Slot
}

func TestTheCloseOfAnEpochDoesNotHideThoseWhoWaitedForItsRoom(t *testing.T) {
	if rate := newMarket(t, shortTrace).rateAtTheClose(); rate != 51 {
		t.Errorf("the rate is %d", rate)
	}
}

func TestTheRateAtTheCloseOfAnEpochThatCallsHelpedToFill(t *testing.T) {
	m, bug := newMarket(t, shortTrace), known.Bug(t, 513)
	m.send(chain.Call{Allowance: 10 * abi.BasicAllowance}, 0, true)
	if m.commit()+m.commit() != 1 {
		t.Fatal("the call waited")
	}
	if rate := m.rateAtTheClose(); rate != 51 {
		bug.Errorf("the rate is %d", rate)
	}
}

func TestTheRateWhileAnOverdueEpochHasNoRoom(t *testing.T) {
	m, bug := newMarket(t, shortTrace), known.Bug(t, 513)
	m.rateAtTheClose()
	for range 30 { // Nobody claims the first epoch, so the second cannot close.
		m.commit()
	}
	if m.pool.Len() == 0 {
		t.Fatal("no bid is left waiting")
	}
	if rate := m.going().Slot; rate != 51 {
		bug.Errorf("the rate is %d", rate)
	}
}
