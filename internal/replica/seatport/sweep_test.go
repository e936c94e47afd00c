package seatport

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// playRound takes over the leader's loop, begins a term, and sweeps for exactly the length of its first round by
// a false clock. It calls beforeLast ahead of the last sweep, and says if the next block is a tick.
func (r *rig) playRound(beforeLast func(*loop)) (tick bool) {
	r.inLoop(func(l *loop) {
		r.beginTermIn(l)
		for range (l.hearer.Timing.Round - 1) / l.timing.Sweep {
			l.sweep(l.swept.Add(l.timing.Sweep))
		}
		beforeLast(l)
		l.sweep(l.swept.Add(l.timing.Sweep))
		tick = l.hearer.Cut().Tick
	})
	return tick
}

func (r *rig) beginTermIn(l *loop) {
	r.view.Term++
	l.hearer.Lead(r.view.Term, r.view.Height, r.list())
}

func TestTheLastSweepHearsWhatHasArrivedAndTheLinksTimeForThatDoesNotCount(t *testing.T) {
	const linkRate = 100 // The shortest answer holds the link for more than a sweep.
	r := newRig(t, linkRate, nil)
	if !r.playRound(func(*loop) {}) {
		t.Fatal("a round in which nothing came is no tick")
	}
	conn := r.asked(0)
	tick := r.playRound(func(l *loop) {
		// The seat passes the question of the round before, and answers this round's.
		if _, err := conn.Write(conn.Cipher.Seal(conn.Cipher.Seal(nil, seatwire.Answer{}), r.proof())); err != nil {
			t.Error(err)
		}
		arrival := []unix.PollFd{{Fd: int32(l.seats[0].players[0].fd), Events: unix.POLLIN}}
		for start := time.Now(); arrival[0].Revents == 0 && time.Since(start) < patience; {
			_, _ = unix.Poll(arrival, 10) // A signal may interrupt it.
		}
	})
	if tick || r.taken.Load() != 1 {
		t.Errorf("%d answers were taken, and it is %t that the block is a tick", r.taken.Load(), tick)
	}
}

// If they did, one long answer would stop the clock for good.
func TestTheBytesOfOneSweepDoNotCountInTheNext(t *testing.T) {
	r := newRig(t, 125e6, nil)
	if !r.playRound(func(l *loop) { l.answerBytes = 1 << 30 }) {
		t.Error("the round is no tick")
	}
}

func TestAPauseMakesNoTick(t *testing.T) {
	r := newRig(t, 125e6, nil)
	for refused := range 2 {
		var tick bool
		r.inLoop(func(l *loop) {
			r.beginTermIn(l)
			l.Counts.Refused.Add(uint64(refused))
			l.swept = l.swept.Add(-time.Hour)
			l.sweep(time.Now())
			tick = l.hearer.Cut().Tick
		})
		if tick {
			t.Errorf("after %d refusals, the block is a tick", refused)
		}
	}
}

func TestPiecesArePutTogetherButMayNotOutgrowTheirAnswer(t *testing.T) {
	store := &shelf{lacking: []parts.ID{{Kind: parts.OfMemory, Hash: chain.Hash{1}}}}
	r := newRigOf(t, 1, 100*time.Millisecond, func(c *Config) { c.Parts = store })
	r.pile, r.due, r.view.Standing.Stage = 0, nil, chain.Recording
	r.elect(0)
	must(t, r.asked(0).Send(make(seatwire.Answer, seatwire.PieceSize+1)))
	r.await("the whole answer", func() bool { return store.length.Load() == seatwire.PieceSize+1 })

	conn := r.asked(1)
	var frames []byte
	for range parts.MaxSize/seatwire.PieceSize + 1 {
		frames = conn.Cipher.SealFrame(frames, seatwire.TagPiece, make([]byte, seatwire.PieceSize))
	}
	_, _ = conn.Write(frames) // The reset may come first.
	r.await("a reset", func() bool { return r.ports[0].Counts.Resets.Load() == 1 })
}

func TestALeaderThatHasSteppedDownSaysSo(t *testing.T) {
	r := newRig(t, 125e6, nil)
	r.term.Resign()
	m, err := r.dial(0, seatwire.Play).Receive(patience)
	must(t, err)
	if head, ok := m.(seatwire.Head); !ok || head.Leader != 0 {
		t.Fatalf("the seat is sent %+v", m)
	}
}

func TestOneConnectionTooManyPushesOutTheLastInTheQueue(t *testing.T) {
	l, s := &loop{Port: new(Port)}, new(seat)
	var sockets []*socket
	for range seatwire.MaxPlaying + 1 {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		must(t, err)
		sockets = append(sockets, &socket{fd: fd})
		l.addPlayer(s, arrival{near: sockets[len(sockets)-1]})
		must(t, s.players[len(s.players)-1].line.Back(seatwire.Backing{}))
	}
	defer l.hangUp(s)
	if len(s.players) != seatwire.MaxPlaying || s.players[0].socket != sockets[1] {
		t.Errorf("the seat has %d connections, or still has its oldest", len(s.players))
	}
}
