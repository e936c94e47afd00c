package room

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func ledgerWith(t *testing.T, owner chain.Key) *ledger.Ledger {
	l, err := ledger.New(&genesis.Genesis{Constants: chain.Reference(), Accounts: []genesis.Account{{Key: owner, Ledger: 1e6}}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestASavedFreeMoveGivesUpItsPlace(t *testing.T) { // bug 2721
	owner := chain.Key{1}
	l, g := ledgerWith(t, owner), new(Guard)
	withdrawal := chain.Entry{Sender: owner, Expiry: 20, Move: chain.Withdraw{To: owner, Amount: 1}}
	rekey := chain.Entry{Sender: owner, Expiry: 20, Move: chain.Rekey{}}
	if !g.onlyOne(l, withdrawal) || g.onlyOne(l, rekey) {
		t.Fatal("the withdrawal does not hold the place while it waits")
	}
	d := l.Draft(0)
	reason := d.Try(withdrawal)
	if err := l.Apply(d.BuildAndUndo()); err != nil || reason != chain.OK {
		t.Fatal(reason, err)
	}
	if !g.onlyOne(l, rekey) {
		t.Error("the saved withdrawal keeps out a rekey")
	}
	if rekey.Expiry++; g.onlyOne(l, rekey) {
		t.Error("two rekeys may wait")
	}
}

func TestAFreeMoveGivesUpItsPlaceThoughAnEarlierTryWasSaved(t *testing.T) { // bug 2722
	owner := chain.Key{1}
	l, g := ledgerWith(t, owner), new(Guard)
	first := chain.Entry{Sender: owner, Expiry: 20, Reference: chain.ReferenceHash{1}, Move: chain.Withdraw{To: owner, Amount: 1}}
	second := first
	if second.Expiry++; !g.onlyOne(l, first) || !g.onlyOne(l, second) {
		t.Fatal("a try is refused")
	}
	d := l.Draft(0)
	reason := d.Try(first)
	if err := l.Apply(d.BuildAndUndo()); err != nil || reason != chain.OK {
		t.Fatal(reason, err)
	}
	if !g.onlyOne(l, chain.Entry{Sender: owner, Expiry: 20, Move: chain.Rekey{}}) {
		t.Error("the second try keeps out a rekey")
	}
}
