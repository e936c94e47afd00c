package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// relayPath is a seat with 100 Mbit/s and 100 ms to its follower, and a tunnel from there to the leader.
type relayPath struct {
	rate float64 // The tunnel carries so many bytes a second to the leader.
	// down and up say how long the path holds what enters it at some time.
	down, up func(now time.Duration) time.Duration
	thinks   time.Duration // The seat needs this long for its first answer.
	answer   int           // Each answer takes so many bytes. If it is zero, the seat is a liar and gives none.
}

func steady(d time.Duration) func(time.Duration) time.Duration {
	return func(time.Duration) time.Duration { return d }
}

// pulsed holds everything until the next multiple of a period, from some offset.
func pulsed(period, offset time.Duration) func(time.Duration) time.Duration {
	return func(now time.Duration) time.Duration { return period - (now+offset)%period }
}

// play runs one round of sweeps. It returns how long that took, whether the turn was finished by then, and whether the tunnel failed.
func (p relayPath) play(b *table) (took time.Duration, finished, failed bool) {
	const sweep = 20 * time.Millisecond
	carry := func(rate float64) time.Duration {
		return time.Duration(float64(p.answer) / rate * float64(time.Second))
	}
	l, answer := b.newSeat(), make([]byte, p.answer)
	var (
		sent, crossed      []time.Duration // Each answer reaches the follower then, and has entered the path then.
		arrivals           []time.Duration
		seatFree, pathFree time.Duration
		lastDown, lastUp   time.Duration // Nothing overtakes in a stream.
		markerBack         time.Duration
		markerAt           = time.Duration(-1) // The marker reaches the follower then. It is negative unless it is on its way there, or waits there.
	)
	goDown := func(now time.Duration) time.Duration { lastDown = max(lastDown, now+p.down(now)); return lastDown }
	goUp := func(now time.Duration) time.Duration { lastUp = max(lastUp, now+p.up(now)); return lastUp }
	for now := time.Duration(0); ; now += time.Millisecond {
		for ; len(sent) > 0 && sent[0] <= now; sent = sent[1:] {
			pathFree = max(pathFree, sent[0]) + carry(p.rate)
			crossed = append(crossed, pathFree)
		}
		for ; len(crossed) > 0 && crossed[0] <= now; crossed = crossed[1:] {
			arrivals = append(arrivals, goUp(now))
		}
		if markerAt >= 0 && markerAt <= now && len(crossed) == 0 {
			markerAt, markerBack = -1, goUp(now)
		}
		if now%sweep != 0 {
			continue
		}
		read := 0
		for ; len(arrivals) > 0 && arrivals[0] <= now; arrivals = arrivals[1:] {
			b.answer(l, answer, nil)
			read += p.answer
		}
		b.BeginTurns(b.seats)
		for range b.Ask(l).Questions {
			if p.answer > 0 {
				if seatFree == 0 {
					seatFree = goDown(now) + 100*time.Millisecond + p.thinks
				}
				seatFree = max(seatFree, goDown(now)+100*time.Millisecond) + carry(seatRate)
				sent = append(sent, seatFree)
			}
		}
		if b.Timed(l) {
			away := markerAt >= 0 || markerBack > now
			if !away {
				markerAt = goDown(now)
			}
			failed = b.Lagged(l, away, read) || failed
		}
		b.Swept(sweep, read)
		if b.ended() {
			return now, l.seat.turn.left+l.seat.turn.owed == 0, failed
		}
	}
}

// The seat has almost a lane to send, and nothing else uses the gigabit link. However its tunnel
// is slowed or delayed, the round waits for the whole turn, or else the tunnel is reported.
func TestATunnelThatCannotCarryALaneIsHeldUp(t *testing.T) {
	const ms = time.Millisecond
	for _, rate := range []float64{64e3, 100e3, 1e6, 3e6, 5e6, 8e6, 125e6} {
		for _, delay := range []time.Duration{ms, 15 * ms, 40 * ms, 100 * ms, 200 * ms, 470 * ms} {
			for name, path := range map[string]relayPath{
				"questions": {down: steady(delay), up: steady(0)},
				"answers":   {down: steady(0), up: steady(delay)},
				"both":      {down: steady(delay), up: steady(delay)},
				"by turns":  {down: pulsed(delay, 0), up: pulsed(delay, delay/2)},
			} {
				for moves, size := range map[int]int{20: 38_000, 200: 38_000, 1500: 5000} {
					path.rate, path.answer = rate, size
					took, finished, failed := path.play(newTable(t, chain.KindProve, moves))
					what := fmt.Sprintf("with %d moves, %.0f bytes a second and %s held for %v", moves, rate, name, delay)
					if !finished && !failed {
						t.Errorf("%s, a tick leaves out moves and nobody notices", what)
					}
					if failed && rate == 125e6 && delay <= 40*ms {
						t.Errorf("%s, a sound tunnel fails", what)
					}
					if took > 6*time.Second {
						t.Errorf("%s, the round takes %v", what, took)
					}
				}
			}
		}
	}
}

// A small turn gets less than its lag back. It must still be heard, though its seat is slow to work out an answer.
func TestASmallTurnThatIsDelayedStillHasTimeToThink(t *testing.T) {
	const ms = time.Millisecond
	for delay := 10 * ms; delay <= 600*ms; delay += 10 * ms {
		for _, path := range []relayPath{
			{down: steady(delay), up: steady(0)}, {down: steady(0), up: steady(delay)}, {down: steady(delay), up: steady(delay)},
			{down: pulsed(delay, 0), up: pulsed(delay, delay/2)},
		} {
			for _, moves := range []int{1, 2, 5, 6, 21, 22, 40} {
				path.rate, path.answer, path.thinks = 125e6, 38_000, 500*ms
				if _, finished, failed := path.play(newTable(t, chain.KindProve, moves)); !finished && !failed {
					t.Errorf("with %d moves and a delay of %v, a tick leaves out moves and nobody notices", moves, delay)
				}
			}
		}
	}
}

func TestASilentLiarGainsLittleFromItsTunnel(t *testing.T) {
	const ms = time.Millisecond
	for delay, want := range map[time.Duration]struct {
		most   time.Duration
		failed bool
	}{0: {1500 * ms, false}, 100 * ms: {1700 * ms, false}, 480 * ms: {2460 * ms, false}, 600 * ms: {1500 * ms, true}, time.Hour: {1500 * ms, true}} {
		took, _, failed := relayPath{rate: 125e6, down: steady(delay), up: steady(0)}.play(newTable(t, chain.KindProve, 200))
		if took > want.most || failed != want.failed {
			t.Errorf("through a follower that is %v away, the round takes %v, and failed is %v", delay, took, failed)
		}
	}
}

// Each liar's tunnel is behind for as long as their answers take, since they share a follower whose link has a fifth of the leader's.
func TestLiarsWhoFillAFollowersLinkCannotHaveItsTunnelsFail(t *testing.T) {
	b := newTable(t, chain.KindProve, 200)
	l := b.newSeat()
	b.asks(l, 1)
	for range 1000 {
		const read = 500_000
		if b.Lagged(l, true, read) {
			t.Fatal("the tunnel has failed")
		}
		b.Swept(20*time.Millisecond, read)
	}
}

// The path is sound, and only long. Three such failures in a term have the leader hand over.
func TestASeatsMovesCannotHaveADistantFollowersTunnelFail(t *testing.T) {
	path := relayPath{rate: 125e6, down: steady(150 * time.Millisecond), up: steady(150 * time.Millisecond), answer: 38_000}
	if _, _, failed := path.play(newTable(t, chain.KindProve, 6)); failed {
		t.Error("even six proofs have the tunnel fail")
	}
	if _, _, failed := path.play(newTable(t, chain.KindProve, 22)); failed {
		t.Errorf("22 proofs have the tunnel fail")
	}
}

// Blocks take 100 ms, and a marker never comes back. Only a follower that still echoes the accounts gets the whole limit.
func TestARoundWaitsOnlyTwoBlocksForAFollowerThatIsCutOff(t *testing.T) {
	const ms = time.Millisecond
	for echoes, want := range map[bool]time.Duration{false: 200 * ms, true: 1004 * ms} {
		b := newTable(t, chain.KindProve, 1)
		b.timing = seatwire.TimingOf(100 * ms)
		l := b.newSeat()
		b.asks(l, 1)
		var failed bool
		for {
			age := b.clock
			if echoes {
				age = 160 * ms
			}
			failed = b.Lagged(l, true, 0) || b.Unheard(l, age)
			b.BeginTurns(b.seats)
			if b.ended() {
				break
			}
			b.Swept(4*ms, 0)
		}
		if b.clock != want || !failed {
			t.Errorf("if echoes is %v, the round takes %v, and failed is %v", echoes, b.clock, failed)
		}
	}
}
