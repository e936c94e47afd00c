package pool_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// heldOpen is a market whose second epoch cannot close, because nobody claims the first.
func heldOpen(t *testing.T, c chain.Constants) market {
	m := newMarket(t, c, 1)
	m.send(chain.OK, "x", chain.Entry{Sender: userKey(1), Expiry: 1, Move: exit})
	for m.ledger.OpenEpoch() == 1 {
		m.block()
	}
	return m
}

// Only a new validator can end the wait, and the bids against it will never be paid.
func TestMessagesThatCannotFitDoNotKeepAStakeOut(t *testing.T) {
	c := chain.Reference()
	c.Bond, c.TraceBits, c.EpochBlocks = 5e5, 14, 4
	m := heldOpen(t, c)
	for range 2 * c.EpochBlocks {
		for range 1 << c.TraceBits / abi.BasicAllowance {
			m.bid("filler", 2, 1, exit)
		}
		m.block()
	}
	for _, move := range []chain.Move{exit, chain.Transfer{To: userKey(0), Amount: 1}, chain.Call{Allowance: abi.BasicAllowance}} {
		for i := range maxBids {
			_ = m.pool.Add(m.ledger, m.entry(10+i%90, 101, move), "never paid") // the calls are more than their queue holds
		}
	}
	m.block()
	m.bid("rescuer", 1, 0, chain.Stake{Amount: c.Bond})
	if saved := m.block(); !slices.Equal(saved, []string{"rescuer"}) {
		t.Fatalf("the block answers %v", saved)
	}
}

// Large blocks use up the inbox's places long before its steps.
func TestTransfersLeavePlacesForWithdrawalsWhileAnEpochCannotClose(t *testing.T) {
	needs.Time(t)
	c := chain.Reference()
	c.BlockMoves, c.MoveFee, c.MoveLifetime, c.EpochBlocks = 1<<18, 0, 2, 40
	m := heldOpen(t, c)
	transfer := chain.Entry{Sender: userKey(1), Move: chain.Transfer{To: userKey(0), Amount: 1}}
	for range c.EpochBlocks {
		d := m.ledger.Draft(0)
		transfer.Expiry = m.ledger.Height() + 1
		for d.Room() > int(c.ReservedWithdrawals) && d.Try(transfer) == chain.OK {
			transfer.Salt++
		}
		withdrawal := chain.Entry{Sender: userKey(2), Expiry: transfer.Expiry, Move: exit}
		for withdrawal.Salt = range c.ReservedWithdrawals {
			if reason := d.Try(withdrawal); reason != chain.OK {
				t.Fatalf("withdrawal %d of block %d is answered %s", withdrawal.Salt, transfer.Expiry, reason.String())
			}
		}
		if err := m.ledger.Apply(d.BuildAndUndo()); err != nil {
			t.Fatal(err)
		}
	}
	if e, _ := m.ledger.Epoch(2); uint64(e.Messages) < c.EpochMessages()-c.ReservedWithdrawals {
		t.Fatalf("the inbox was not filled: it holds %d messages", e.Messages)
	}
}
