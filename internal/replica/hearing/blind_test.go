package hearing

import (
	"testing"
	"time"
)

// roundsOnABlindLink makes a call every 2 s, or as soon after as the last round is done. It returns the times at which rounds were done.
// The probes do not cross the link. In each sweep the seats act, and say whether the link is full.
func (b *table) roundsOnABlindLink(span time.Duration, act func(at time.Duration) (full bool)) (ends []time.Duration) {
	var gauge Gauge
	var received uint64
	var calledAt time.Duration
	b.called(0, listOf(seals(1)...))
	for at := time.Duration(0); at < span; at += b.usual.Gap {
		if b.round.state == done && at >= calledAt+2*time.Second {
			calledAt = at
			b.TakeCall(holder(1), callOf(1, uint64(at), 0, listOf(seals(1)...)), 0) // Each is of a new term, so the move is open again.
		}
		b.BeginTurns(b.seats)
		if act(at) {
			received += 20 * linkPerMs
		}
		s, before := b.usual, b.round.state
		s.Jammed, s.Blind = b.Jammed(&gauge, s, func() uint64 { return received }), true
		if b.Swept(s, b.seats); b.round.state != before {
			ends = append(ends, at)
		}
	}
	return ends
}

func answerAll(b *table, l *Line) {
	for range b.Ask(l).Questions {
		b.answer(l)
	}
}

var unheard = map[string]func(*table, *Line){
	"its answers are lost": func(b *table, l *Line) { b.Ask(l) },
	"it has lost its line": func(_ *table, l *Line) { l.Disconnect() },
	"its backing is lost":  func(_ *table, l *Line) { l.backing.Epoch++ },
}

func TestAfterABurstThatNoProbeCrossedARoundIsDoneOnlyIfEveryCallerWasHeard(t *testing.T) {
	rounds := func(seat func(*table, *Line)) int {
		b := newTable(t)
		l := b.connect(honest, truth)
		b.seats = append(b.seats, new(Seat)) // Nobody has ever played this one.
		return len(b.roundsOnABlindLink(200*time.Second, func(at time.Duration) bool {
			seat(b, l)
			phase := at % (2 * time.Second)
			return phase > 400*ms && phase <= 600*ms
		}))
	}
	if n := rounds(answerAll); n < 90 {
		t.Errorf("its answers arrive, and only %d rounds are done", n)
	}
	for name, seat := range unheard {
		if n := rounds(seat); n > 0 {
			t.Errorf("%s, and %d rounds are done", name, n)
		}
	}
}

// No counter shows the flood, and there is no beacon (bug 112). Another seat always passes its turn.
func TestWithNoBeaconARoundIsDoneOnlyIfEverySeatWasHeard(t *testing.T) {
	rounds := func(seat func(*table, *Line), absent ...*Seat) int {
		b := newTable(t)
		b.usual.Pace, b.usual.RollCall = 0, true
		other, l := b.connect(liar(0), truth), b.connect(honest, truth)
		b.seats = append(b.seats, absent...)
		return len(b.roundsOnABlindLink(200*time.Second, func(time.Duration) bool {
			for range b.Ask(other).Questions {
				b.must(b.Answer(other, nil))
			}
			seat(b, l)
			return false
		}))
	}
	if heard, lacking := rounds(answerAll), rounds(answerAll, new(Seat)); heard < 99 || lacking > 0 {
		t.Errorf("%d rounds are done, and %d if a third seat has never called", heard, lacking)
	}
	for name, seat := range unheard {
		if n := rounds(seat); n > 0 {
			t.Errorf("%s, and %d rounds are done", name, n)
		}
	}
}

// A call that began in a flood fails only after 4 s, and is made again a second later. So the seat is
// away for 5 s after the flood, in which the link is free. A seat that never returns must not stop the rounds for good.
func TestNoRoundLeavesOutASeatThatIsStillRecoveringFromAFloodThatNoProbeCrossed(t *testing.T) {
	const flood, recovery = 4 * time.Second, 5 * time.Second
	for start := 2 * time.Second; start < 4*time.Second; start += 100 * ms {
		b := newTable(t)
		l := b.connect(honest, truth)
		var early, later int
		for _, at := range b.roundsOnABlindLink(start+flood+recovery+6*time.Second, func(at time.Duration) bool {
			if at == start {
				l.Disconnect()
			}
			return at >= start && at < start+flood
		}) {
			if at >= start+flood+recovery {
				later++
			} else if at >= start+flood {
				early++
			}
		}
		if early > 0 || later == 0 {
			t.Errorf("after a flood that began at %v, %d rounds were done before the seat could be back, and %d later", start, early, later)
		}
	}
}
