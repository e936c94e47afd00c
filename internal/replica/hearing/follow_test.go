package hearing

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

func TestTheHighestCallOfALiveLeaderIsFollowed(t *testing.T) {
	b := newTable(t)
	high, low := callOf(1, 9, 3, listOf()), callOf(2, 2, 50, listOf())
	b.TakeCall(holder(1), high, 0)
	b.TakeCall(holder(2), low, 0)
	if b.followed() != high.CallID {
		t.Fatalf("it follows %+v", b.followed())
	}
	// The ledger has been restored, and the leader of term 9 is no more.
	for range 41 {
		b.TakeReport(holder(1), Report{}, 0)
		b.TakeReport(holder(2), Report{Leads: true}, 0)
		b.pass(100 * ms)
	}
	if b.followed() != low.CallID || !b.Led() {
		t.Fatalf("it follows %+v", b.followed())
	}
	if b.pass(4 * time.Second); b.Led() || b.followed() != low.CallID {
		t.Errorf("with every leader silent, Led is %v and it follows %+v", b.Led(), b.followed())
	}
}

func TestACallThatIsOldOrInAnothersNameIsNotFollowed(t *testing.T) {
	b := newTable(t)
	b.TakeCall(holder(1), callOf(1, 1, 1, listOf()), 4*time.Second)
	b.TakeCall(holder(2), callOf(3, 1, 1, listOf()), 0)
	b.TakeCall(place.Certificate{Place: 6, Key: holder(5).Key}, callOf(5, 1, 1, listOf()), 0)
	if b.call != nil || b.Led() || len(b.ask(b.connect(honest, truth))) > 0 {
		t.Errorf("it follows %+v", b.followed())
	}
}

func TestAStallOfItsOwnDoesNotMakeAReplicaDropItsLeader(t *testing.T) {
	b := newTable(t)
	b.called(1, listOf())
	if b.Swept(Sweep{Gap: time.Minute, Pace: 1}, nil); !b.Led() {
		t.Error("it has")
	}
}

func TestAReplacedKeysCallAndHeldTimeAreForgotten(t *testing.T) {
	b, moves := newTable(t), seals(2)
	b.called(1, listOf(moves...))
	b.TakeCall(holder(2), callOf(2, 99, 1, listOf(moves...)), 0)
	b.fromPeer(moves[0])
	b.TakeReport(holder(2), Report{Call: callOf(1, 1, 1, nil).CallID, Held: time.Hour}, 0)
	b.Expel(func(c place.Certificate) bool { return c == holder(2) })
	b.expectRound(b.Timing.Round)
	if b.followed().Term.Number != 1 || len(b.pool.moves) > 0 {
		t.Errorf("it follows %+v, with %d moves", b.followed(), len(b.pool.moves))
	}
}

func TestWithinATermThePoolKeepsWhatIsStillListed(t *testing.T) {
	b, moves := newTable(t), seals(3)
	b.called(1, listOf(moves...))
	b.fromPeer(moves[0], moves[1], claimOf(lie))
	b.called(2, listOf(moves[1:]...))
	debt := b.clock.debt
	b.fromPeer(moves...)
	if len(b.kept) != 1 || len(b.pool.moves) != 2 || b.clock.debt != debt+b.Timing.debt(40<<10) {
		t.Errorf("%d moves were kept, %d are pooled, and the debt went from %v to %v", len(b.kept), len(b.pool.moves), debt, b.clock.debt)
	}
}

// After a restore a move can be false under the same name, and even the term's number can be the same.
func TestANewTermStartsWithNothing(t *testing.T) {
	b, moves := newTable(t), seals(3)
	b.called(1, listOf(moves...))
	l, old := b.connect(honest, truth), b.followed()
	b.ask(l)
	b.fromPeer(moves[1], moves[2])
	again := callOf(1, 1, 1, listOf(moves...))
	again.Term.Nonce++
	b.TakeCall(holder(1), again, 0)
	b.TakeMove(Move{old, honest, moves[1]}, 2)
	if b.answer(l); len(b.pool.moves)+len(b.kept) > 0 || b.clock.debt > 0 {
		t.Errorf("%d moves are pooled, and the debt is %v", len(b.pool.moves), b.clock.debt)
	}
}

func TestAReplacedKeysCallIsDroppedThoughNoOtherLeads(t *testing.T) {
	b := newTable(t)
	b.called(1, listOf(seals(1)...))
	l := b.connect(honest, truth)
	b.TakeReport(holder(2), Report{}, 0)
	if b.Expel(func(c place.Certificate) bool { return c == holder(2) }); b.round.number != 1 {
		t.Error("another's key has restarted the round")
	}
	b.Expel(func(c place.Certificate) bool { return c == holder(1) })
	head := seatwire.Head{Standing: chain.Standing{Stage: chain.Disputing}}
	if b.Head(l, &head); b.call != nil || len(b.ask(l)) > 0 || b.untilDone() < never {
		t.Errorf("it follows %+v", b.followed())
	}
}

func TestOfTwoLeadersOfOneTermTheHigherIsFollowed(t *testing.T) {
	for _, heights := range [][2]uint64{{3, 4}, {4, 3}} {
		b := newTable(t)
		b.TakeCall(holder(1), callOf(1, 1, heights[0], listOf()), 0)
		if b.TakeCall(holder(2), callOf(2, 1, heights[1], listOf()), 0); b.followed().Height != 4 {
			t.Errorf("of %v it follows %d", heights, b.followed().Height)
		}
	}
}

func TestAReplayedReportDoesNotReviveALeader(t *testing.T) {
	b := newTable(t)
	b.called(1, listOf())
	b.pass(5 * time.Second)
	if b.TakeReport(holder(1), Report{Leads: true}, 5*time.Second); b.Led() {
		t.Error("it does")
	}
}
