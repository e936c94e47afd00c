package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func (w *world) named(sender chain.Key, m chain.Move) chain.Entry {
	e := w.entry(sender, m)
	e.Reference = chain.ReferenceHash{17}
	return e
}

func TestABlockTakesOneMoveForEachSenderAndReference(t *testing.T) {
	w := newWorld(t, small())
	pay := chain.Pay{To: pauper, Amount: 5}
	first := w.named(alice, pay)
	_, got := w.try(
		w.named(alice, chain.Pay{To: pauper, Amount: 2 * funds}), // A refused move does not spend it.
		first, first, w.named(alice, pay), w.named(alice, chain.Deposit{To: bob, Amount: 1}),
		w.named(bob, pay), w.entry(alice, pay), w.named(honest, chain.Claim{}),
	)
	want := []chain.Reason{chain.NoFunds, chain.OK, chain.Duplicate, chain.ReferenceTaken, chain.ReferenceTaken, chain.OK, chain.OK, chain.Malformed}
	if !slices.Equal(got, want) || w.balance(pauper) != 15 {
		t.Fatalf("the answers are %v, and %d was paid", got, w.balance(pauper))
	}
}

// A replica that screens a move at some height answers for the blocks up to there. The ledger
// must refuse that move for as long as it lives, if the very next block holds a rival.
func TestAReferenceIsRememberedUntilEveryMoveScreenedBeforeItHasExpired(t *testing.T) {
	c := small()
	c.MoveLifetime = 10
	w := newWorld(t, c)
	w.try()
	pay := chain.Pay{To: bob, Amount: 5}
	slow := w.named(alice, pay)
	for w.Screen(slow) == chain.OK {
		slow.Expiry++
	}
	slow.Expiry--
	w.try(w.named(alice, pay))
	for w.Height() < slow.Expiry {
		restored := w.fresh()
		if err := restored.Restore(w.Snapshot()); err != nil {
			t.Fatal(err)
		}
		w.Ledger = restored
		if _, got := w.try(slow); got[0] != chain.ReferenceTaken {
			t.Fatalf("block %d: %v", w.Height(), got[0])
		}
	}
	if _, got := w.try(slow, w.named(alice, pay)); !slices.Equal(got, []chain.Reason{chain.Expired, chain.OK}) {
		t.Fatalf("once the ledger need no longer remember it: %v", got)
	}
}
