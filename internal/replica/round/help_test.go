package round

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// patientSweeps is how many sweeps a line may keep a question.
const patientSweeps = 18

// fiveWays gives a table one seat, with a direct line that backs, and a spare through each follower.
func (b *table) fiveWays() (own *Line, spares []*Line) {
	own = b.newSeat()
	for via := range uint8(4) {
		spares = append(spares, spare(own.seat, seatwire.Origin{Via: via + 2}))
	}
	return own, spares
}

func inReserve(b seatwire.Backing) seatwire.Backing {
	b.Reserve = true
	return b
}

func spare(s *Seat, from seatwire.Origin) *Line {
	l := admit(s, from)
	_ = l.Back(inReserve(backing())) // A new line may.
	return l
}

// carry has a line bring all that it owes.
func (b *table) carry(l *Line) {
	b.t.Helper()
	for len(l.debts) > 0 {
		b.answer(l, good, nil)
	}
}

func TestOneSoundWayBringsEveryMoveThoughTheTurnsOwnLineIsSilent(t *testing.T) {
	for _, kind := range []chain.Kind{chain.KindSplit, chain.KindProve} {
		for sound := range 4 {
			b := newTable(t, kind, 200)
			own, spares := b.fiveWays()
			b.BeginTurns(b.seats)
			b.Ask(own)
			b.sweeps(patientSweeps)
			b.asks(spares[sound], 0)
			b.sweeps(1)
			for range 6 {
				b.Ask(own)
				for _, l := range spares {
					b.Ask(l)
				}
				b.carry(spares[sound])
			}
			if b.moves != 200 || b.judged != 200 {
				t.Errorf("%d moves were taken, and %d were judged", b.moves, b.judged)
			}
			if b.Missed(spares[sound]) || !b.Missed(own) {
				t.Error("the sound way is reported, or the turn's own line is not")
			}
		}
	}
}

func TestHelpTakesNothingFromALineThatRecovers(t *testing.T) {
	b := newTable(t, chain.KindProve, 100)
	own, spares := b.fiveWays()
	b.asks(own, 1)
	b.sweeps(patientSweeps + 1)
	b.asks(spares[0], 1)
	b.carry(spares[0])
	b.carry(own)
	for _, n := range []int{4, 16, 64, 15} {
		b.asks(own, n)
		b.asks(spares[0], 0)
		b.carry(own)
	}
	if b.Missed(own) {
		t.Error("it is reported")
	}
}

func TestALongQueueThatMovesIsNotStalled(t *testing.T) {
	b := newTable(t, chain.KindProve, 85)
	own, spares := b.fiveWays()
	for _, n := range []int{1, 4, 16} {
		b.asks(own, n)
		b.carry(own)
	}
	b.asks(own, 64)
	for range 3 {
		b.sweeps(patientSweeps)
		b.answer(own, good, nil)
		b.asks(spares[0], 0)
	}
	b.sweeps(patientSweeps + 1)
	b.asks(spares[0], 21) // That is all of a helper's credit.
	b.answer(spares[0], good, nil)
	b.asks(spares[0], 2)
}

func TestATrickleOfLastRoundsAnswersDoesNotKeepHelpAway(t *testing.T) {
	b := newTable(t, chain.KindProve, 85)
	own, spares := b.fiveWays()
	for _, n := range []int{1, 4, 16} {
		b.asks(own, n)
		b.carry(own)
	}
	b.asks(own, 64)
	b.nextRound()
	b.asks(own, 1)
	b.sweeps(patientSweeps)
	b.answer(own, late, nil)
	b.asks(spares[0], 0)
	b.sweeps(1)
	b.asks(spares[0], 1)
}

func TestASeatWhoseBackingIsSwallowedIsAskedOnItsSpares(t *testing.T) {
	b := newTable(t, chain.KindProve, 5)
	b.seats = []*Seat{new(Seat)}
	direct, sound := admit(b.seats[0], seatwire.Origin{}), spare(b.seats[0], seatwire.Origin{Via: 2})
	b.asks(direct, 0)
	b.asks(sound, 1)
	b.carry(sound)
	b.asks(sound, 4)
	_ = direct.Back(backing()) // A new line may.
	b.asks(direct, 4)
	b.carry(sound)
	b.carry(direct)
	if b.moves != 5 || b.awaits(b.seats[0]) {
		t.Errorf("a late backing has undone the help, or its turn does not end; %d moves were taken", b.moves)
	}
}

func TestAHeldWayThatIsQuickerForAWhileDoesNotUseUpASoundOnesCredit(t *testing.T) {
	b := newTable(t, chain.KindProve, 85)
	own, spares := b.fiveWays()
	held, sound := spares[0], spares[1]
	b.asks(own, 1)
	own.Disconnect()
	for trip := range 7 {
		b.Ask(held)
		b.Ask(sound)
		if trip < 3 {
			b.carry(held)
		}
		b.carry(sound)
	}
	if b.moves != 85 {
		t.Errorf("%d moves were taken", b.moves)
	}
}

func TestAWayHelpsOnceForEachValidatorHoweverOftenItIsDialled(t *testing.T) {
	b := newTable(t, chain.KindProve, 1)
	own := b.newSeat()
	b.asks(own, 1)
	own.Disconnect()
	b.asks(b.connect(own.seat), 0)
	for i, process := range []uint32{0, 1, 0, 1, 2} {
		b.asks(spare(own.seat, seatwire.Origin{Via: 2, Process: process}), max(1-i/helpersOfAWay, 0))
	}
	other := admit(own.seat, seatwire.Origin{Via: 3})
	_ = other.Back(inReserve(seatwire.BackClaim(disputing, 32, chain.Span{2}))) // A new line may.
	b.asks(other, 0)
}

func TestAQuestionIsJudgedForOneHelperAndOnlyInItsRound(t *testing.T) {
	b := newTable(t, chain.KindProve, 1)
	own, spares := b.fiveWays()
	b.asks(own, 1)
	own.Disconnect()
	for _, l := range spares {
		b.asks(l, 1)
	}
	b.answer(spares[0], nil, nil)
	b.answer(spares[1], late, nil)
	b.answer(spares[2], late, nil)
	b.sweeps(patientSweeps + 1)
	if b.Missed(spares[0]) || !b.Missed(spares[3]) {
		t.Error("a helper that passed is reported, or a silent one is not")
	}
	b.nextRound()
	b.answer(spares[3], good, nil)
	if b.judged != 1 {
		t.Errorf("%d answers were judged", b.judged)
	}
}

// He holds the way that has the turn, and lets each trip through just before it would be stalled. A spare is sound, and 100 ms away.
// He keeps moves due by spending them, so this counts the ticks that all the proofs of 199 seats can buy.
func TestAHeldLineThatKeepsPaceCannotLeaveOutMovesForLong(t *testing.T) {
	const proofs, trip = 199 * 16, 5
	bug, b := known.Bug(t, 240), newTable(t, chain.KindProve, 0)
	own, spares := b.fiveWays()
	lost := 0
	for spent := 0; spent < proofs; spent += int(b.moves) {
		b.questions = newTable(t, chain.KindProve, 200).questions
		b.Serve(b)
		b.Applied(b.standing)
		b.carry(own)
		b.carry(spares[0])
		b.BeginTurns(b.seats)
		for sweep := range 75 {
			if sweep%patientSweeps == 0 && sweep < 4*patientSweeps {
				b.carry(own)
			}
			if sweep%trip == 0 {
				b.carry(spares[0])
			}
			b.Ask(own)
			b.Ask(spares[0])
			b.sweeps(1)
		}
		if b.moves < 21 {
			t.Fatalf("a round took only %d proofs", b.moves)
		}
		if b.moves < 200 {
			lost++
		}
	}
	if lost > 4 {
		bug.Errorf("%d ticks left out a move", lost)
	}
}

// He stops in the third trip, as soon as the line owes enough to pass for a long queue. That gives it its patience afresh.
func TestAHeldLineThatStopsInItsThirdTripCannotLeaveOutMoves(t *testing.T) {
	const trip = 5
	bug, b := known.Bug(t, 240), newTable(t, chain.KindProve, 85)
	own, spares := b.fiveWays()
	b.BeginTurns(b.seats)
	for _, answers := range []int{1, 4, 9} {
		b.Ask(own)
		b.sweeps(patientSweeps)
		for range answers {
			b.answer(own, good, nil)
		}
	}
	for !b.ended() {
		b.carry(spares[0])
		b.Ask(own)
		b.Ask(spares[0])
		b.sweeps(trip)
	}
	if b.moves < 85 {
		bug.Errorf("a tick leaves out moves, and the round has taken only %d proofs", b.moves)
	}
}

func TestATickLeavesOutASeatThatHadNoTurnOrOwesAnAnswerButNotOneThatPassed(t *testing.T) {
	b := newTable(t, chain.KindProve, 5)
	own := b.newSeat()
	b.asks(own, 1)
	if !b.LeftOut(own.seat) || !b.LeftOut(new(Seat)) {
		t.Error("a seat that owes an answer is not left out, or one without a line is not")
	}
	b.answer(own, nil, nil)
	if b.LeftOut(own.seat) {
		t.Error("a seat that passed is left out")
	}
}

// Each liar keeps one proof due, stalls his line, and has his spares send junk. Someone holds up the markers of one tunnel.
// The bytes of help are told to Marked, as the seats' port tells them.
func TestJunkFromHelpersDoesNotExcuseATunnelThatIsHeldUp(t *testing.T) {
	failsInTwoSeconds := func(withJunk bool) (failed bool) {
		b := newTable(t, chain.KindProve, 1)
		var lines, spares []*Line
		for range 199 {
			own, more := b.fiveWays()
			lines, spares = append(lines, own), append(spares, more...)
		}
		b.BeginTurns(b.seats)
		for _, l := range lines {
			b.Ask(l)
		}
		b.sweeps(patientSweeps + 1)
		for _, l := range spares {
			b.Ask(l)
		}
		junk := 0
		for _, l := range spares {
			if withJunk {
				junk += l.Expects()
				b.answer(l, late, nil)
			}
		}
		b.Marked(lines[0], 0, junk)
		for away := 1; away <= 100 && !failed; away++ {
			b.sweeps(1)
			failed = b.Marked(lines[0], away, 0)
		}
		return failed
	}
	bug := known.Bug(t, 158)
	if !failsInTwoSeconds(false) {
		t.Fatal("the tunnel does not fail even without junk")
	}
	if !failsInTwoSeconds(true) {
		bug.Errorf("the tunnel has been held up for two seconds, and has not failed")
	}
}
