package seatport

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/round"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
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

// If they did, one long answer would stop the clock for good.
func TestTheBytesOfOneSweepDoNotCountInTheNext(t *testing.T) {
	r := newRig(t, 125e6, nil)
	if !r.playRound(func(l *loop) { l.answerBytes = 1 << 30 }) {
		t.Error("the round is no tick")
	}
}

func TestAPauseMakesNoTickWhileCallsAreBeingRefused(t *testing.T) {
	r := newRig(t, 125e6, nil)
	for refused, want := range []bool{true, false} {
		tick := make(chan bool, 1)
		r.ports[0].order(func(l *loop) {
			l.rounds.Serve(r)
			l.applied(&r.view)
			l.Counts.Refused.Add(uint64(refused))
			l.cut = &cut{time.Now().Add(-time.Hour), tick}
			l.swept = l.swept.Add(-time.Hour)
			l.sweep(time.Now())
		})
		if <-tick != want {
			t.Errorf("after %d refusals, it is %t that the block is a tick", refused, !want)
		}
	}
}

// partDesk asks for a part, whose answer takes several pieces, and notes how long the answer was.
type partDesk struct{ length *atomic.Int64 }

var partQuestion = seatwire.Question{Part: parts.ID{Kind: parts.OfMemory, Hash: chain.Hash{1}}}

func (partDesk) Due(backers []round.Backer) []round.Due {
	return slices.Repeat([]round.Due{{Questions: []*seatwire.Question{&partQuestion}}}, len(backers))
}

func (d partDesk) Take(_ chain.Key, _ seatwire.Question, answer []byte) round.Grade {
	d.length.Store(int64(len(answer)))
	return round.Needless
}

func TestPiecesArePutTogetherButMayNotOutgrowTheirAnswer(t *testing.T) {
	r, desk := newRig(t, 125e6, nil), partDesk{new(atomic.Int64)}
	r.ports[0].Lead(desk, r.view)
	must(t, r.asked(0, seatwire.Play).Send(make(seatwire.Answer, seatwire.PieceSize+1)))
	r.await("the whole answer", func() bool { return desk.length.Load() == seatwire.PieceSize+1 })

	conn := r.asked(1, seatwire.Play)
	var frames []byte
	for range partQuestion.MaxSize()/seatwire.PieceSize + 1 {
		frames = conn.Cipher.SealFrame(frames, 0, seatwire.TagPiece, make([]byte, seatwire.PieceSize))
	}
	_, _ = conn.Write(frames) // The reset may come first.
	r.await("a reset", func() bool { return r.ports[0].Counts.Resets.Load() == 1 })
}

func TestAHeadShowsTheStrongestRivalOfWhatASeatBacks(t *testing.T) {
	totals := []uint64{5, 9, 7, 2}
	for range totals {
		totals = append(totals[1:], totals[0])
		var claims []game.Claim
		for _, total := range totals {
			claims = append(claims, game.Claim{Span: chain.Span{byte(total)}, Total: total})
		}
		if r := rivalsOf(claims); r.bestBut(chain.Span{9}) != 7 || r.bestBut(chain.Span{7}) != 9 || r.bestBut(chain.Span{}) != 9 {
			t.Errorf("of %v the best are %+v and %+v", totals, r.best, r.second)
		}
	}
}

func TestALeaderThatHasSteppedDownSaysSoAndAsksForNoMoreMoves(t *testing.T) {
	r := newRig(t, 125e6, nil)
	r.ports[0].Follow()
	next := r.view
	next.Height++
	r.ports[0].Tell(next)
	conn := r.dial(0, seatwire.Play)
	must(t, conn.Send(backing))
	for range 3 {
		m, err := conn.Receive(patience)
		must(t, err)
		if head, ok := m.(seatwire.Head); !ok || head.Leader != 0 || head.Height != next.Height {
			t.Fatalf("the seat is sent %+v", m)
		}
	}
}

func TestOneConnectionTooManyPushesOutTheLastInTheQueue(t *testing.T) {
	l, s := &loop{Port: new(Port)}, new(seat)
	var sockets []*socket
	for range seatwire.MaxPlaying + 1 {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		must(t, err)
		sockets = append(sockets, &socket{fd: fd})
		l.addPlaying(s, arrival{near: sockets[len(sockets)-1]})
		must(t, s.playing[len(s.playing)-1].line.Back(seatwire.Backing{}))
	}
	defer l.hangUp(s)
	if len(s.playing) != seatwire.MaxPlaying || s.playing[0].socket != sockets[1] {
		t.Errorf("the seat has %d connections, or still has its oldest", len(s.playing))
	}
}

// A seat hangs up on a connection when its holder's key is replaced, and it is the leader who speaks on this one.
func TestARelayedConnectionIsHeldByTheLeader(t *testing.T) {
	if holder := newRig(t, 125e6, nil).dial(0, seatwire.Relay).Cipher.Holder; holder.Place != 1 {
		t.Errorf("its holder is %s", holder)
	}
}
