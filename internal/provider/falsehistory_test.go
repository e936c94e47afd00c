package provider

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func TestAWatcherReportsAFalseHistoryThatWinsWithTheTrueEnd(t *testing.T) {
	w, bug := newWorld(t), known.Bug(t, 2002)
	w.claim(w.firstEpoch().Root()) // Every leaf of that claim but the last is blank.
	e := w.executor(w.block(alice), w.start)
	w.confirm()
	if w.must(w.feed(e, w.blocks[e.height:]...)); e.alarm == nil {
		bug.Errorf("epoch %d is confirmed, with no alarm", e.confirmed.number)
	}
}
