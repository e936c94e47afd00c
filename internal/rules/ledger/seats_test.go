package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func returned(o *chain.Outcome) bool { return len(o.Returns) > 0 }

func TestMoneyThatLeavesASeatWaitsAndThenComesBackByItself(t *testing.T) {
	w := newWorld(t, small())
	w.expect(chain.OK, liar, chain.Unstake{Amount: 101})
	w.try()
	left := w.expect(chain.OK, liar, chain.Unstake{Amount: 2*bond + 1}).Height // The rest is no bond, so it leaves too.
	w.expect(chain.NoFunds, liar, chain.Pay{To: bob, Amount: 1})
	restored := w.fresh()
	if err := restored.Restore(w.Snapshot()); err != nil {
		t.Fatal(err)
	}
	w.Ledger = restored
	b, want := w.until(returned), []chain.Return{{Account: 4, Amount: 3*bond - 2}}
	if b.Height != left+small().UnbondBlocks || !slices.Equal(b.Outcome.Returns, want) || w.balance(liar) != want[0].Amount {
		t.Fatalf("it left in block %d, and block %d returns %+v", left, b.Height, b.Outcome.Returns)
	}
}

func TestAStakeTakesFromWhatIsUnbondingAndTheRestKeepsItsDate(t *testing.T) {
	w := newWorld(t, small())
	w.expect(chain.OK, alice, chain.Stake{Amount: 2 * bond})
	due := w.expect(chain.OK, alice, chain.Unstake{Amount: 2 * bond}).Height + small().UnbondBlocks
	w.expect(chain.OK, alice, chain.Stake{Amount: bond})
	if u := w.Unbonding(0); u != (ledger.Unbonding{Amount: bond - 1, Due: due}) || w.balance(alice) != funds-2*bond-2 {
		t.Fatalf("%+v is unbonding, and the balance is %d", u, w.balance(alice))
	}
	w.expect(chain.OK, alice, chain.Stake{Amount: bond + 7})
	if u := w.Unbonding(0); u != (ledger.Unbonding{}) || w.balance(alice) != funds-2*bond-2-8-1 {
		t.Fatalf("%+v is unbonding, and the balance is %d", u, w.balance(alice))
	}
}

func TestWhatIsLeftOfALosersStakeWaitsToo(t *testing.T) {
	w := disputing(t, small(), 1)
	w.expect(chain.OK, alice, chain.Stake{Amount: bond + 7})
	truth, lie := anyStory('t'), anyStory('x')
	w.try(w.entry(honest, truth.claim(1)))
	w.try()
	w.expect(chain.OK, alice, lie.claim(1))
	splits, _ := truth.path(w)
	w.expect(chain.OK, honest, splits[0])
	due := w.until(confirmed).Height + small().UnbondBlocks
	if u := w.Unbonding(0); w.Seated(alice) || u != (ledger.Unbonding{Amount: 7, Due: due}) {
		t.Fatalf("%+v is unbonding", u)
	}
}

func TestAnOwnerReplacesThePlayingKeyFreeOnceAnEpochAndKeepsItsClaim(t *testing.T) {
	w := disputing(t, small(), 1)
	w.expect(chain.OK, honest, anyStory('t').claim(1))
	w.expect(chain.Unbonded, alice, chain.Rekey{Key: stranger})
	w.expect(chain.UnsafeKey, honest, chain.Rekey{})
	w.expect(chain.OK, liar, chain.Rekey{Key: bob}) // Naming a key first reserves nothing.
	w.expect(chain.OK, honest, chain.Rekey{Key: bob})
	w.expect(chain.NoFunds, honest, chain.Rekey{Key: stranger})
	w.expect(chain.Unbonded, bob, chain.Unstake{Amount: 1})
	w.expect(chain.Unbonded, bob, chain.Rekey{Key: bob})
	if seat, _ := w.Seat(honest); seat != (ledger.Seat{Account: 3, Key: honest, Playing: bob, Rekeyed: 2, Claims: 1}) {
		t.Fatalf("the seat is %+v", seat)
	}
	restored := w.fresh()
	if err := restored.Restore(w.Snapshot()); err != nil || !slices.Equal(restored.Seats(), w.Seats()) {
		t.Fatalf("a snapshot gives the seats %+v, and the error %v", restored.Seats(), err)
	}
}

func TestOnlyASeatsFirstRekeyOfAnEpochIsEstimatedAsFree(t *testing.T) {
	w := newWorld(t, small())
	w.expect(chain.OK, alice, chain.Stake{Amount: bond})
	for _, want := range []ledger.Estimate{{Free: true}, {Cost: 1}} {
		e := w.entry(alice, chain.Rekey{Key: bob})
		if got, _ := w.Estimate(e); got != want {
			t.Fatalf("it is estimated as %+v, want %+v", got, want)
		}
		w.try(e)
	}
}

func TestASeatTakesAnyStakeButEachClaimNeedsAWholeBond(t *testing.T) {
	w := disputing(t, small(), 1)
	w.expect(chain.OK, bob, chain.Stake{Amount: bond})
	w.expect(chain.OK, bob, chain.Stake{Amount: bond - 1})
	if seat, _ := w.Seat(bob); seat != (ledger.Seat{Account: 1, Key: bob, Playing: bob, Free: 2*bond - 1}) {
		t.Fatalf("the seat is %+v", seat)
	}
	w.expect(chain.NoFunds, bob, chain.Unstake{Amount: 2 * bond})
	w.expect(chain.OK, bob, anyStory('x').claim(1))
	w.expect(chain.Unbonded, bob, anyStory('y').claim(1))
}

func TestOnlyASeatsOwnerIsSeated(t *testing.T) {
	w := newWorld(t, small())
	if !w.Seated(honest) || w.Seated(alice) || w.Seated(stranger) {
		t.Fatal("an account without a seat is, or a key without an account, or else the owner is not")
	}
}

func TestASeatOfTheGenesisIsPlayedWithTheKeyThatItNames(t *testing.T) {
	w := newWorld(t, small())
	w.genesis.Seats[0].Playing = stranger
	if seat, _ := w.fresh().Seat(honest); seat.Playing != stranger {
		t.Fatalf("the seat is %+v", seat)
	}
}

func TestSumsThatAreDueTogetherComeBackInTheOrderOfTheirAccounts(t *testing.T) {
	const seats = 20
	c := newCrowd(t, seats, seats)
	c.block(seats, chain.Unstake{Amount: bond})
	c.restoresItself()
	for range c.Constants().UnbondBlocks - 1 {
		c.block(0, nil)
	}
	var want []chain.Return
	for a := range chain.Account(seats) {
		want = append(want, chain.Return{Account: a, Amount: bond - 1})
	}
	b := c.Draft(0).BuildAndUndo()
	if err := c.Apply(b); err != nil || !slices.Equal(b.Outcome.Returns, want) || c.AccountAt(seats-1).Balance != 1<<20+bond-1 {
		t.Fatalf("the block returns %+v: %v", b.Outcome.Returns, err)
	}
}

func TestACentUnbondsButNothingStartsNoWaitAgain(t *testing.T) {
	w := newWorld(t, small())
	due := w.expect(chain.OK, liar, chain.Unstake{Amount: 2}).Height + small().UnbondBlocks
	w.expect(chain.OK, liar, chain.Unstake{Amount: 1}) // which the fee takes
	if u := w.Unbonding(4); u != (ledger.Unbonding{Amount: 1, Due: due}) {
		t.Fatalf("%+v is unbonding", u)
	}
}
