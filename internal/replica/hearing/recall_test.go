package hearing

import (
	"testing"
	"time"
)

func (b *table) passWith(d time.Duration, change func(*Sweep)) {
	usual := b.usual
	change(&b.usual)
	b.pass(d)
	b.usual = usual
}

// The seat's turn is over at once, but only because the backing that would have given it more to do was lost in the burst.
func TestNoRoundCountsInARecallThoughEverySeatHasFinished(t *testing.T) {
	b := newTable(t)
	line := b.connect(honest, truth)
	b.called(10, listOf(seals(1)...))
	b.ask(line)
	b.answer(line)
	b.passWith(1600*ms, func(s *Sweep) { s.Recalled, s.JustOpened = true, true })
	if b.round.state == done {
		t.Fatal("the round counts")
	}
	b.passWith(20*ms, func(s *Sweep) { s.WaitEnded = true })
	b.expectRound(roundTime - 20*ms)
}

func TestTheRoundAfterAStartBeginsAfreshUnlessEverySeatHasFinished(t *testing.T) {
	for silent, want := range map[bool]time.Duration{true: roundTime - 20*ms, false: roundTime - 1020*ms} {
		b := newTable(t)
		line := b.connect(honest, truth)
		if silent {
			b.seats = append(b.seats, &Seat{Owner: liar(0)})
		}
		b.called(10, listOf(seals(1)...))
		b.fromPeer(seals(1)...)
		b.ask(line)
		b.clock.debt = 0
		b.passWith(time.Second, func(s *Sweep) { s.JustOpened = true })
		b.passWith(20*ms, func(s *Sweep) { s.WaitEnded = true })
		b.expectRound(want)
	}
}

func TestTheClockStandsWhileTheProbesAreSilent(t *testing.T) {
	b := newTable(t)
	b.called(10, listOf())
	b.passWith(5*time.Second, func(s *Sweep) { s.Silent = true })
	b.expectRound(roundTime)
}
