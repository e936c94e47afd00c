package hearing

import (
	"testing"
	"time"
)

const roundTime = 1250 * ms

func TestTheTimesAreThoseOfTheProtocol(t *testing.T) {
	got := TimingOf(reference)
	got.PerMB, got.LeastDebt = got.PerMB.Round(ms), got.LeastDebt.Round(ms/10)
	if want := (Timing{20 * ms, roundTime, time.Second, 186 * ms, 455 * ms, 13 * ms / 10, 100 * ms, 4 * time.Second, 6 * time.Second, 1650 * ms}); got != want {
		t.Errorf("%+v, want %+v", got, want)
	}
}

func TestTheClockStandsForEachThingThatCouldKeepASeatOut(t *testing.T) {
	moves := seals(200)
	for name, c := range map[string]struct {
		prepare func(*table)
		want    time.Duration
	}{
		"nothing":           {func(*table) {}, roundTime},
		"a stall":           {func(b *table) { b.Swept(Sweep{Gap: time.Second, Pace: 1}, nil) }, roundTime - 40*ms},
		"slow probes":       {func(b *table) { b.usual.Pace = 0.5 }, 2 * roundTime},
		"a half-held link":  {func(b *table) { b.usual.Received = 10 * linkPerMs }, 2 * roundTime},
		"one jam":           {func(b *table) { b.Swept(Sweep{Pace: 1, Jammed: true}, nil) }, roundTime + 440*ms},
		"a steady jam":      {func(b *table) { b.usual.Jammed = true }, never},
		"110 proofs":        {func(b *table) { b.fromPeer(moves[:110]...) }, roundTime + 2048*ms},
		"all proofs but 2":  {func(b *table) { b.fromPeer(moves[2:]...) }, roundTime + 2*186*ms + onLink(198*largestProof)},
		"all proofs":        {func(b *table) { b.fromPeer(moves...) }, roundTime + onLink(200*largestProof)},
		"another call held": {func(b *table) { b.TakeReport(holder(2), Report{Held: time.Second}, 0) }, roundTime},
		"two peers held": {func(b *table) {
			b.TakeReport(holder(2), Report{Call: b.followed(), Held: time.Second}, 0)
			b.TakeReport(holder(3), Report{Call: b.followed(), Held: 700 * ms}, 0)
		}, roundTime + time.Second},
		"held in the last round too": {func(b *table) {
			for height := range uint64(2) {
				b.called(2+height, listOf(moves...))
				b.Swept(Sweep{Gap: 40 * ms, Received: 400 * linkPerMs, Pace: 1}, nil)
				b.TakeReport(holder(2), Report{Call: b.followed(), Held: time.Second}, 0)
				b.pass(time.Duration(1-height) * time.Second)
			}
			if b.clock.held != 40*ms {
				b.t.Errorf("its own link was held for %v", b.clock.held)
			}
		}, roundTime + time.Second - 40*ms},
		"a longer gap":   {func(b *table) { b.usual.Gap = 40 * ms }, roundTime},
		"a starved loop": {func(b *table) { b.usual.Gap = 80 * ms }, 2 * roundTime},
		"debt from the last round": {func(b *table) {
			b.fromPeer(moves[:110]...)
			b.called(2, listOf(moves...))
		}, roundTime + 2048*ms},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTable(t)
			b.called(1, listOf(moves...))
			c.prepare(b)
			b.expectRound(c.want)
		})
	}
}

func TestAVoidRoundIsHeldAgainAndItsMovesAreFlooded(t *testing.T) {
	for name, harm := range map[string]Sweep{"lost probes": {}, "a full firewall": {Pace: 1, Shut: true}} {
		t.Run(name, func(t *testing.T) {
			b := newTable(t)
			b.called(1, listOf(seals(1)...))
			l := b.connect(honest, truth)
			b.Swept(harm, b.seats)
			b.ask(l)
			b.answer(l)
			if b.expectRound(2 * roundTime); len(sentOf[Move](b)) != 1 {
				t.Error("the move was not flooded")
			}
		})
	}
}

func TestARollCallNeedsEverySeatsTurn(t *testing.T) {
	b := newTable(t)
	b.usual.Pace, b.usual.RollCall = 0, true
	b.called(1, listOf(seals(1)...))
	l := b.connect(honest, truth)
	absent := &Seat{Owner: liar(0)}
	b.seats = append(b.seats, absent)
	b.ask(l)
	b.answer(l)
	b.expectRound(never)
	back, _ := absent.Connect(0)
	b.must(back.Back(backing(truth)))
	if b.untilDone() > 2*roundTime {
		t.Error("the round is not done once every seat has had its turn")
	}
}

func TestAJamThatTheProbesCannotSeeNeedsEveryCallersTurn(t *testing.T) {
	for name, c := range map[string]struct {
		called, refused bool
		least, most     time.Duration
	}{
		"a seat has never called":     {false, false, roundTime, 2 * time.Second},
		"a seat has lost its line":    {true, false, doubtLasts, doubtLasts + 2*roundTime + 40*ms},
		"a call has been turned away": {false, true, 3 * roundTime, 4 * roundTime},
	} {
		b := newTable(t)
		b.called(1, listOf())
		b.seats = []*Seat{{Owner: honest, called: c.called}}
		b.Swept(Sweep{Pace: 1, Jammed: true, Blind: true, Refused: c.refused}, b.seats)
		if took := b.untilDone(); took < c.least || took > c.most {
			t.Errorf("when %s, the round takes %v", name, took)
		}
	}
}

func TestAReportIsFloodedEveryTenthOfASecondAndNamesThePoolAtTheEnd(t *testing.T) {
	b, moves := newTable(t), seals(2)
	b.called(1, listOf(moves...))
	b.fromPeer(moves[0])
	b.untilDone()
	b.fromPeer(moves[1])
	b.pass(time.Second)
	reports, first := sentOf[Report](b), b.call.Len()-2
	if last := reports[len(reports)-1]; len(reports) != 23 || !last.Done || !last.Pool.has(first) || last.Pool.has(first+1) {
		t.Errorf("the last of %d reports is %+v", len(reports), last)
	}
}

func TestOnlyBytesThatNobodyAskedForJamTheLink(t *testing.T) {
	for wanted, want := range map[int]int{0: 4, 3 * linkPerMs: 4, 5 * linkPerMs: 0} {
		b, jams, count := newTable(t), 0, uint64(1<<40)
		var g Gauge
		for range 41 {
			count += 20 * linkPerMs
			if b.Jammed(&g, Sweep{Gap: 20 * ms, Received: wanted}, func() uint64 { return count }) {
				jams++
			}
		}
		if jams != want {
			t.Errorf("with %d wanted bytes in each sweep, a full link is jammed %d times", wanted, jams)
		}
	}
}

// The link is free for nine tenths of the time (bug 33). A tick needs a round in every two blocks.
func TestAFloodThatLeavesTheLinkFreeDoesNotStopTheRounds(t *testing.T) {
	const block, pulse = 2 * time.Second, 200 * ms
	b := newTable(t)
	var gauge Gauge
	var received uint64
	now, jams := time.Duration(0), 0
	for height := range uint64(20) {
		b.called(height+1, listOf(seals(1)...))
		for began := now; b.round.state != done; now += b.usual.Gap {
			if now-began > block {
				t.Fatalf("round %d takes more than a block", height)
			}
			if now%block >= 2*pulse && now%block < 3*pulse {
				received += linkPerMs * uint64(b.usual.Gap/ms)
			}
			if b.usual.Jammed = b.Jammed(&gauge, b.usual, func() uint64 { return received }); b.usual.Jammed {
				jams++
			}
			b.pass(b.usual.Gap)
		}
	}
	if jams == 0 {
		t.Error("no pulse was seen, so the test shows nothing")
	}
}
