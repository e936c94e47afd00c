package seatport

import (
	"testing"
)

func TestWithoutProbesARoundWithABurstAndASilentSeatIsNoTick(t *testing.T) {
	r := newRig(t, 125e6, nil)
	defer r.asked(0).Close()
	if !r.playRound(func(*loop) {}) {
		t.Fatal("a silent seat alone stops the ticks")
	}
	r.inLoop(func(l *loop) {
		var received uint64
		l.Received = func() uint64 {
			received += 1 << 40
			return received
		}
		for l.Counts.Jams.Load() == 0 {
			l.sweep(l.swept.Add(l.timing.Sweep))
		}
		l.Received = nil
	})
	waitLonger := func(l *loop) {
		for range 2 * l.hearer.Timing.Round / l.timing.Sweep {
			l.sweep(l.swept.Add(l.timing.Sweep))
		}
	}
	if r.playRound(waitLonger) {
		t.Error("the block is a tick")
	}
}
