package pool_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// rival offers a move of account 9 with one reference, and a salt of its own.
func (b *bench) rival(label string, tip uint64, m chain.Move, want chain.Reason) {
	b.Helper()
	b.salt++
	e := chain.Entry{Sender: key(9), Expiry: b.ledger.Height() + 100, Salt: b.salt, Tip: tip, Reference: chain.ReferenceHash{17}, Move: m}
	if got := b.pool.Add(b.ledger, e, label); got != want {
		b.Fatalf("%s: %v, want %v", label, got.String(), want.String())
	}
}

// The balance covers only one of them, so no_funds would be the answer if each reserved its own.
func TestAWaitingRivalIsAnsweredBusyAndNeverAsSaved(t *testing.T) {
	b := newBench(t, 4, 2)
	most := chain.Pay{To: key(8), Amount: 700_000}
	b.rival("first", 1, most, chain.OK)
	b.rival("equal", 1, most, chain.Busy)
	b.rival("another move", 0, chain.Pay{To: key(7), Amount: 1}, chain.Busy)
	b.expect("first")
	b.rival("late", 2, most, chain.ReferenceTaken)
}

func TestAHigherTipTakesARivalsPlaceUnlessItIsRefused(t *testing.T) {
	b := newBench(t, 4, 2)
	most := chain.Pay{To: key(8), Amount: 700_000}
	b.rival("abandoned", 0, most, chain.OK)
	b.rival("too much", 5, chain.Pay{To: key(8), Amount: 2e6}, chain.NoFunds)
	b.rival("retry", 1, most, chain.OK)
	b.expect("abandoned busy", "retry")
}

func TestARivalInAnotherQueueLeavesOnceOneIsSaved(t *testing.T) {
	b := newBench(t, 4, 2)
	w := chain.Withdraw{To: key(9), Amount: 5}
	b.rival("free", 0, w, chain.OK)
	b.rival("tipped", 1, w, chain.OK)
	b.expect("free", "tipped reference_taken")
	if b.pool.Len() != 0 {
		t.Errorf("%d moves still wait", b.pool.Len())
	}
}

// A payout that is run again starts with no tip, while the bids of the run that was stopped still wait (bug 1720).
func TestMoneyThatARivalInAnotherQueueHoldsIsNotCalledLacking(t *testing.T) {
	b := newBench(t, 4, 2)
	w := chain.Withdraw{To: key(9), Amount: 5}
	_ = b.pool.Add(b.ledger, chain.Entry{Sender: key(9), Expiry: 100, Move: w}, "free") // The block shows that it was kept.
	b.expect("free")
	account, _ := b.ledger.Account(key(9))
	b.rival("abandoned", account.Balance-b.ledger.Constants().MoveFee, w, chain.OK)
	b.rival("retry", 0, w, chain.Busy)
	b.expect("abandoned")
}
