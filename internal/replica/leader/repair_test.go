package leader

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

var topUp, deposit = chain.Pay{To: chain.Escrow, Amount: 5}, chain.Deposit{To: replicatest.Account(2), Amount: 5}

// awaitRepair announces one, and waits until its notice has run out and the open epoch is due.
func (h held) awaitRepair() {
	h.announceNextVersion()
	for range h.Constants().EpochBlocks {
		h.block(pay)
	}
}

// answer is what a gate says to a move in the next block.
func (h held) answer(g *repairGate, m chain.Move) chain.Reason {
	g.look(h.Ledger)
	return g.check(h.Ledger, m)
}

// nextLeadersGate has read the stored blocks.
func (h held) nextLeadersGate() *repairGate {
	covered, err := repairWaitOf(h.Ledger).followsCover(func(height uint64) (*chain.Block, error) { return h.blocks[height], nil })
	must(h.t, err)
	g := new(repairGate)
	g.wasOpen.Store(!covered)
	return g
}

func TestNoMessageToABrokenGuestCanFollowATopUp(t *testing.T) { // bug 2520
	h, gate := newHeldUnder(t, hourly(), guesttest.Minting(), abi.RefundContract), new(repairGate)
	h.overdraw()
	if got := h.answer(gate, topUp); got != chain.OK {
		t.Errorf("with no repair, a top-up is answered %v", got)
	}
	h.awaitRepair()
	if got := h.answer(gate, topUp); got != chain.RepairDue || h.answer(gate, transfer) != chain.OK {
		t.Fatalf("while the epoch is empty, a top-up is answered %v", got)
	}
	if h.block(transfer); h.answer(gate, topUp) != chain.OK {
		t.Fatal("a top-up is refused though the epoch can close")
	}
	if h.block(topUp); h.answer(gate, transfer) != chain.Busy || h.answer(h.nextLeadersGate(), transfer) != chain.Busy {
		t.Error("a message follows the top-up")
	}
}

func TestADepositCoversAShortfallWhereNoPaymentCan(t *testing.T) { // bug 2524
	h, gate := newHeldUnder(t, hourly(), guesttest.Minting(), abi.FirstContract), new(repairGate)
	h.overdraw()
	h.block(transfer)
	h.awaitRepair()
	if got := h.answer(gate, deposit); got != chain.OK || h.answer(gate, transfer) != chain.EscrowShort {
		t.Fatalf("a deposit is answered %v, and a transfer %v", got, h.answer(gate, transfer))
	}
	if h.block(deposit); h.answer(gate, transfer) != chain.Busy || h.answer(h.nextLeadersGate(), transfer) != chain.Busy {
		t.Error("a message follows the deposit")
	}
}

func TestANewLeaderRefusesMessagesOnlyAfterAShortfall(t *testing.T) { // bug 2522
	for contract, cover := range map[uint32]chain.Move{abi.RefundContract: topUp, abi.FirstContract: deposit} {
		for lacking, want := range map[uint64]chain.Reason{0: chain.OK, 5: chain.Busy} {
			h := newHeldUnder(t, hourly(), guesttest.Minting(), contract)
			page := h.confirmPayout(h.Totals().Escrow + lacking)
			h.block(page)
			h.block(transfer)
			h.awaitRepair()
			if lacking > 0 {
				h.block(cover)
				h.block(page)
			} else {
				h.block(deposit)
			}
			if got := h.answer(h.nextLeadersGate(), transfer); got != want || h.PaidEpoch() != 1 || !h.RepairAwaitsPayouts() {
				t.Errorf("under contract %d, after a shortfall of %d, a transfer is answered %v", contract, lacking, got)
			}
		}
	}
}

func TestAFloodBeforeAShortfallLeavesRoomForTheRepair(t *testing.T) { // bug 2441
	h, gate, users := newHeldOf(t, hourly(), guesttest.Minting()), new(repairGate), pool.New[int]()
	guardPool(users, gate, func(*ledger.Ledger, chain.Entry) bool { return false })
	page := h.confirmPayout(h.Totals().Escrow + 5)
	for range h.Constants().EpochBlocks {
		h.block(pay)
	}
	for users.Len() == 0 {
		e := chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: h.Height() + 2, Move: chain.Withdraw{To: replicatest.Account(2), Amount: 1}}
		reason := users.Add(h.Ledger, e, 0)
		gate.look(h.Ledger)
		b, answers := users.Build(h.Ledger, 0, func(*ledger.Draft) {})
		if must(t, h.Apply(b)); reason != chain.OK || len(answers) != len(b.Entries) {
			t.Fatalf("with no shortfall, a withdrawal is turned away: %v, %+v", reason, answers)
		}
	}
	h.block(page)
	if h.awaitRepair(); h.Amended().NoticeLeft > 0 || h.Shortfall() == 0 {
		t.Errorf("the escrow lacks %d, and amendments stand at %+v", h.Shortfall(), h.Amended())
	}
}

func TestNoThiefStallsARepairThatClearsScratch(t *testing.T) {
	bug, h := known.Bug(t, 2521), newHeldOf(t, hourly(), guesttest.Minting())
	h.overdraw()
	for range h.Constants().EpochBlocks {
		h.buyAllSteps()
	}
	h.announce(swap(t), func(t *chain.Terms) { t.Constants.Rules = chain.ProgressRules })
	if h.block(pay); h.Amended().NoticeLeft == notice {
		bug.Errorf("the notice stands still")
	}
}

// offer gives a move to a pool behind a gate, and makes a block. A move that is left waiting counts as busy.
func (h held) offer(g *repairGate, m chain.Move) chain.Reason {
	users := pool.New[int]()
	guardPool(users, g, func(*ledger.Ledger, chain.Entry) bool { return false })
	if reason := users.Add(h.Ledger, chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: h.Height() + 2, Move: m}, 0); reason != chain.OK {
		h.t.Fatalf("the pool refuses a %s: %v", m.Kind(), reason)
	}
	g.look(h.Ledger)
	b, answers := users.Build(h.Ledger, 0, func(*ledger.Draft) {})
	if must(h.t, h.Apply(b)); len(answers) == 0 {
		return chain.Busy
	}
	return answers[0].Receipt.Reason
}

func TestNoFloodKeepsOutTheDepositThatCoversAShortfall(t *testing.T) { // bug 2622
	for _, flood := range []chain.Move{chain.Deposit{To: replicatest.Account(2), Amount: 1}, chain.Withdraw{To: replicatest.Account(2), Amount: 1}, transfer} {
		for _, when := range []string{"before the shortfall", "in the shortfall", "at the shut gate"} {
			const lacking = 2000
			h, gate := newHeldUnder(t, hourly(), guesttest.Minting(), abi.FirstContract), new(repairGate)
			page := h.confirmPayout(h.Totals().Escrow + lacking)
			for range h.Constants().EpochBlocks {
				h.block(pay)
			}
			if h.block(transfer); when != "before the shortfall" {
				h.block(page)
			}
			if when == "at the shut gate" {
				h.awaitRepair()
			}
			for h.offer(gate, flood) == chain.OK {
			}
			if when == "before the shortfall" {
				h.block(page)
			}
			if got := h.offer(gate, chain.Deposit{To: replicatest.Account(2), Amount: lacking}); got != chain.OK || h.Shortfall() > 0 {
				t.Errorf("after a flood of %ss %s, the deposit is answered %v", flood.Kind(), when, got)
			}
		}
	}
}

func TestNoMessageToABrokenGuestCanFollowAnEarlyTopUp(t *testing.T) {
	bug, h, gate := known.Bug(t, 2520), newHeldUnder(t, hourly(), guesttest.Minting(), abi.RefundContract), new(repairGate)
	h.overdraw()
	h.announceNextVersion()
	if h.offer(gate, topUp) == chain.OK && h.offer(gate, transfer) == chain.OK {
		bug.Errorf("one follows a top-up that was made during the notice")
	}
}

func TestADepositCoversAShortfallThoughItsRoomHasGone(t *testing.T) {
	bug, h := known.Bug(t, 2622), newHeldUnder(t, hourly(), guesttest.Minting(), abi.FirstContract)
	h.overdraw()
	for left, _ := h.Room(); left > 1; left, _ = h.Room() {
		h.block(chain.Withdraw{To: replicatest.Account(2), Amount: 1})
	}
	if got := h.offer(new(repairGate), deposit); got != chain.OK {
		bug.Errorf("it is answered %v", got)
	}
}

func TestTheOnlyCoverMayHaveTheStepsKeptForWithdrawals(t *testing.T) { // bug 2720
	c := params.ForAnyGuest(hourly(), params.UsualHardware())
	h, gate, users := newHeldUnder(t, c, guesttest.Minting(), abi.FirstContract), new(repairGate), pool.New[int]()
	guardPool(users, gate, func(*ledger.Ledger, chain.Entry) bool { return false })
	h.overdraw()
	for range c.EpochBlocks {
		h.block(pay)
	}
	for h.offer(gate, transfer) == chain.OK {
	}
	for i, m := range []chain.Move{transfer, chain.Deposit{To: deposit.To, Amount: 1}, deposit} {
		if reason := users.Add(h.Ledger, chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: h.Height() + 2, Move: m}, i); reason != chain.OK {
			t.Fatal(reason)
		}
	}
	b, _ := users.Build(h.Ledger, 0, func(*ledger.Draft) {})
	if must(t, h.Apply(b)); h.Shortfall() > 0 || len(b.Entries) != 1 {
		t.Errorf("after a block of %d entries, the escrow lacks %d", len(b.Entries), h.Shortfall())
	}
}
