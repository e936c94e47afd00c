package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

func TestEachMoveBecomesItsMessageAndPaysItsFee(t *testing.T) {
	c := small()
	c.TraceBits, c.EpochBlocks, c.MoveFee, c.Window = 26, 1, 3, 30
	const basic, long = abi.BasicAllowance, chain.UnitSteps + 1
	for move, want := range map[*chain.Entry]struct {
		chain.Message
		chain.Charge
	}{
		{Move: chain.Deposit{To: pauper, Amount: 5}}:              {chain.Message{Kind: abi.Deposit, Allowance: basic, From: 1, To: 2, Amount: 5}, chain.Charge{Fee: 3, Debit: 8}},
		{Move: chain.Transfer{To: pauper, Amount: 5}, Tip: 1}:     {chain.Message{Kind: abi.Transfer, Allowance: basic, From: 1, To: 2, Amount: 5}, chain.Charge{Fee: 4, Debit: 4}},
		{Move: chain.Withdraw{To: pauper, Amount: 5}}:             {chain.Message{Kind: abi.Withdraw, Allowance: basic, From: 1, To: 2, Amount: 5, Seed: 1}, chain.Charge{}},
		{Move: chain.Withdraw{To: pauper, Amount: 5}, Tip: 1}:     {chain.Message{Kind: abi.Withdraw, Allowance: basic, From: 1, To: 2, Amount: 5, Seed: 1}, chain.Charge{Fee: 4, Debit: 4}},
		{Move: chain.Call{Allowance: long, Argument: 5, Seed: 6}}: {chain.Message{Kind: abi.Call, Allowance: long, From: 1, To: 1, Amount: 5, Seed: 6}, chain.Charge{Fee: 6, Debit: 6}},
	} {
		w := newWorld(t, c)
		b, _ := w.try(w.tipped(bob, move.Tip, move.Move))
		if o := b.Outcome; !slices.Equal(o.Messages, []chain.Message{want.Message}) || !slices.Equal(o.Charges, []chain.Charge{want.Charge}) {
			t.Errorf("%+v gives %+v and %+v", move, o.Messages, o.Charges)
		}
		w.holds(bob, funds-want.Debit)
		if !closed(&b.Outcome) {
			t.Errorf("after a %s, an epoch of one block is still open", move.Move.Kind())
		}
	}
	newWorld(t, c).expect(chain.UnknownAccount, bob, chain.Deposit{To: stranger, Amount: 5})
}

func TestTheCallsOfABlockShareItsSteps(t *testing.T) {
	c := small()
	c.BlockSteps = 500
	w := newWorld(t, c)
	_, got := w.try(w.entry(bob, chain.Call{Allowance: 300}), w.entry(bob, chain.Call{Allowance: 201}), w.entry(bob, chain.Call{Allowance: 200}))
	if !slices.Equal(got, []chain.Reason{chain.OK, chain.Busy, chain.OK}) {
		t.Fatal(got)
	}
}

func TestPlacesAreKeptOnlyWhileTheLastEpochHoldsUpAClose(t *testing.T) {
	c := small()
	c.TraceBits, c.EpochBlocks, c.LaneMoves, c.BlockMoves = 32, 40, 5, 10
	c.Window = 10
	w := newWorld(t, c)
	hasRoom := func(want uint64) {
		t.Helper()
		if got, _ := w.Room(); got != want {
			t.Fatalf("after block %d there is room for %d withdrawals, want %d", w.Height(), got, want)
		}
	}
	w.expect(chain.OK, alice, chain.Deposit{To: bob, Amount: 1})
	hasRoom(399)
	w.until(closed)
	hasRoom(400 - 39*c.ReservedWithdrawals)
	w.expect(chain.OK, honest, story{32, chain.StateRoot{'t'}}.claim(1))
	w.until(confirmed)
	hasRoom(400 - (79-w.Height())*c.ReservedWithdrawals)
	w.try() // which records the state
	hasRoom(400)
}

func TestANewAccountPaysItsPriceBesidesTheFeeAndJumpsNoQueue(t *testing.T) {
	w := disputing(t, small(), 1)
	b := w.expect(chain.OK, alice, chain.Pay{To: stranger, Amount: 7, MaxAccountFee: 100})
	if a, _ := w.Account(stranger); a.LastFree != 1 || !slices.Equal(b.Outcome.Charges, []chain.Charge{{Fee: 101, Debit: 108}}) {
		t.Fatalf("the account is %+v, and it cost %+v", a, b.Outcome.Charges)
	}
}

func TestUsersMovesTakeNoneOfTheGamesLane(t *testing.T) {
	c := small()
	c.LaneMoves, c.BlockMoves = 1, 3
	w, pay := disputing(t, c, 1), chain.Pay{To: bob, Amount: 1}
	if b, got := w.try(w.entry(alice, pay), w.entry(alice, pay), w.entry(honest, anyStory('t').claim(1))); len(b.Entries) != 3 {
		t.Fatal(got)
	}
}
