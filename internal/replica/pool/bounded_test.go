package pool_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

func benchOf(t *testing.T, c chain.Constants) *bench {
	g := &genesis.Genesis{Constants: c}
	for i := range accounts {
		g.Accounts = append(g.Accounts, genesis.Account{Key: key(i), Ledger: 1e6})
	}
	l, err := ledger.New(g, nil)
	if err != nil {
		t.Fatal(err)
	}
	return &bench{T: t, ledger: l, pool: instant.New[string]()}
}

func TestACallThatNeverFitsHoldsUpNoOther(t *testing.T) { // bug 2062
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks = 20, 100
	b := benchOf(t, c)
	huge := chain.Call{Allowance: uint32(c.EpochSteps() - c.BlockReserve())}
	if reason := b.pool.Add(b.ledger, chain.Entry{Sender: key(1), Expiry: c.MoveLifetime, Tip: 50, Move: huge}, "huge"); reason != chain.OK {
		t.Fatal(reason)
	}
	b.add("small", 3, chain.Call{Allowance: 1000})
	b.expect("small")
}

func TestACallThatExpiresBeforeItFitsHoldsUpNoOther(t *testing.T) { // bug 2218
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks = 20, 100
	for expiry, want := range map[uint64][]string{39: {"small"}, 40: nil} { // The small call is more than a quarter of a block's steps.
		b := benchOf(t, c)
		large := chain.Entry{Sender: key(1), Expiry: expiry, Tip: 50, Move: chain.Call{Allowance: uint32(c.ReleasedSteps(40))}}
		if reason := b.pool.Add(b.ledger, large, "large"); reason != chain.OK {
			t.Fatal(reason)
		}
		b.add("small", 3, chain.Call{Allowance: 5000})
		b.expect(want...)
	}
}

func TestCallsLeaveAnOverdueEpochRoomForWithdrawals(t *testing.T) { // bug 2062
	c := params.ForAnyGuest(chain.Reference(), params.UsualHardware())
	b := benchOf(t, c)
	b.closeEpoch() // Nobody claims it, so the next stays open.
	for range c.Window + c.Bounds().DisputeBound {
		for allowance := c.BlockSteps; allowance >= 128; allowance /= 2 {
			_ = b.pool.Add(b.ledger, chain.Entry{Sender: key(1), Expiry: b.ledger.Height() + 1, Tip: c.BlockSteps / allowance / 64, Move: chain.Call{Allowance: uint32(allowance)}}, "call") // The sender may run out of money.
		}
		b.add("withdrawal", 2, withdrawal)
		if !slices.Contains(b.block(), "withdrawal") {
			t.Fatalf("block %d took no withdrawal", b.ledger.Height())
		}
	}
}

func TestTheLargestCallCannotHoldUpABoundedGuestForNothing(t *testing.T) { // bug 1844
	c := params.ForAnyGuest(chain.Reference(), params.UsualHardware())
	b := benchOf(t, c)
	largest := chain.Call{Allowance: uint32(min(c.BlockSteps, c.EpochSteps()-c.BlockReserve()))}
	if reason := b.pool.Add(b.ledger, chain.Entry{Sender: key(1), Expiry: c.MoveLifetime, Tip: 1000, Move: largest}, "largest"); reason != chain.OK {
		t.Fatal(reason)
	}
	b.add("withdrawal", 2, withdrawal)
	b.add("swap", 3, chain.Call{Allowance: 4000})
	var answers []string
	for range c.EpochBlocks {
		answers = append(answers, b.block()...)
	}
	if want := []string{"withdrawal", "swap", "largest"}; !slices.Equal(answers, want) {
		t.Errorf("a whole epoch answered %q, and not %q", answers, want)
	}
}

// Bug 2218. The large call pays nothing while it waits, and its sender can void it at the last moment.
func TestACallWaitsForItsOwnStepsAndNotForThoseOfALargerOne(t *testing.T) {
	hourly, continuous := chain.Reference(), chain.ReferenceContinuous()
	for _, c := range []chain.Constants{hourly, continuous} {
		for steps, blocks := range map[uint64]int{1000: 1, c.ReleasedSteps(2): 9} {
			b, largest := benchOf(t, c), chain.Call{Allowance: uint32(c.BlockSteps)}
			for _, released := b.ledger.Room(); released >= c.BlockSteps; _, released = b.ledger.Room() {
				b.add("drain", 2, largest)
				b.expect("drain")
			}
			if reason := b.pool.Add(b.ledger, chain.Entry{Sender: key(1), Expiry: c.MoveLifetime, Tip: 1, Move: largest}, "large"); reason != chain.OK {
				t.Fatal(reason)
			}
			b.add("small", 3, chain.Call{Allowance: uint32(steps)})
			var answers []string
			for range blocks {
				answers = append(answers, b.block()...)
			}
			if !slices.Equal(answers, []string{"small"}) {
				t.Errorf("continuous %t: beside a call of %d steps, %d blocks answered %q", c.Continuous(), steps, blocks, answers)
			}
		}
	}
}

// Small calls take their quarter of the steps meanwhile, so the largest needs a third longer, and so does whatever waits behind it.
func TestLowerCallsWaitBehindTheLargestForAtMost29Blocks(t *testing.T) {
	bug, c := known.Bug(t, 2580), chain.Reference()
	b := benchOf(t, c)
	for name, e := range map[string]chain.Entry{
		"largest": {Sender: key(1), Expiry: c.MoveLifetime, Tip: 200, Move: chain.Call{Allowance: uint32(c.BlockSteps)}},
		"lower":   {Sender: key(2), Expiry: c.MoveLifetime, Tip: 1, Move: chain.Call{Allowance: uint32(c.ReleasedSteps(1))}},
	} {
		if reason := b.pool.Add(b.ledger, e, name); reason != chain.OK {
			t.Fatal(reason)
		}
	}
	blocks := 0
	for saved := false; !saved; blocks++ {
		if blocks == 38 {
			t.Fatal("neither call is saved after 38 blocks")
		}
		b.add("small", 3, chain.Call{Allowance: uint32(c.ReleasedSteps(1) / 4)})
		saved = slices.ContainsFunc(b.block(), func(name string) bool { return name == "largest" || name == "lower" })
	}
	if blocks > 29 {
		bug.Errorf("the lower call waited behind it for %d blocks", blocks)
	}
}
