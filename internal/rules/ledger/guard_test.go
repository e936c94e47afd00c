package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// offer makes a block of up to so many copies of a move, and counts those that were saved. It records no state.
func (w *world) offer(m chain.Move, copies uint64) (saved uint64) {
	w.t.Helper()
	d := w.Draft(0)
	for saved < copies && d.Try(w.entry(alice, m)) == chain.OK {
		saved++
	}
	if err := w.Apply(d.BuildAndUndo()); err != nil {
		w.t.Fatalf("%v", err)
	}
	return saved
}

func newChain(t *testing.T) *world { return chainOf(t, chain.DefaultRules) }

func chainOf(t *testing.T, rules uint64) *world {
	c := chain.ReferenceContinuousOf(rules)
	c.Bond, c.MoveFee = bond, 0
	return newWorld(t, c)
}

// No epoch is confirmed meanwhile. The last of each block's withdrawals are real moves, and the others are only counted.
func TestANewChainAdmitsThreeMillionWithdrawalsWhileASeatHoldsOut(t *testing.T) {
	const ofAHundredDollars = 49 // bits
	withdrawal := chain.Withdraw{To: bob, Amount: 1}
	for _, perBlock := range []uint32{20_000, 39_000} {
		w := newChain(t)
		for saved := uint32(0); saved < 3_000_000; saved += perBlock {
			w.Fill(perBlock-513, 0)
			if w.Draw(uint64(perBlock-513) * ofAHundredDollars); w.offer(withdrawal, 513) != 513 { // That is more than the reserve.
				t.Fatalf("at %d a block, block %d is short of room, after %d withdrawals", perBlock, w.Height(), saved)
			}
		}
	}
	if saved := newChain(t).offer(withdrawal, 40_000); saved != 40_000 {
		t.Errorf("a block that follows a gap of 4 s takes only %d", saved)
	}
}

func TestTheGuardOfEdition4StopsAtItsLimitsInBytes(t *testing.T) {
	w := chainOf(t, chain.ProgressRules)
	withdrawal, transfer := chain.Withdraw{To: bob, Amount: 1}, chain.Transfer{To: bob, Amount: 1}
	var bytes uint64
	// fillTo counts messages of both sizes into the open epoch, and closes it.
	fillTo := func(total uint64) {
		others := (total - bytes) / 2 / 32
		w.Fill(uint32((total-bytes-32*others)/16), uint32(others))
		for open := w.OpenEpoch(); w.OpenEpoch() == open; {
			w.offer(nil, 0)
		}
		bytes = total
	}
	takes := func(m chain.Move, size, want uint64) {
		t.Helper()
		if saved := w.offer(m, 2000); saved != want {
			t.Fatalf("with %d bytes unrecorded a block takes %d of %T, want %d", bytes, saved, m, want)
		}
		bytes += want * size
	}
	fillTo(24 << 20)
	fillTo(48<<20 - 16*2003)
	takes(withdrawal, 16, 2000)
	takes(chain.Call{Allowance: 256, Data: "x"}, 64, 0)
	takes(transfer, 32, 1)
	takes(chain.Deposit{To: bob, Amount: 1}, 32, 0)
	takes(withdrawal, 16, 512)
	fillTo(64<<20 - 16*600)
	takes(withdrawal, 16, 512)
	takes(withdrawal, 16, 88)
	takes(withdrawal, 16, 0)
	takes(transfer, 32, 0)
}
