package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheModelHoldsAnEpochOpenUntilTheLastIsPaidAndRecorded(t *testing.T) {
	s := newStage(t)
	m, out := s.model, &outbox{withdrawals: 1, paid: map[uint32]uint64{}}
	m.confirmed, m.height, m.outboxes = 1, 100, []*outbox{out}
	m.open = inbox{epoch: 2, opened: 1, chunks: []chain.Hash{{1}}}
	if m.record(1) || s.block().Outcome.Closed != nil {
		t.Fatal("epoch 1 was recorded, or epoch 2 closed, before epoch 1 was paid")
	}
	out.paid[0] = 100
	if m.step(nil, true, nil).Closed != nil {
		t.Fatal("epoch 2 closed with only the genesis recorded")
	}
	if m.record(2) || !m.record(1) {
		t.Fatal("a record may name a paid epoch, and no later one")
	}
	if s.block().Outcome.Closed == nil {
		t.Fatal("epoch 2 stayed open with the state after epoch 1 recorded")
	}
	if m.record(0) {
		t.Fatal("the record went back")
	}
}

func TestARecordOfAnUnpaidStateIsAViolation(t *testing.T) {
	for _, height := range []int{confirmedAt, confirmedAt + 1} {
		s := newStage(t)
		s.play()
		s.Blocks[height-1].Recorded = 1
		s.link()
		if report := s.judge(); !strings.Contains(fmt.Sprint(report.Violations), "it records the state after epoch 1") {
			t.Error(report)
		}
	}
}
