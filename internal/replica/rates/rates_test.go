package rates_test

import (
	"crypto/ed25519"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

const accounts = 2000

var authority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// market is a real ledger and pool. Each move comes from another account.
type market struct {
	t rapid.TB
	*ledger.Ledger
	pool *instant.Pool[bool] // true for the moves that are watched
	sent int
}

func key(i int) chain.Key { return chain.Key{'k', byte(i), byte(i >> 8)} }

func newMarket(t rapid.TB, change func(*chain.Constants)) *market {
	g := &genesis.Genesis{Constants: chain.Reference(), Authority: chain.KeyOf(authority)}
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
	for _, a := range answers {
		if a.Ticket && a.Receipt.Saved() {
			taken++
		}
	}
	return taken
}

func (m *market) going() rates.Rates { return m.pool.Rates() }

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
	m := newMarket(t, func(*chain.Constants) {})
	m.send(chain.Stake{Amount: m.Constants().Bond}, 0, false)
	m.commit()
	for i, rate := range []uint64{51, 2} { // A seat's first in an epoch is free.
		for range rates.Hold {
			m.commit()
		}
		for range 15 {
			m.send(payment, 50, false)
		}
		rekey := chain.Entry{Sender: key(1), Expiry: m.Height() + 1, Tip: uint64(i), Move: chain.Rekey{Key: key(accounts + i)}}
		if reason := m.pool.Add(m.Ledger, rekey, true); reason != chain.OK || m.commit() != 1 || m.going().Slot != rate {
			t.Errorf("beside rekey %d, which was answered %v, the rate is %d", i+1, reason, m.going().Slot)
		}
	}
}

func TestAPaymentDoesNotHideWhatIsBidForRoomInTheInbox(t *testing.T) {
	m := newMarket(t, shortTrace)
	for range 300 {
		m.send(withdrawal, 50, false)
	}
	for range 15 {
		m.send(payment, 0, false)
		m.commit()
	}
	if m.going().Slot != 51 {
		t.Errorf("the rate is %d", m.going().Slot)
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
	m := newMarket(t, shortTrace)
	m.send(chain.Call{Allowance: 10 * abi.BasicAllowance}, 0, true)
	if m.commit()+m.commit() != 1 {
		t.Fatal("the call waited")
	}
	if rate := m.rateAtTheClose(); rate != 51 {
		t.Errorf("the rate is %d", rate)
	}
}

func TestTheRateWhileAnOverdueEpochHasNoRoom(t *testing.T) {
	m := newMarket(t, shortTrace)
	m.rateAtTheClose()
	for range 30 { // Nobody claims the first epoch, so the second cannot close.
		m.commit()
	}
	if m.pool.Len() == 0 {
		t.Fatal("no bid is left waiting")
	}
	if rate := m.going().WithdrawalSlot; rate != 51 {
		t.Errorf("the rate is %d", rate)
	}
}

// fillOverdueEpoch leaves the second epoch with no room, nobody waiting, and no rate. Nobody claims the first, so it cannot close.
func (m *market) fillOverdueEpoch(lastTip uint64) {
	m.send(withdrawal, 1, false)
	for m.OpenEpoch() == 1 {
		m.commit()
	}
	for range 40 {
		m.commit()
	}
	for room, _ := m.Room(); room > 0; room, _ = m.Room() {
		if room == 1 {
			m.send(withdrawal, lastTip, false)
		} else {
			m.send(withdrawal, 0, false)
		}
		m.commit()
	}
}

// Bug 515.
func TestABidThatBeatNobodyDoesNotSetTheRate(t *testing.T) {
	m := newMarket(t, shortTrace)
	if m.fillOverdueEpoch(90); m.going().Slot != 0 {
		t.Errorf("one tip in the epoch's last place made the rate %d", m.going().Slot)
	}
	m.send(withdrawal, 90, false)
	m.send(transfer, 90, false)
	m.send(chain.Call{Allowance: abi.BasicAllowance}, 90, false)
	if m.commit(); max(m.going().CallUnit, m.going().WithdrawalSlot, m.going().TransferSlot) > 1 {
		t.Errorf("one bid that waits in each queue made the rates %+v", m.going())
	}
}

func TestBidsThatComeAfterTheRoomHasGoneSetTheRate(t *testing.T) {
	m := newMarket(t, shortTrace)
	m.fillOverdueEpoch(0)
	m.send(withdrawal, 90, false)
	for range 300 {
		m.send(withdrawal, 50, false)
	}
	if m.commit(); m.going().WithdrawalSlot != 51 {
		t.Errorf("the rate is %d", m.going().WithdrawalSlot)
	}
}

func TestALogsEntryHasRatesOnlyIfThereAreAny(t *testing.T) {
	block := new(chain.Block).Encode()
	for _, stated := range []rates.Rates{{}, {Slot: 1, CallUnit: 2, UrgentSlot: 3, WithdrawalSlot: 4, TransferSlot: 5}} {
		entry := stated.Prefix(block)
		if read, rest := rates.Cut(entry); read != stated || string(rest) != string(block) || (len(entry) == len(block)) != (stated == rates.Rates{}) {
			t.Errorf("%+v takes %d bytes, and is read as %+v", stated, len(entry)-len(block), read)
		}
	}
}

// Calls have taken the steps of an epoch that cannot close, so no transfer fits. Its bidders let their bids expire. See bug 744.
func TestBidsThatAreNeverPaidDoNotRaiseTheRateOfMovesThatHaveRoom(t *testing.T) {
	m := newMarket(t, shortTrace)
	m.send(withdrawal, 1, false)
	for m.OpenEpoch() == 1 {
		m.commit()
	}
	for range 40 {
		m.commit()
	}
	for m.RoomForTransfers() > 0 {
		m.send(chain.Call{Allowance: abi.BasicAllowance}, 0, false)
		m.commit()
	}
	for range 300 {
		m.send(transfer, 99, true)
	}
	for range 2 * rates.Hold {
		m.send(payment, 0, false)
		if m.commit() > 0 {
			t.Fatal("a bid was paid")
		}
	}
	m.send(payment, 0, true)
	m.send(withdrawal, 0, true)
	if going := m.going(); m.commit() != 2 || max(going.Slot, going.WithdrawalSlot) > 1 || going.TransferSlot != 100 {
		t.Errorf("only a transfer needs a tip, and the rates are %+v", going)
	}
}
