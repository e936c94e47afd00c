package ledger_test

import (
	"bytes"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
)

// afterUnrefundableDeposit returns a snapshot, and the open epoch's sum of deposits once that has been read back.
func afterUnrefundableDeposit(t *testing.T, rules uint64) ([]byte, uint64) {
	c := small()
	c.BlockSteps = 100_000
	c.Rules, c.DormantTicks, c.CloseBlocks, c.CarrySteps = rules, c.Window, 2, 2*c.BlockSteps
	r := newRefundingOn(t, c, guesttest.Faulty(t, abi.FirstContract))
	r.try(r.deposit(alice, bob, 7))
	snapshot := r.Snapshot()
	if err := r.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	open, _ := r.Epoch(r.OpenEpoch())
	return snapshot, open.Deposited()
}

// Bug 2402. A release that knows only edition 2 refuses a section that it does not know.
func TestOnlyALaterEditionsSnapshotSumsUpUnrefundableDeposits(t *testing.T) {
	section := []byte{11, 8, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0}
	if snapshot, _ := afterUnrefundableDeposit(t, chain.StreamRules); bytes.Contains(snapshot, section) {
		t.Error("edition 2 has the section")
	}
	if snapshot, sum := afterUnrefundableDeposit(t, chain.ProgressRules); !bytes.Contains(snapshot, section) || sum != 7 {
		t.Errorf("edition 4 gives the sum %d, from %x", sum, snapshot[len(snapshot)-40:])
	}
}
