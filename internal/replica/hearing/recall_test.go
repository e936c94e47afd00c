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

// heldTwin is a seat with two validators. Someone on the paths of the second lets its backings through, and none of its answers.
type heldTwin struct {
	*table
	seat        *Seat
	sound, held *Line
	height      uint64
}

func newHeldTwin(t *testing.T) *heldTwin {
	b := &heldTwin{table: newTable(t)}
	b.sound = b.connect(honest, truth)
	b.seat = b.sound.seat
	b.held = b.dial(1)
	return b
}

func (b *heldTwin) dial(process uint32) *Line {
	l, _ := b.seat.Connect(process)
	b.must(l.Back(backing(truth)))
	return l
}

// call begins a round, and returns the line that is asked in it.
func (b *heldTwin) call() *Line {
	b.height++
	b.called(b.height, listOf(seals(1)...))
	return b.asked()
}

func (b *heldTwin) asked() *Line {
	b.BeginTurns(b.seats)
	l := b.seat.turn.line
	b.Ask(l)
	return l
}

func (b *heldTwin) cut(d time.Duration) { b.passWith(d, func(s *Sweep) { s.Silent = true }) }

func (b *heldTwin) hangUp() {
	b.cut(500 * ms)
	b.sound.Disconnect()
	b.held.Disconnect()
	b.sound, b.held = b.dial(0), b.dial(1)
}

func (b *heldTwin) wait(d time.Duration) {
	b.passWith(d, func(s *Sweep) { s.Recalled, s.JustOpened = true, true })
}

func (b *heldTwin) endWait() { b.passWith(20*ms, func(s *Sweep) { s.WaitEnded = true }) }

func TestARecallDoesNotHandTheTurnBackToATwinThatHasFailed(t *testing.T) { // bug 3400
	for name, spoil := range map[string]func(*heldTwin){
		"the hang-up ends a turn": func(b *heldTwin) {
			b.call()
			b.hangUp()
			b.wait(time.Second)
		},
		"a call ends a turn that the cut has held up": func(b *heldTwin) {
			b.call()
			b.cut(500 * ms)
			b.height++
			b.called(b.height, listOf(seals(1)...))
			b.held.Disconnect()
			b.BeginTurns(b.seats)
			b.hangUp()
			b.wait(time.Second)
		},
		"the wait's end ends a turn": func(b *heldTwin) {
			b.hangUp()
			b.wait(1600 * ms)
			b.call()
			b.wait(40 * ms)
		},
	} {
		b := newHeldTwin(t)
		if b.call() != b.held {
			t.Fatal("the held twin has not had the first turn")
		}
		b.untilDone()
		spoil(b)
		if b.endWait(); b.asked() != b.sound {
			t.Errorf("%s: the held twin has the round that counts", name)
		}
	}
}

func TestATwinThatFailsARoundWhichCountsIsNotExcusedByACut(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		b := newHeldTwin(t)
		b.call()
		if b.cut(160 * ms); hangsUp {
			b.held.Disconnect()
			b.held = b.dial(1)
		}
		b.untilDone()
		b.hangUp()
		b.wait(time.Second)
		if b.call() != b.sound {
			t.Errorf("it hung up (%v), and has the next turn too", hangsUp)
		}
	}
}
