package hearing

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// unclaimed is a game that has no claim yet.
func unclaimed() *worklist.List {
	list := listOf()
	list.Games[0].Claims = nil
	return list
}

// Otherwise he could give it here, and spend his one bond on another at the leader.
func TestALiarWhoGivesTheTrueClaimDoesNotDisplaceTheHonestSeats(t *testing.T) {
	b := newTable(t)
	b.called(1, unclaimed())
	b.fromPeer(claimOf(truth), claimOf(lie))
	l := b.connect(honest, truth)
	b.ask(l)
	b.answer(l)
	if moves := sentOf[Move](b); len(moves) != 2 || moves[1].Seat != honest || moves[0].Key() == moves[1].Key() || b.clock.debt > 0 {
		t.Errorf("%d moves were flooded, and the debt is %v", len(moves), b.clock.debt)
	}
}

func TestAClaimCountsOnlyUnderItsOwnCall(t *testing.T) {
	b := newTable(t)
	b.called(1, unclaimed())
	old := b.followed()
	b.fromPeer(claimOf(lie))
	b.called(2, unclaimed())
	if b.TakeMove(Move{old, liar(1), claimOf(lie)}, 2); len(b.pool.moves) > 0 {
		t.Errorf("%d are pooled", len(b.pool.moves))
	}
}

func TestNoClaimIsAskedThatCouldNotOrShouldNotBeMade(t *testing.T) {
	for name, spoil := range map[string]func(*worklist.List, *seatwire.Backing){
		"nothing":         nil,
		"no bond":         func(l *worklist.List, _ *seatwire.Backing) { l.Seats[0].Refusal = chain.Unbonded },
		"a replaced key":  func(l *worklist.List, _ *seatwire.Backing) { l.Seats[0].Playing[1]++ },
		"no seat":         func(l *worklist.List, _ *seatwire.Backing) { l.Seats = l.Seats[1:] },
		"entry is closed": func(l *worklist.List, _ *seatwire.Backing) { l.Games[0].EntryOpen = false },
		"another epoch":   func(_ *worklist.List, b *seatwire.Backing) { b.Epoch++ },
		"another start":   func(_ *worklist.List, b *seatwire.Backing) { b.Start[0]++ },
		"another inbox":   func(_ *worklist.List, b *seatwire.Backing) { b.Inbox[0]++ },
		"no root":         func(_ *worklist.List, b *seatwire.Backing) { b.Nodes[0].Height-- },
	} {
		b, list, backs, want := newTable(t), unclaimed(), backing(truth), 1
		if spoil != nil {
			spoil(list, &backs)
			want = 0
		}
		b.called(1, list)
		l := b.connect(honest, truth)
		b.must(l.Back(backs))
		if asked := b.ask(l); len(asked) != want {
			t.Errorf("with %s wrong, it is asked %v", name, asked)
		}
	}
}

func TestAThiefsAnswerFromBeforeARekeyFillsNoSlot(t *testing.T) {
	b, rekeyed := newTable(t), unclaimed()
	b.called(1, unclaimed())
	thief := b.connect(honest, lie)
	b.ask(thief)
	rekeyed.Seats[0].Playing[1]++
	b.called(2, rekeyed)
	if b.answer(thief); len(b.pool.moves) > 0 {
		t.Error("it does")
	}
}

func TestALateClaimIsLeftOutOfTheReportAndFloodedAfterIt(t *testing.T) {
	b := newTable(t)
	b.called(1, unclaimed())
	early, late := b.connect(honest, truth), b.connect(liar(0), lie)
	b.ask(early)
	b.ask(late)
	b.pass(b.Timing.Claims)
	b.answer(early)
	b.pass(20 * ms)
	b.answer(late)
	b.untilDone()
	report, ok := b.sent[len(b.sent)-2].(Report)
	if !ok || !report.Done || !report.Pool.has(0) || report.Pool.has(1) {
		t.Errorf("the last message but one is %+v", b.sent[len(b.sent)-2])
	}
	if moves := sentOf[Move](b); len(moves) != 2 || b.sent[len(b.sent)-1].(Move).Seat != liar(0) {
		t.Errorf("%d moves were flooded", len(moves))
	}
}
