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

// The seat has heard that two epochs are confirmed, so its new line backs only the third.
func TestNoRoundCountsOnACallThatANewLineCannotFollow(t *testing.T) { // bug 3260
	b := newTable(t)
	b.called(1, pipeline(5, 5, 5))
	b.confirm(2)
	l := b.connectWith(honest, executed(3, 3))
	b.passWith(time.Second, func(s *Sweep) { s.JustOpened = true })
	if answered := b.playOut(l, 2); answered < 5 && b.untilDone() < never {
		t.Errorf("the round counts, though the seat was asked for %d of its 5 moves", answered)
	}
	if reports := sentOf[Report](b); !reports[len(reports)-1].Void {
		t.Error("the leader is not told to call a later block")
	}
	b.called(2, listOf())
	b.expectRound(roundTime)
}

func TestAConfirmationCostsNoRoundIfNoLineIsNewOrNoLaterGameIsListed(t *testing.T) {
	for name, c := range map[string]struct {
		games  []int
		before time.Duration
	}{"the seats are back": {[]int{0, 0}, 200 * ms}, "one game": {[]int{0}, 0}} {
		b := newTable(t)
		b.passWith(time.Second, func(s *Sweep) { s.JustOpened = true })
		b.called(1, pipeline(c.games...))
		b.pass(c.before)
		b.confirm(1)
		if took := b.untilDone(); took > roundTime+20*ms {
			t.Errorf("%s: the round takes %v", name, took)
		}
	}
}
