package round

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// stream is one direction of a tunnel. Nothing in it overtakes.
type stream struct {
	items []streamItem
	last  time.Duration // The last item arrives then.
}

type streamItem struct {
	marker bool // Otherwise it is a question or an answer.
	at     time.Duration
}

func (s *stream) put(marker bool, at time.Duration) {
	s.last = max(s.last, at)
	s.items = append(s.items, streamItem{marker, s.last})
}

func (s *stream) take(now time.Duration, each func(marker bool)) {
	for ; len(s.items) > 0 && s.items[0].at <= now; s.items = s.items[1:] {
		each(s.items[0].marker)
	}
}

// leg says when something that enters one direction of a tunnel now would come out. It sees what that is, as a path does from its size.
type leg func(now time.Duration, marker bool) time.Duration

func plainLeg(delay time.Duration) leg {
	return func(now time.Duration, _ bool) time.Duration { return now + delay }
}

// coldLeg is TCP at its start. It sends ten packets in the first round trip, and twice as many in each that follows a full one.
func coldLeg(roundTrip time.Duration) leg {
	var began time.Duration
	window, used := 14_000, 0
	return func(now time.Duration, marker bool) time.Duration {
		if now >= began+roundTrip {
			began, used = now, 0
		}
		if !marker {
			used += 38_000
		}
		for used > window {
			began, used, window = began+roundTrip, used-window, 2*window
		}
		return max(now, began) + roundTrip/2
	}
}

// flightPath is a tunnel that is timed as the seats' port does it, with a seat behind it.
type flightPath struct {
	down, up leg
	reply    func(nth int) time.Duration // The seat's nth answer reaches the follower this long after its question did.
}

func (p flightPath) play(b *table, l *Line) (took time.Duration, finished, failed bool) {
	const sweep = 20 * time.Millisecond
	var down, seat, up stream
	answer, asked, away := make([]byte, 38_000), 0, 0
	for now := time.Duration(0); ; now += time.Millisecond {
		down.take(now, func(marker bool) {
			if marker {
				up.put(true, p.up(now, true))
				return
			}
			seat.put(false, now+p.reply(asked))
			asked++
		})
		seat.take(now, func(bool) { up.put(false, p.up(now, false)) })
		if now%sweep != 0 {
			continue
		}
		read := 0
		up.take(now, func(marker bool) {
			if marker {
				away--
				return
			}
			b.answer(l, answer, nil)
			read += len(answer)
		})
		b.BeginTurns(b.seats)
		for range b.Ask(l).Questions {
			down.put(false, p.down(now, false))
		}
		if b.Timed(l) {
			failed = b.Marked(l, away, read) || failed
			down.put(true, p.down(now, true))
			away++
		}
		b.Swept(sweep, read)
		if b.ended() {
			return now, l.seat.turn.left+l.seat.turn.owed == 0, failed
		}
	}
}

func (p flightPath) playProofs(t *testing.T, proofs int) (took time.Duration, finished, failed bool) {
	b := newTable(t, chain.KindProve, proofs)
	return p.play(b, b.newSeat())
}

func promptly(int) time.Duration { return 100 * time.Millisecond }

// Each flight takes several round trips while TCP's window grows, and the markers wait behind it.
func TestNoTurnHasASoundTunnelFailThoughTCPIsSlowToStart(t *testing.T) {
	const ms = time.Millisecond
	for roundTrip := 20 * ms; roundTrip <= 300*ms; roundTrip += 20 * ms {
		for _, proofs := range []int{1, 2, 5, 6, 21, 22, 85, 86, 200} {
			path := flightPath{plainLeg(roundTrip / 2), coldLeg(roundTrip), promptly}
			if took, finished, failed := path.playProofs(t, proofs); failed || !finished {
				t.Errorf("with %d proofs and %v, after %v finished is %v and failed is %v", proofs, roundTrip, took, finished, failed)
			}
		}
	}
}

// The path lets things out only at the ticks of a clock of its own, and holds each answer for one tick more.
// If only one marker were away at a time, none would take more than a tick, and yet each trip would take three.
func TestAPathThatHidesItsDelayBetweenMarkersIsWaitedFor(t *testing.T) {
	const ms = time.Millisecond
	for period := 40 * ms; period <= 960*ms; period += 40 * ms {
		next := func(now time.Duration) time.Duration { return (now/period + 1) * period }
		path := flightPath{
			down: func(now time.Duration, marker bool) time.Duration {
				if marker {
					return now
				}
				return next(now)
			},
			up: func(now time.Duration, marker bool) time.Duration {
				if marker {
					return next(now - ms)
				}
				return next(now) + period
			},
			reply: func(nth int) time.Duration {
				if nth == 0 {
					return 500 * ms
				}
				return 100 * ms
			},
		}
		for _, proofs := range []int{1, 2, 6, 22, 86, 200} {
			if _, finished, failed := path.playProofs(t, proofs); !finished && !failed {
				t.Errorf("with %d proofs and ticks of %v, a tick leaves out moves and nobody notices", proofs, period)
			}
		}
	}
}
