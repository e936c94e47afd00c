package provider

import (
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

var alice, bob, seated = chain.Key{'a'}, chain.Key{'b'}, chain.Key{'s'}

// world is a real ledger, in which alice starts with 100 in Kestrel.
type world struct {
	*testing.T
	ledger  *ledger.Ledger
	genesis *genesis.Genesis
	start   *machine.State
	blocks  []*chain.Block
}

func newWorld(t *testing.T) *world {
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks, c.Window, c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget = 16, 2, 12, 1, 1, 1
	w := &world{T: t, genesis: &genesis.Genesis{
		Constants: c, Guest: guest.ELF(), Seats: []genesis.Seat{{Account: 2, Stake: 3 * c.Bond}},
		Accounts: []genesis.Account{{Key: alice, Ledger: 100, Kestrel: 100}, {Key: bob, Ledger: 100}, {Key: seated}},
	}}
	var err error
	w.start, w.genesis.Program, err = machine.Genesis(guest.ELF(), w.genesis.Balances())
	w.must(err)
	w.genesis.Start = w.start.Root()
	w.must(w.genesis.Finalize())
	w.ledger, err = ledger.New(w.genesis, nil)
	w.must(err)
	return w
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) block(sender chain.Key, moves ...chain.Move) *chain.Block {
	d := w.ledger.Draft()
	for i, m := range moves {
		if reason := d.Try(chain.Entry{Sender: sender, Expiry: w.ledger.Height() + 1, Salt: uint64(i), Move: m}); reason != chain.OK {
			w.Fatal(reason)
		}
	}
	b := d.BuildAndUndo(0)
	w.must(w.ledger.Apply(b))
	w.blocks = append(w.blocks, b)
	return b
}

func (w *world) executor(base uint64, state *machine.State) *executor {
	f, err := newExecutor(w.genesis, base, state)
	w.must(err)
	return f
}

func (w *world) feed(f *executor, blocks ...*chain.Block) error {
	for _, b := range blocks {
		if err := f.follow(w.Context(), b); err != nil {
			return err
		}
		w.must(f.finish(w.Context(), b))
	}
	return nil
}

func selling(amount uint64) chain.Withdraw { return chain.Withdraw{To: bob, Amount: amount} }

// firstEpoch has alice withdraw 60, and returns the true state after that.
func (w *world) firstEpoch() *machine.State {
	inbox := []chain.Hash{w.block(alice, selling(60)).Outcome.Messages[0].Chunk()}
	w.block(alice)
	end, _, err := machine.Epoch{Start: w.start, Program: w.genesis.Program, Inbox: inbox, Bits: 16}.Execute(w.Context())
	w.must(err)
	return end
}

func (w *world) claim(end chain.StateRoot) chain.Claim {
	claim := overlay.BlankClaim(w.genesis.Constants, 1, end)
	w.block(seated, claim)
	return claim
}

func (w *world) confirm() {
	for w.block(alice).Outcome.Confirmed == nil {
	}
}

func TestKnowsWhatEachAccountHeldAfterItsLastBlock(t *testing.T) {
	w := newWorld(t)
	f := w.executor(0, w.start)
	for _, c := range []struct {
		moves      []chain.Move
		alice, bob uint64
	}{
		{[]chain.Move{selling(101), selling(30), chain.Transfer{To: bob, Amount: 30}}, 40, 30},
		{[]chain.Move{selling(6)}, 34, 30}, // this block closes the epoch
		{[]chain.Move{chain.Deposit{To: bob, Amount: 5}}, 34, 35},
	} {
		b := w.block(alice, c.moves...)
		w.must(w.feed(f, b))
		for account, want := range map[chain.Account]uint64{0: c.alice, 1: c.bob, 2: 0, 1 << 23: 0, 1<<32 - 1: 0} {
			if got := f.holdings.of(account); got != (holding{account, want, b.Height, b.Hash()}) {
				t.Errorf("after block %d it has %+v, want %d", b.Height, got, want)
			}
		}
	}
}

func TestTakesNoBlockThatItsLastHashDoesNotCommitTo(t *testing.T) {
	w := newWorld(t)
	spend, overdraft := w.block(alice, selling(100)), w.block(alice, selling(100))
	hidden := *spend
	hidden.Outcome.Messages = []chain.Message{{Kind: spend.Outcome.Messages[0].Kind, From: 1, Amount: 100}}
	rehashed := hidden
	rehashed.Results = hidden.Outcome.Digest()
	for name, blocks := range map[string][]*chain.Block{
		"a false outcome": {&hidden, overdraft}, "a false block": {&rehashed, overdraft}, "a block left out": {overdraft},
	} {
		if err := w.feed(w.executor(0, w.start), blocks...); err == nil {
			t.Errorf("it goes on after %s", name)
		}
	}
}

func TestBuysOnAStateOnlyOnceABlockHasConfirmedIt(t *testing.T) {
	w := newWorld(t)
	end := w.firstEpoch()
	w.claim(end.Root())
	w.block(alice, selling(60), selling(40))
	before := len(w.blocks)
	w.confirm()

	// The genesis is an old state, in which alice could afford 60.
	old := w.executor(1, w.start)
	if err := w.feed(old, w.blocks[1:before]...); err != nil || old.doubt() == nil {
		t.Errorf("it would buy on a state that nothing has confirmed; error %v", err)
	}
	if err := w.feed(old, w.blocks[before:]...); err == nil {
		t.Error("it went on from an old state")
	}
	if w.executor(0, end).doubt() == nil {
		t.Error("it took another state for the genesis")
	}
	f := w.executor(1, end)
	if err := w.feed(f, w.blocks[1:]...); err != nil || f.doubt() != nil || f.holdings.of(0).balance != 0 {
		t.Errorf("on the true state it has %+v, with %v and %v", f.holdings.of(0), err, f.doubt())
	}
}

func TestDoubtsALieFromStallTicksOnButNeverTheTruth(t *testing.T) {
	for _, lying := range []bool{false, true} {
		w := newWorld(t)
		end := w.firstEpoch().Root()
		if lying {
			end[0]++
		}
		claim, f := w.claim(end), w.executor(0, w.start)
		err := w.feed(f, w.blocks...)
		for total := uint64(1); err == nil && w.ledger.Game() != nil; total++ {
			if err = w.feed(f, w.block(alice)); f.needsEnds() {
				if f.doubt() == nil {
					t.Error("it trusts a claim whose end it does not know")
				}
				f.learnEnd(claim.Span, claim.End)
			}
			var want error
			if lying && w.ledger.Game() == nil {
				want = errFalseConfirmed
			} else if lying && total > w.genesis.Constants.Bounds().StallTicks {
				want = errLieAhead
			} else if lying && total == w.genesis.Constants.Bounds().StallTicks {
				want = errUnclaimed // the lie came one tick after the close
			}
			if !errors.Is(f.doubt(), want) {
				t.Errorf("lying %t, at a total of %d: %v, want %v", lying, total, f.doubt(), want)
			}
		}
		w.must(err)
	}
}

// Two lies that only rival each other run up no total, and one of them can still win by elimination.
func TestDoubtsAnEpochThatNobodyHasTrulyClaimedInTime(t *testing.T) {
	for _, lies := range []int{0, 2} {
		w := newWorld(t)
		end, f := w.firstEpoch().Root(), w.executor(0, w.start)
		w.must(w.feed(f, w.blocks...))
		var claims []chain.Claim
		step := func(moves ...chain.Move) {
			w.must(w.feed(f, w.block(seated, moves...)))
			for _, c := range claims {
				if f.needsEnds() {
					f.learnEnd(c.Span, c.End)
				}
			}
		}
		claim := func(end chain.StateRoot) chain.Move {
			claims = append(claims, overlay.BlankClaim(w.genesis.Constants, 1, end))
			return claims[len(claims)-1]
		}
		var lying []chain.Move
		for i := range lies {
			lying = append(lying, claim(chain.StateRoot{byte(i)}))
		}
		step(lying...)
		for range w.genesis.Constants.Bounds().StallTicks {
			if f.doubt() != nil {
				t.Errorf("with %d lies, it doubts too soon: %v", lies, f.doubt())
			}
			step()
		}
		if !errors.Is(f.doubt(), errUnclaimed) {
			t.Errorf("with %d lies, its doubt is %v", lies, f.doubt())
		}
		if step(claim(end)); f.doubt() != nil {
			t.Errorf("with %d lies and the truth, it still doubts: %v", lies, f.doubt())
		}
	}
}

func TestALieThatEndsInTheTrueStateShowsByItsProofOrItsRival(t *testing.T) {
	end, one, other := chain.StateRoot{9}, game.Claim{Span: chain.Span{1}}, game.Claim{Span: chain.Span{2}}
	ends := map[chain.Span]chain.StateRoot{one.Span: end, other.Span: end}
	if holdsLie([]game.Claim{one}, ends, end) || !holdsLie([]game.Claim{one, other}, ends, end) {
		t.Error("it is wrong about one claim, or two")
	}
	if one.Refuted = true; !holdsLie([]game.Claim{one}, ends, end) {
		t.Error("it trusts a refuted claim")
	}
}
