package pool_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// These are the two attacks that shut the users' lane before it had bids, at the
// reference constants. See journal/bids.md.

// try sends a move with the longest life, whatever the answer.
func (m market) try(label string, sender int, move chain.Move) {
	e := m.entry(sender, 0, move)
	e.Expiry = m.ledger.Height() + 1 + m.ledger.Constants().MoveLifetime
	_ = m.pool.Add(m.ledger, e, label)
}

// The largest calls never fitted beside a free overdraft, and 131,072 of them filled the pool.
func TestParkedCallsDoNotShutTheUsersLane(t *testing.T) {
	const victim, parked, blocks = 1, 1 << 16, 1000
	c := chain.Reference()
	m, largest := newMarket(t, c, parked), chain.Call{Allowance: uint32(c.BlockSteps)}
	for i := range parked {
		m.try("parked", 2+i%16, largest) // these senders have money, so their calls do wait
		m.try("parked", firstPauper+i, largest)
	}
	moves := []chain.Move{chain.Deposit{To: userKey(victim), Amount: 1}, pay, chain.Transfer{To: userKey(0), Amount: 1}, exit}
	for i := range blocks {
		m.try("overdraft", firstPauper+i, exit)
		for _, move := range moves {
			m.bid("victim", victim, 0, move)
		}
		if saved := len(slices.DeleteFunc(m.block(), func(label string) bool { return label != "victim" })); saved != len(moves) {
			t.Fatalf("block %d holds %d of the victim's %d moves", i+1, saved, len(moves))
		}
	}
}

// Calls bought all of an epoch's steps for $39, and then 260,000 free overdrafts took those that were kept for withdrawals.
func TestFreeOverdraftsDoNotKeepARealWithdrawalUnsaved(t *testing.T) {
	const burner, sybils, victim = 1, 260_000, firstPauper + 260_000
	c := chain.Reference()
	m := newMarket(t, c, sybils+1)
	burn := func() []string {
		m.try("burn", burner, chain.Call{Allowance: 3 * chain.UnitSteps}) // more than a block releases
		return m.block()
	}
	for range 90 {
		burn()
	}
	for i := range sybils {
		m.try("overdraft", firstPauper+i, exit)
	}
	e := m.entry(victim, 0, exit)
	e.Expiry = m.ledger.Height() + 1 + c.MoveLifetime/2 // as the client signs it
	m.send(chain.OK, "victim", e)
	m.bid("bidder", 2, 1, exit)
	if !slices.Contains(burn(), "bidder") {
		t.Error("a withdrawal with a tip of one cent is not in the next block")
	}
	for !slices.Contains(burn(), "victim") {
		if m.ledger.Height() >= e.Expiry {
			t.Fatal("the victim's free withdrawal expired unsaved")
		}
	}
	t.Logf("it was saved after %d blocks", m.ledger.Height()-90)
}

// On a short trace, a few blocks of free overdrafts could use up steps that had
// not even been released, and no bid for a call or a deposit would then be enough.
func TestFreeOverdraftsLeaveAShortTracesStepsToBidders(t *testing.T) {
	const bidder, sybils = 1, 50_000
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks = 22, 100
	m := newMarket(t, c, sybils)
	for i := range sybils {
		m.try("overdraft", firstPauper+i, exit)
	}
	for block := range c.EpochBlocks {
		m.bid("call", bidder, 1, chain.Call{Allowance: uint32(c.ReleasedSteps(1) * 2 / 3)})
		m.bid("deposit", bidder, 1, chain.Deposit{To: userKey(bidder), Amount: 1})
		got := m.block()
		free := len(got) - 2
		if !slices.Contains(got, "call") || !slices.Contains(got, "deposit") || uint64(free) < c.BlockReserve()/abi.BasicAllowance/2 {
			t.Fatalf("block %d holds %d moves, which end with %v", block+1, len(got), got[max(free, 0):])
		}
	}
}

// The attacks from here on kept out a user who had outbid all that was paid, or
// cost the leader memory. See journal/stealing-money.md.

// blocksUntil counts the blocks until the victim's move is saved. The attack runs before each.
func (m market) blocksUntil(victim chain.Entry, most int, attack func()) {
	m.Helper()
	victim.Expiry = m.ledger.Height() + m.ledger.Constants().MoveLifetime
	waits := false
	for blocks := 1; blocks <= 900; blocks++ {
		attack()
		waits = waits || m.pool.Add(m.ledger, victim, "victim") == chain.OK
		got := m.block()
		if slices.Contains(got, "victim") {
			if m.Logf("it was saved in %d blocks", blocks); blocks > most {
				m.Errorf("it should take %d at most", most)
			}
			return
		}
		waits = waits && !slices.Contains(got, "victim busy")
	}
	m.Fatal("the victim's move is not saved after 900 blocks")
}

// An unstake pays its tip out of the stake, so a seat could fill the queue with bids of which only one would ever pay.
func TestASeatCannotEvictBidsWithMovesThatUndoEachOther(t *testing.T) {
	const seat, stake = 2, 5e5
	for name, undone := range map[string]chain.Move{"unstakes": chain.Unstake{Amount: stake}, "stakes": chain.Stake{Amount: 1}, "rekeys": chain.Rekey{Key: userKey(7)}} {
		t.Run(name, func(t *testing.T) {
			c := chain.Reference()
			c.Bond = stake
			m := newMarket(t, c, 0)
			m.bid("stake", seat, 0, chain.Stake{Amount: stake})
			m.expect("stake")
			m.bid("victim", 1, 2, pay)
			m.bid("unstake", seat, 4, chain.Unstake{Amount: stake})
			for range maxBids {
				_ = m.pool.Add(m.ledger, m.entry(seat, 3, undone), "never paid")
			}
			if got := m.block(); !slices.Contains(got, "victim") {
				t.Fatalf("the victim is not among %d answers", len(got))
			}
			m.bid("stake again", seat, 0, chain.Stake{Amount: stake})
		})
	}
}

// A thief who holds a playing key would otherwise keep it by outbidding an owner who has no money on the ledger.
func TestASeatsFreeRekeyGoesBeforeEveryBidButItsSecondDoesNot(t *testing.T) {
	const seat = 2
	c := withSlots(2)
	c.Bond = 5
	m := newMarket(t, c, 0)
	m.bid("stake", seat, 0, chain.Stake{Amount: c.Bond})
	m.expect("stake")
	for range 10 {
		m.bid("stuffing", 1, 1000, pay)
	}
	rekey := chain.Rekey{Key: userKey(7)}
	m.bid("stuck", seat, 0, chain.Stake{Amount: 1})
	m.bid("rekey", seat, 0, rekey)
	m.send(chain.Busy, "another at once", m.entry(seat, 0, rekey))
	m.expect("rekey", "stuffing")
	m.send(chain.Busy, "a bid behind the stuck one", m.entry(seat, 0, rekey))
	m.expect("stuffing", "stuffing")
}

func TestARekeyThatIsOutbidGoesFirstInTheNextEpoch(t *testing.T) {
	const seat = 2
	c := withSlots(2)
	c.Bond, c.EpochBlocks = 5, 4
	m := newMarket(t, c, 0)
	m.bid("stake", seat, 0, chain.Stake{Amount: c.Bond})
	m.bid("message", 1, 0, exit)
	m.block()
	m.bid("first", seat, 0, chain.Rekey{Key: userKey(7)})
	m.expect("first")
	for range 10 {
		m.bid("stuffing", 1, 1000, pay)
	}
	m.bid("second", seat, 0, chain.Rekey{Key: userKey(8)})
	m.expect("stuffing", "stuffing")
	m.expect("stuffing", "stuffing")
	m.expect("second", "stuffing")
}

// The largest call never fits beside another, so it never paid, and all lower calls waited behind it.
func TestACallThatIsOutbidInEveryBlockDoesNotHoldUpLowerCalls(t *testing.T) {
	c := chain.Reference()
	m, small := newMarket(t, c, 0), chain.Call{Allowance: abi.BasicAllowance}
	for range 3 {
		m.bid("largest", 2, 64, chain.Call{Allowance: uint32(c.BlockSteps)})
	}
	attack := func() { m.bid("higher", 3, 2, small) }
	for range 30 {
		m.blocksUntil(m.entry(1, 0, small), 1, attack)
	}

	// The lower calls leave it its steps, so it goes as soon as it is not outbid.
	for range 20 {
		m.bid("lower", 1, 0, chain.Call{Allowance: chain.UnitSteps})
	}
	attack()
	m.expect("higher", "lower", "lower", "lower", "lower", "lower") // 31 blocks release 69.4 units, of which 64 are kept
	m.expect("largest")
}

// A caller can hang up and leave its ticket, so 16 copies of each move were 5 million tickets.
func TestCopiesAreBoundedInAll(t *testing.T) {
	const afterTheLimit = 99 // So many moves come once the copies have no more room. Each keeps its first ticket and its latest.
	const moves = maxCopies/15 + 1 + afterTheLimit
	m := newMarket(t, chain.Reference(), moves)
	for round := range 2 {
		kept := 0
		for i := range moves {
			e := m.entry(1+i%50, 1, pay)
			for range 16 {
				if m.pool.Add(m.ledger, e, "") == chain.OK {
					kept++
				}
			}
		}
		_, answers := m.pool.Build(m.ledger, 0)
		for _, a := range answers {
			if a.Receipt.Reason == chain.Busy { // It has made way for a later copy.
				kept--
			}
		}
		if kept != moves+maxCopies+afterTheLimit {
			t.Fatalf("in round %d, the pool keeps %d tickets for %d moves", round, kept, moves)
		}
		for m.pool.Len() > 0 {
			m.block()
		}
	}
}

// On a short trace an epoch's steps run out. Transfers then filled the one queue of bids, with tips that they never paid.
func TestBidsThatWaitForStepsEvictNoOtherKind(t *testing.T) {
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks, c.ReservedWithdrawals = 11, 2, 3 // which leaves room for 7 transfers in the first block
	for _, never := range []chain.Move{chain.Transfer{To: userKey(0), Amount: 1}, chain.Deposit{To: userKey(0), Amount: 1}} {
		m := newMarket(t, c, 0)
		m.bid("payment", 1, 1, pay)
		m.bid("withdrawal", 1, 1, exit)
		for i := range maxBids {
			m.bid("never paid", 2+i%50, 100, never)
		}
		m.send(chain.Busy, "one too many", m.entry(2, 100, never))
		m.expect(append(slices.Repeat([]string{"never paid"}, 7), "payment", "withdrawal")...)
		if m.pool.Len() != maxBids-7 || len(m.pool.Drain()) != maxBids-7 {
			t.Error("those that wait are lost")
		}
	}
}
