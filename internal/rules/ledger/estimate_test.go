package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The pool relies on Estimate and Room, so each is set against what a block then does.

func TestAnEstimateIsWhatTheMoveThenTakes(t *testing.T) {
	w := newWorld(t, small())
	for _, c := range []struct {
		sender chain.Key
		tip    uint64
		move   chain.Move
		free   bool
		needs  ledger.Needs
		reason chain.Reason
	}{
		{sender: alice, move: chain.Withdraw{To: bob, Amount: 9}, free: true, needs: ledger.Needs{Places: 1, Reserve: true}},
		{sender: alice, tip: 5, move: chain.Pay{To: stranger, Amount: 40, MaxAccountFee: 100}},
		{sender: alice, move: chain.Pay{To: bob, Amount: funds}, reason: chain.NoFunds},
		{sender: alice, move: chain.Stake{Amount: 2 * bond}},
		{sender: alice, tip: 7, move: chain.Unstake{Amount: 2}},
		{sender: alice, tip: 7, move: chain.Unstake{Amount: 90}},
	} {
		e, before := w.entry(c.sender, c.move), w.balance(c.sender)
		e.Tip = c.tip
		estimate, reason := w.Estimate(e)
		_, applied := w.try(e)
		want := ledger.Estimate{Cost: before - min(before, w.balance(c.sender)), Free: c.free, Needs: c.needs}
		if estimate != want || reason != c.reason || applied[0] != c.reason {
			t.Errorf("%+v is estimated as %+v, %v; it was %+v, %v", c.move, estimate, reason, want, applied[0])
		}
	}
}

func TestRoomIsWhatTheNextBlockCouldTake(t *testing.T) {
	c := small()
	c.TraceBits = 15
	w := newWorld(t, c)
	fit := func(move chain.Move, most uint64) (n uint64) {
		d := w.Draft(0)
		defer d.BuildAndUndo()
		for n < most && d.Try(w.entry(bob, move)) == chain.OK {
			n++
		}
		return n
	}
	withdrawal := chain.Withdraw{To: bob, Amount: 1}
	// Nobody claims the first epoch, so the second runs past its time.
	for _, sent := range []int{3, 200, 0, 9, 1, 0, 5, 0, 0, 2, 0} {
		withdrawals, steps := w.Room()
		if got := fit(withdrawal, c.BlockMoves); got != withdrawals {
			t.Fatalf("after block %d there is room for %d withdrawals, not %d", w.Height(), got, withdrawals)
		}
		// In an epoch's last block, the steps kept for withdrawals stop a call first.
		if steps < withdrawals*abi.BasicAllowance-min(withdrawals*abi.BasicAllowance, c.BlockReserve()) &&
			(steps > 0 && fit(chain.Call{Allowance: uint32(steps)}, 1) != 1 || fit(chain.Call{Allowance: uint32(max(steps+1, abi.BasicAllowance))}, 1) != 0) {
			t.Fatalf("after block %d the largest call does not have %d steps", w.Height(), steps)
		} else if steps > (withdrawals+1)*abi.BasicAllowance {
			t.Fatalf("after block %d, %d steps are said to be left", w.Height(), steps)
		}
		entries := make([]chain.Entry, sent)
		for i := range entries {
			entries[i] = w.entry(alice, withdrawal)
		}
		w.try(entries...)
	}
}

func TestAMoveCanAskToLeaveOneMoreFee(t *testing.T) { // bug 2141
	w := newWorld(t, small())
	for left, want := range []chain.Reason{chain.NoFunds, chain.OK} {
		e := w.entry(alice, chain.Pay{To: bob, Amount: w.balance(alice) - 1 - uint64(left)})
		e.Reference, e.Conditions.LeavesFee = chain.ReferenceHash{1}, true
		if _, got := w.Estimate(e); got != want {
			t.Errorf("a move that leaves %d cents gets %v", left, got)
		}
	}
}
