package check

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheModelHoldsAnEpochOpenUntilAStateIsRecorded(t *testing.T) {
	s := newStage(t)
	m := s.model
	m.confirmed, m.height = 2, 100
	m.open = inbox{epoch: 3, opened: 1, chunks: []chain.Hash{{1}}}
	if s.block().Outcome.Closed != nil {
		t.Fatal("epoch 3 closed with only the genesis recorded")
	}
	if m.record(3) || !m.record(1) || m.record(0) {
		t.Fatal("a record may name only a confirmed epoch, and may not go back")
	}
	if s.block().Outcome.Closed == nil {
		t.Fatal("epoch 3 stayed open with the state after epoch 1 recorded")
	}
}

func TestARecordOfAnUnconfirmedStateIsAViolation(t *testing.T) {
	s := newStage(t)
	s.play()
	s.Blocks[confirmedAt-1].Recorded = 1 // in the block that confirms it, which is one too soon
	s.link()
	if report := s.judge(); report.OK {
		t.Error(report)
	}
	s.Blocks[confirmedAt-1].Recorded, s.Blocks[confirmedAt].Recorded = 0, 1
	s.link()
	if report := s.judge(); !report.OK {
		t.Error(report)
	}
}
