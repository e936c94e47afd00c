package seatport

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

func TestWithoutProbesARoundWithABurstAndASilentSeatIsNoTick(t *testing.T) {
	r := newRig(t, 125e6, nil)
	defer r.asked(0, seatwire.Play).Close()
	if !r.playRound(func(*loop) {}) {
		t.Fatal("a silent seat alone stops the ticks")
	}
	r.apply()
	burst := func(l *loop) {
		var received uint64
		l.Received = func() uint64 {
			received += 1 << 40
			return received
		}
		for l.Counts.Jams.Load() == 0 {
			time.Sleep(l.timing.Sweep)
			l.keepTime(0)
		}
		l.Received = nil
		for range 2 * l.timing.Round / l.timing.Sweep {
			l.keepTime(l.timing.Sweep)
		}
	}
	if r.playRound(burst) {
		t.Error("the block is a tick")
	}
}
