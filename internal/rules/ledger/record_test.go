package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// record commits a block whose leader says that a majority holds a state.
func (w *world) record(epoch uint64) *chain.Block {
	w.t.Helper()
	before := w.Snapshot()
	d := w.Draft(0)
	d.Record(epoch)
	b := d.BuildAndUndo()
	if !bytes.Equal(before, w.Snapshot()) {
		w.t.Fatalf("drafting a record changed the ledger")
	}
	if err := w.Apply(b); err != nil {
		w.t.Fatalf("%v", err)
	}
	w.checkEpochs(b)
	return b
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

// wantStanding checks the ledger's standing, and that the next block shows the same and closes nothing.
func (w *world) wantStanding(want chain.Standing) {
	w.t.Helper()
	if b, _ := w.try(); b.Outcome.Standing != want || w.Standing() != want || closed(&b.Outcome) {
		w.t.Fatalf("block %d stands at %+v, want %+v", b.Height, b.Outcome.Standing, want)
	}
}

func TestAnEpochClosesOnlyOnceTheLastIsPaidAndThenRecorded(t *testing.T) {
	w := disputing(t, small(), 1)
	w.noRecords = true
	first, _ := w.Epoch(1)
	story, page := outbox(1, accepted(1, 1))
	deposit := w.expect(chain.OK, alice, chain.Deposit{To: bob, Amount: 1}).Outcome.Messages[0]
	standing := chain.Standing{
		State: w.genesis.Start, Stage: chain.Disputing, Closed: chain.Inbox{Epoch: 1, Messages: 1, Root: first.Inbox}, Withdrawals: 1,
		Open: chain.Inbox{Epoch: 2, Messages: 1, Root: merkle.Root([]chain.Hash{deposit.Chunk()}, trace.InboxHeight)},
	}
	w.wantStanding(standing)
	w.wantKept()
	if w.record(1).Recorded != 0 {
		t.Fatal("the state after an epoch that is not confirmed was recorded")
	}

	w.expect(chain.OK, honest, story.claim(1))
	w.until(confirmed)
	standing.Stage, standing.End = chain.Paying, story.end
	w.wantStanding(standing)
	w.wantKept(1)
	if w.record(1).Recorded != 0 {
		t.Fatal("the state after an epoch that is not paid was recorded")
	}
	d := w.Draft(0)
	if d.Try(w.entry(alice, page)) != chain.OK {
		t.Fatal("the page was refused")
	}
	d.Record(1)
	if d.BuildAndUndo().Recorded != 0 {
		t.Fatal("a state was recorded in the block that paid its epoch, which no replica would apply")
	}

	w.expect(chain.OK, alice, page)
	standing.Stage = chain.Recording
	w.wantStanding(standing)
	if w.record(2).Recorded != 0 {
		t.Fatal("the state after the open epoch was recorded")
	}
	if b := w.record(1); b.Recorded != 1 || !closed(&b.Outcome) {
		t.Fatal("recording state 1 did not close epoch 2")
	}
	empty := chain.Inbox{Epoch: 3, Root: merkle.Zero(trace.InboxHeight)}
	w.wantStanding(chain.Standing{State: story.end, Stage: chain.Disputing, Closed: standing.Open, Open: empty})
	w.wantKept(1)

	w.expect(chain.OK, honest, anyStory(2).claim(2))
	w.until(confirmed)
	w.wantKept(1, 2)
	w.record(2)
	w.wantStanding(chain.Standing{State: anyStory(2).end, Open: empty})
	w.wantKept(2)
	if w.record(1).Recorded != 2 {
		t.Fatal("the record went back")
	}
}

func TestApplyRefusesARecordThatTheRulesWouldNotMake(t *testing.T) {
	w := disputing(t, small(), 1)
	story, page := outbox(1, accepted(1, 1))
	w.expect(chain.OK, honest, story.claim(1))
	w.until(confirmed)
	refuses := func(epochs ...uint64) {
		for _, epoch := range epochs {
			b := w.Draft(0).BuildAndUndo()
			b.Recorded = epoch
			if w.Apply(b) == nil {
				t.Fatalf("a block that records epoch %d was applied", epoch)
			}
		}
	}
	refuses(1, 2)
	w.expect(chain.OK, alice, page)
	w.record(1)
	refuses(0, 2, 3)
}

func TestAnEpochIsDueOnceItCouldNotTakeAnotherFullBlock(t *testing.T) {
	c := small()
	c.TraceBits, c.EpochBlocks, c.BlockMoves = 32, 1000, chain.MaxEpochMessages-3
	w := newWorld(t, c)
	for messages := 1; messages <= 4; messages++ {
		if b := w.expect(chain.OK, alice, chain.Deposit{To: bob, Amount: 1}); closed(&b.Outcome) != (messages == 4) {
			t.Fatalf("with %d messages the close is %+v", messages, b.Outcome.Closed)
		}
	}
}
