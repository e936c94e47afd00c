package hearing

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func TestASeatThatPlaysWithAnotherKeyGetsItsClaimIn(t *testing.T) {
	b, list := newTable(t), unclaimed()
	list.Seats[0].Playing = chain.KeyOf(playing)
	b.called(1, list)
	l := b.connectSigned(backing(truth))
	b.ask(l)
	b.answer(l)
	if moves := b.pool.moves; len(moves) != 1 || moves[0].Seat != honest || moves[0].playing != chain.KeyOf(playing) || moves[0].source != 0 {
		t.Errorf("the pool holds %+v", moves)
	}
}

func TestAMoveBeforeAnyCallIsDropped(t *testing.T) {
	b := newTable(t)
	if b.fromPeer(seals(1)...); len(b.sent)+len(b.pool.moves) > 0 {
		t.Error("it is pooled or flooded")
	}
}

func TestALateClaimIsNotFloodedUnderTheNextCall(t *testing.T) {
	b := newTable(t)
	b.called(1, unclaimed())
	l := b.connect(honest, truth)
	b.ask(l)
	b.pass(b.Timing.Claims + 40*ms)
	b.answer(l)
	b.called(2, unclaimed())
	b.ask(l)
	b.answer(l)
	if b.untilDone(); len(sentOf[Move](b)) != 1 || !b.round.named.has(0) {
		t.Errorf("%d claims were flooded, and the report names %v", len(sentOf[Move](b)), b.round.named)
	}
}

func TestOnlyATurnThatFailsSendsTheNextToTheTwin(t *testing.T) {
	givePart := func(b *table, l *Line) { b.ask(l); b.must(b.Answer(l, []byte{1})) }
	for name, c := range map[string]struct {
		play  func(*table, *Line)
		fails bool
	}{
		"it answers all": {func(b *table, l *Line) { b.ask(l); b.answer(l); givePart(b, l) }, false},
		"another line ends": {func(b *table, l *Line) {
			b.ask(l)
			other, _ := l.seat.Connect(7)
			other.Disconnect()
			b.answer(l)
			givePart(b, l)
		}, false},
		"it passes":                {func(b *table, l *Line) { b.ask(l); b.must(b.Answer(l, nil)); givePart(b, l) }, true},
		"it owes a move":           {func(b *table, l *Line) { b.ask(l) }, true},
		"it owes a part":           {func(b *table, l *Line) { b.ask(l); b.answer(l); b.ask(l) }, true},
		"it could be sent nothing": {func(b *table, _ *Line) { b.untilDone() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTable(t)
			b.Parts = &shelf{lacking: make([]parts.ID, 1)}
			twin := b.connect(honest, truth)
			first, _ := twin.seat.Connect(7)
			b.must(first.Back(backing(truth)))
			b.called(1, listOf(seals(1)...))
			c.play(b, first)
			b.called(2, listOf(seals(2)...))
			if own, twins := len(b.ask(first)), len(b.ask(twin)); own+twins != 1 || twins == 1 != c.fails {
				t.Errorf("it is asked %d questions, and its twin %d", own, twins)
			}
		})
	}
}

func TestALineThatBacksNothingTakesNoTurnFromOneThatDoes(t *testing.T) {
	for _, continuous := range []bool{false, true} {
		b, list, backed := newTable(t), listOf(seals(1)...), backing(truth)
		if list.Payouts = []worklist.Payout{{Epoch: 9, Pages: []uint32{0}}}; continuous {
			list, backed = pipeline(1), executed(1, 1)
		}
		b.called(1, list)
		l := b.connectWith(honest, seatwire.Backing{})
		early := b.ask(l)
		b.must(l.Back(backed))
		idle, _ := l.seat.Connect(7)
		b.must(idle.Back(seatwire.Backing{}))
		if asked := b.ask(l); len(early) > 0 || len(asked) == 0 || asked[0].Move.Kind != chain.KindProve {
			t.Errorf("continuous %v: it is asked %v before it backs, and then %v", continuous, early, asked)
		}
	}
}

func TestACallerWithHalfOfTheLinesReplacesOneOfItsOwn(t *testing.T) {
	for caller := range uint32(2) {
		b, s := newTable(t), new(Seat)
		for i := range uint32(seatwire.MaxPlaying) {
			l, replaced := s.Connect(i % 2)
			if b.must(l.Back(backing(truth))); replaced != nil {
				t.Fatalf("line %d replaces one", i)
			}
		}
		if _, replaced := s.Connect(caller); replaced == nil || replaced.process != caller {
			t.Errorf("process %d replaces %+v", caller, replaced)
		}
	}
}

func TestALineIsBehindOnlyARoundsTimeAfterItsQuestionHoweverOldTheReplica(t *testing.T) {
	b, list := newTable(t), listOf(seals(60)...)
	b.pass(10 * time.Second)
	l := b.connect(honest, truth)
	for height := range uint64(3) {
		b.called(height, list)
		b.ask(l)
	}
	if !b.overdue(l) || b.Behind(l) {
		t.Errorf("overdue is %v, and Behind %v", b.overdue(l), b.Behind(l))
	}
}

func TestALineWithNoBackingsLeftHasNoRoomForOne(t *testing.T) {
	l := newTable(t).connect(honest, truth)
	for l.Back(backing(truth)) == nil {
		continue
	}
	if l.Room() != 0 || l.Expects() != 0 {
		t.Errorf("it has room for %d bytes, and may send an answer of %d", l.Room(), l.Expects())
	}
}

func TestAClaimThatJoinsATurnIsDueOnceAndIsNotBlamed(t *testing.T) {
	for _, joins := range []bool{false, true} {
		b, list := newTable(t), pipeline(0, 0, 0)
		list.Games[1].Claims, list.Payouts = nil, []worklist.Payout{{Epoch: 9, Pages: []uint32{0}}}
		b.called(1, list)
		l := b.connectWith(honest, seatwire.Backing{})
		due := func() (uint32, bool) {
			head := seatwire.Head{Settlement: seatwire.Settlement{Pending: make([]seatwire.Epoch, 1)}}
			b.Head(l, &head)
			return head.Due, head.Missed
		}
		if joins {
			b.playOut(l, 0)
			b.must(l.Back(executed(1, 1)))
			b.ask(l)
			if n, _ := due(); n != 1 {
				t.Errorf("%d moves are due, though the claim is there", n)
			}
		}
		b.must(l.Back(executed(1, 2)))
		b.ask(l)
		b.must(l.Back(executed(1, 3)))
		again := b.ask(l)
		b.untilDone()
		if n, missed := due(); n != 2 || missed == joins || len(again) > 0 {
			t.Errorf("joins %v: %d moves are due, Missed is %v, and it is asked %v again", joins, n, missed, again)
		}
	}
}

// fullShelf keeps nothing.
type fullShelf struct{ shelf }

func (*fullShelf) Put(parts.ID, []byte) (bool, error) { return false, nil }

func TestPartsStayWithinTheReachAndEarnCreditOnlyIfTheyAreNewAndKept(t *testing.T) {
	var store shelf
	for i := range 14 {
		store.lacking = append(store.lacking, parts.ID{Epoch: uint64(i)})
	}
	supply := func(b *table, key chain.Key) (trips []int) {
		l := b.connect(key, truth)
		for asked := b.ask(l); len(asked) > 0; asked = b.ask(l) {
			trips = append(trips, len(asked))
			for range asked {
				b.must(b.Answer(l, []byte{1}))
			}
		}
		return trips
	}
	b, full := newTable(t), newTable(t)
	b.Parts, full.Parts = &store, &fullShelf{store}
	b.called(1, listOf())
	full.called(1, listOf())
	first, second, unkept := supply(b, honest), supply(b, liar(0)), supply(full, honest)
	if !slices.Equal(first, []int{1, 4, 4, 4, 1}) || len(second) > 0 || len(unkept) != 1 {
		t.Errorf("the first seat's trips had %v questions, the second's %v, and with a full store %v", first, second, unkept)
	}
}

func TestOnlyALeadersReportSaysThatItLeads(t *testing.T) {
	for leads, b := range map[bool]*table{true: leading(t, listOf()), false: newTable(t)} {
		b.pass(2 * b.Timing.Report)
		if reports := sentOf[Report](b); len(reports) == 0 || reports[0].Leads != leads {
			t.Errorf("leads %v: it reports %+v", leads, reports)
		}
	}
}

func TestARollCallRunsItsTimeHoweverSlowTheProbes(t *testing.T) {
	b := newTable(t)
	b.usual.Pace, b.usual.RollCall = 0.25, true
	b.called(1, listOf())
	b.expectRound(roundTime)
}
