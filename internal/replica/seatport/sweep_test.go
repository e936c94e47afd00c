package seatport

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// playRound takes over the leader's loop, begins a round, and sweeps for exactly its length by a false
// clock. It calls beforeLast ahead of the last sweep, by which a block is overdue, and says if that is a tick.
func (r *rig) playRound(beforeLast func(*loop)) bool {
	tick := make(chan bool, 1)
	r.ports[0].order(func(l *loop) {
		l.rounds.Serve(r)
		l.applied(&r.view)
		for range (l.timing.Round - 1) / l.timing.Sweep {
			l.sweep(l.swept.Add(l.timing.Sweep))
		}
		beforeLast(l)
		l.cut = &cut{time.Now().Add(-time.Hour), tick}
		l.sweep(l.swept.Add(l.timing.Sweep))
	})
	return <-tick
}

func TestTheLastSweepHearsWhatHasArrivedAndTheLinksTimeForThatDoesNotCount(t *testing.T) {
	const linkRate = 100 // The shortest answer holds the link for more than a sweep.
	r := newRig(t, linkRate, nil)
	if !r.playRound(func(*loop) {}) {
		t.Fatal("a round in which nothing came is no tick")
	}
	r.apply()
	conn := r.asked(0, seatwire.Play)
	tick := r.playRound(func(l *loop) {
		// The seat passes the question of the round before, and answers this round's.
		if _, err := conn.Write(conn.Cipher.Seal(conn.Cipher.Seal(nil, 0, seatwire.Answer{}), 0, seatwire.Answer{1})); err != nil {
			t.Error(err)
		}
		arrival := []unix.PollFd{{Fd: int32(l.seats[0].playing[0].fd), Events: unix.POLLIN}}
		for start := time.Now(); arrival[0].Revents == 0 && time.Since(start) < patience; {
			_, _ = unix.Poll(arrival, 10) // A signal may interrupt it.
		}
	})
	if tick || r.taken.Load() != 1 {
		t.Errorf("%d answers were taken, and it is %t that the block is a tick", r.taken.Load(), tick)
	}
}
