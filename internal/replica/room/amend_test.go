package room

import (
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

const oldBond, newBond, notice = 1000, 1500, 100

// amending is a ledger whose disks are full, and whose council has just announced a higher bond.
type amending struct {
	*ledger.Ledger
	t     *testing.T
	guard Guard
}

func newAmending(t *testing.T) *amending {
	const council = 1
	c := replicatest.QuickEpochs()
	c.Bond, c.UnbondBlocks = oldBond, notice
	g := replicatest.Genesis(t, c)
	g.Authority = replicatest.Account(council)
	l, err := ledger.New(g, nil)
	if err != nil {
		t.Fatal(err)
	}
	a, terms := &amending{Ledger: l, t: t}, *l.Terms()
	a.guard.ledger.Store(uint32(full))
	terms.Constants.Bond = newBond
	m := chain.Amend{Serial: 1, Terms: terms.Encode()}
	m.Approvals = []chain.Approval{{Key: g.Authority, Signature: chain.Signature(ed25519.Sign(replicatest.Secret(council), m.ToSign(l.ID())))}}
	if a.block(m) != 1 {
		t.Fatal("the amendment was refused")
	}
	return a
}

// block offers moves to the guard, all at once, and saves those that it lets through. The seat's owner sends all but withdrawals.
func (a *amending) block(moves ...chain.Move) (saved int) {
	var entries []chain.Entry
	for i, m := range moves {
		e := chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: a.Height() + 1 + uint64(i), Move: m}
		if w, ok := m.(chain.Withdraw); ok {
			e.Sender = w.To
		}
		if a.guard.Check(a.Ledger, e) == nil {
			entries = append(entries, e)
		}
	}
	d := a.Draft(0)
	for _, e := range entries {
		if reason := d.Try(e); reason != chain.OK {
			a.t.Fatal(reason)
		}
	}
	if err := a.Apply(d.BuildAndUndo()); err != nil {
		a.t.Fatal(err)
	}
	return len(entries)
}

func TestFullDisksLetASeatStakeUpToAHigherBond(t *testing.T) { // bug 1840
	for _, enacted := range []bool{false, true} {
		a := newAmending(t)
		if enacted {
			for range notice {
				a.block()
			}
			a.guard.ledger.Store(uint32(short))
			if a.block(chain.Withdraw{To: replicatest.Account(2), Amount: 1}); a.Constants().Bond != newBond {
				t.Fatal("the terms have not changed")
			}
		}
		lacking := chain.Stake{Amount: newBond - oldBond}
		if a.block(chain.Stake{Amount: lacking.Amount - 1}) != 0 {
			t.Error("a stake that left the seat short took the room of the games")
		}
		if saved := a.block(lacking, lacking); saved != 1 {
			t.Errorf("enacted is %t, and %d of two stakes of what the seat lacks were saved", enacted, saved)
		}
		for range notice {
			if a.block(lacking) != 0 {
				t.Fatal("a seat that lacks nothing took the room of the games")
			}
		}
	}
}

// Bug 1841. The leader holds a notice back by RefusingWithdrawals, so that must say just when Check takes none.
func TestTheGuardSaysWheneverItRefusesEveryWithdrawal(t *testing.T) {
	for s := range full + 1 {
		a := newAmending(t)
		a.guard.ledger.Store(uint32(s))
		if saved := a.block(chain.Withdraw{To: replicatest.Account(2), Amount: 1}); a.guard.RefusingWithdrawals() != (saved == 0) {
			t.Errorf("in state %d it saved %d withdrawals, and refusing is %t", s, saved, a.guard.RefusingWithdrawals())
		}
	}
}

func TestFullDisksLetAnOwnerBePaidWhatItsSeatLacks(t *testing.T) { // bug 2006
	a, owner, friend := newAmending(t), replicatest.Account(replicatest.Seated), replicatest.Account(2)
	a.guard.ledger.Store(uint32(roomy))
	had, _ := a.Account(owner)
	a.block(chain.Pay{To: friend, Amount: had.Balance - a.Constants().MoveFee})
	a.guard.ledger.Store(uint32(full))

	waiting := pool.New[int]()
	waiting.TurnAway(func(l *ledger.Ledger, e chain.Entry) chain.Reason {
		if a.guard.Surplus(l, e) {
			return chain.Busy
		}
		return chain.OK
	})
	payTenAtOnce := func(from, to chain.Key, amount uint64, want int) {
		t.Helper()
		for i := range 10 {
			if e := (chain.Entry{Sender: from, Expiry: a.Height() + 1, Salt: uint64(i), Move: chain.Pay{To: to, Amount: amount}}); a.guard.Check(a.Ledger, e) == nil {
				_ = waiting.Add(a.Ledger, e, i) // The count below shows a refusal.
			}
		}
		b, _ := waiting.Build(a.Ledger, 0, func(*ledger.Draft) {})
		if err := a.Apply(b); err != nil || len(b.Entries) != want {
			t.Fatalf("%d payments of %d were saved, and not %d: %v", len(b.Entries), amount, want, err)
		}
	}
	payTenAtOnce(friend, replicatest.Account(3), newBond, 0)
	payTenAtOnce(friend, owner, 1, 0)
	payTenAtOnce(friend, owner, newBond-oldBond+a.Constants().MoveFee, 1)
	payTenAtOnce(owner, friend, 1, 0)
	if a.block(chain.Stake{Amount: newBond - oldBond}) != 1 {
		t.Error("the seat was not topped up")
	}
	payTenAtOnce(friend, owner, newBond, 0)
}

func TestAFreeWithdrawalMayFollowOneThatCannotBeSavedBesideIt(t *testing.T) { // bug 2645
	a, owner := newAmending(t), replicatest.Account(2)
	a.guard.ledger.Store(uint32(short))
	offer := func(what string, reference byte, life uint64, want bool) {
		t.Helper()
		e := chain.Entry{Sender: owner, Expiry: a.Height() + life, Reference: chain.ReferenceHash{reference}, Move: chain.Withdraw{To: owner, Amount: 1}}
		if err := a.guard.Check(a.Ledger, e); (err == nil) != want {
			t.Errorf("%s gets the error %v", what, err)
		}
	}
	offer("the first", 1, 1, true)
	offer("another try of it", 1, 2, true)
	offer("a late copy of the first", 1, 1, true)
	a.block()
	offer("a second, while that try lasts", 0, 5, false)
	a.block()
	offer("a second, once both have expired", 0, 5, true)
	offer("a third", 0, 6, false)
}
