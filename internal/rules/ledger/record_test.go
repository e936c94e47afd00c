package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// record commits a block whose leader says that a majority holds a state.
func (w *world) record(epoch uint64) *chain.Block {
	w.t.Helper()
	before := w.Snapshot()
	d := w.Draft()
	d.Record(epoch)
	b := d.BuildAndUndo(0)
	if !bytes.Equal(before, w.Snapshot()) {
		w.t.Fatalf("drafting a record changed the ledger")
	}
	if err := w.Apply(b); err != nil {
		w.t.Fatalf("%v", err)
	}
	w.checkEpochs(b)
	return b
}

// playWithoutRecords confirms the disputed epoch with a message waiting in the
// open one, and reports whether that closed in the same block.
func (w *world) playWithoutRecords() bool {
	w.t.Helper()
	w.noRecords = true
	w.expect(chain.OK, alice, chain.Deposit{To: bob, Amount: 1})
	w.expect(chain.OK, honest, anyStory(1).claim(w.ConfirmedEpoch()+1))
	return closed(&w.until(confirmed).Outcome)
}

func (w *world) wantKept(want ...uint64) {
	w.t.Helper()
	restored := w.fresh()
	if err := restored.Restore(w.Snapshot()); err != nil || restored.RecordedEpoch() != w.RecordedEpoch() {
		w.t.Fatalf("a snapshot lost the record: %v", err)
	}
	var kept []uint64
	for _, e := range restored.KeptStates() {
		kept = append(kept, e.Number)
	}
	if !slices.Equal(kept, want) {
		w.t.Fatalf("the replicas would keep the states %v, want %v", kept, want)
	}
}

func TestAnEpochClosesOnlyOnceAStateTwoEpochsBackIsRecorded(t *testing.T) {
	w := disputing(t, small(), 1)
	w.wantKept()
	if !w.playWithoutRecords() {
		t.Fatal("epoch 2 waited, though the genesis counts as recorded")
	}
	if w.playWithoutRecords() || !w.AwaitsRecord() {
		t.Fatal("epoch 3 closed with only the genesis recorded")
	}
	w.wantKept(1, 2)
	if b := w.record(3); b.Recorded != 0 || closed(&b.Outcome) {
		t.Fatal("the state after an epoch that is not confirmed was recorded")
	}
	if b := w.record(1); b.Recorded != 1 || !closed(&b.Outcome) || !w.AwaitsRecord() {
		t.Fatal("recording state 1 did not close epoch 3, or would let epoch 4 close too")
	}
	if w.playWithoutRecords() {
		t.Fatal("epoch 4 closed with only state 1 recorded")
	}
	w.wantKept(1, 2, 3)
	if b := w.record(3); !closed(&b.Outcome) {
		t.Fatal("a later state did not stand in for state 2")
	}
	if b := w.record(2); b.Recorded != 3 {
		t.Fatal("the record went back")
	}
	if !w.playWithoutRecords() {
		t.Fatal("epoch 5 waited, though state 3 is recorded")
	}
	w.wantKept(1, 3, 4)
	b := w.record(4)
	w.wantKept(3, 4)
	if e, _ := w.Epoch(4); e.RecordedAt != b.Height {
		t.Errorf("state 4 was recorded in block %d, not %d", b.Height, e.RecordedAt)
	}
}

func TestApplyRefusesARecordThatTheRulesWouldNotMake(t *testing.T) {
	w := disputing(t, small(), 1)
	w.playWithoutRecords()
	w.record(1)
	for _, epoch := range []uint64{0, 2, 3} {
		b := w.Draft().BuildAndUndo(0)
		if b.Recorded = epoch; w.Apply(b) == nil {
			t.Fatalf("a block that records epoch %d was applied", epoch)
		}
	}
}
