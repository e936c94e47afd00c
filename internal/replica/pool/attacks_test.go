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
