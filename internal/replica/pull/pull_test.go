package pull

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/replica/pull/pulltest"
)

var reference = NewTiming(2*time.Second, false)

func newRound(slots int, timing Timing, seed uint64) (*Round, *pulltest.Lane) {
	lane := pulltest.NewLane(slots)
	return NewRound(lane, chain.Reference(), timing, rand.New(rand.NewPCG(seed, 0))), lane
}

func admit(r *Round, seat int) *Turn {
	t, _ := r.Admit(chain.Key{byte(seat)}, Carry{})
	return t
}

// answer sends each body that a turn asks for, until it asks for no more.
func answer(t *Turn, move func(uint64) chain.Move) {
	for numbers := t.Requests(); len(numbers) > 0; numbers = t.Requests() {
		for _, n := range numbers {
			t.Body(door.Body{Number: n, Move: move(t.offers[n-t.first].name.Node.Start)})
		}
	}
}

// The honest move is in the leader's socket, behind all that 199 seats can send.
// However long the leader takes to get to it, the block waits at every step.
func TestATickLeavesOutNoMoveThatHadArrived(t *testing.T) {
	r, lane := newRound(1536, reference, 1)
	honest := admit(r, 0)
	for seat := 1; seat < 200; seat++ {
		garbage, withholding := admit(r, seat), admit(r, seat)
		_ = garbage.Offer(pulltest.Names(0, door.MaxOffers))
		answer(garbage, pulltest.Bad)
		_ = withholding.Offer(pulltest.Names(0, 1))
		withholding.Requests()
		withholding.Waited(time.Hour)
	}
	r.Slept(time.Hour)
	var requested []uint64
	for i, step := range []func(){
		func() { honest.Stalled(reference.Close) }, // its offers close, but its socket has yet to be read
		func() { _ = honest.Offer(pulltest.Names(0, 1)); honest.Waited(0) },
		func() { requested = honest.Requests() },
		func() { honest.Waited(reference.Patience - 1) },
		func() { honest.Body(door.Body{Number: requested[0], Move: pulltest.Good(0)}) },
	} {
		if r.Ready() {
			t.Fatalf("the block is built before step %d", i)
		}
		step()
	}
	if !r.Ready() || !lane.Holds(0) {
		t.Errorf("ready: %v; holds the move: %v", r.Ready(), lane.Holds(0))
	}
	if lane.Tries != 199+1 {
		t.Errorf("%d bodies were checked, want one from each seat that sent any", lane.Tries)
	}
}

func TestAbsentSeatsAreWaitedForOnlyUntilOffersClose(t *testing.T) {
	r, _ := newRound(8, reference, 1)
	if r.Slept(reference.Close - 1); r.Ready() {
		t.Error("offers closed early")
	}
	if r.Slept(1); !r.Ready() {
		t.Error("the block waits for nobody")
	}
	if first := NewTiming(2*time.Second, true); first.Close <= reference.Close {
		t.Errorf("a new leader closes offers after %v", first.Close)
	}
}

func TestAFullLaneWaitsForNobody(t *testing.T) {
	r, lane := newRound(40, reference, 1)
	turn, _ := admit(r, 0), admit(r, 1)
	_ = turn.Offer(pulltest.Names(0, 100))
	answer(turn, pulltest.Good)
	receipts := turn.Receipts(1, nil).Reasons
	busy := len(slices.DeleteFunc(receipts, func(r chain.Reason) bool { return r != chain.Busy }))
	if !r.Ready() || lane.Len() != 40 || busy != 60 || turn.requests != 40 {
		t.Errorf("ready: %v; %d moves of %d requests; %d busy", r.Ready(), lane.Len(), turn.requests, busy)
	}
}

func TestReconnectingBuysNoTurnsAndNoTime(t *testing.T) {
	r, _ := newRound(8, reference, 1)
	admit(r, 0).Leave()
	r.Slept(reference.Close + reference.Patience)
	late := admit(r, 0)
	_ = late.Offer(pulltest.Names(0, 1))
	if late.Requests(); !r.Ready() {
		t.Error("a late connection holds up the block")
	}
	if admit(r, 0) != nil {
		t.Error("a seat got a third turn")
	}
}

func TestAMoveIsTakenInTheBlockThatMakesItDue(t *testing.T) {
	r, lane := newRound(8, reference, 1)
	early, other := admit(r, 0), admit(r, 1)
	_ = early.Offer(pulltest.Names(pulltest.Dependent, 4))
	answer(early, pulltest.Good)
	early.Waited(reference.Close)
	_ = other.Offer(pulltest.Names(pulltest.Dependent-1, 1))
	answer(other, pulltest.Good)
	other.Waited(reference.Close)
	if r.Slept(reference.Close); r.Ready() {
		t.Error("the block does not wait for a second look")
	}
	if answer(early, pulltest.Good); lane.Len() != 5 || !r.Ready() {
		t.Errorf("the lane has %d moves; ready: %v", lane.Len(), r.Ready())
	}
}

func TestSecondLooksAreBounded(t *testing.T) {
	r, lane := newRound(1536, reference, 1)
	hostile, other := admit(r, 0), admit(r, 1)
	_ = hostile.Offer(pulltest.Names(2*pulltest.Dependent, door.MaxOffers))
	for i := range uint64(100) {
		_ = other.Offer(pulltest.Names(i, 1))
		answer(other, pulltest.Good)
		hostile.Requests()
	}
	if lane.Looks > door.MaxOffers+extraChecks+2*100 {
		t.Errorf("%d names were checked", lane.Looks)
	}
	if err := hostile.Offer(pulltest.Names(0, 1)); !errors.Is(err, ErrTooManyOffers) {
		t.Errorf("one offer too many: %v", err)
	}
}

func TestWhatEndsATurn(t *testing.T) {
	for name, offend := range map[string]func(*Turn){
		"a false body":          func(t *Turn) { t.Body(door.Body{Move: pulltest.Bad(0)}) },
		"another move's body":   func(t *Turn) { t.Body(door.Body{Move: pulltest.Good(7)}) },
		"a body not asked for":  func(t *Turn) { t.Body(door.Body{Number: 9, Move: pulltest.Good(9)}) },
		"more bytes than asked": func(t *Turn) { t.Read(offerAllowance + 2*(chain.MaxProofSize+framing)) },
		"padding after a small body": func(t *Turn) {
			t.Body(door.Body{Move: pulltest.Good(0)})
			t.Read(offerAllowance + chain.MaxProofSize + 5000)
		},
	} {
		r, lane := newRound(8, reference, 1)
		turn := admit(r, 0)
		_ = turn.Offer(pulltest.Names(0, 2))
		turn.Requests()
		offend(turn)
		if r.Slept(reference.Close); !r.Ready() || turn.Allowance() != 0 || lane.Holds(7) || lane.Holds(9) {
			t.Errorf("%s: ready: %v; allowance %d", name, r.Ready(), turn.Allowance())
		}
	}
}

func TestBodiesThatMissedTheirBlockDoNotCostTheNext(t *testing.T) {
	r, _ := newRound(1536, reference, 1)
	last := admit(r, 0)
	_ = last.Offer(pulltest.Names(0, firstWindow))
	owed := last.Requests()
	r, lane := newRound(1536, reference, 1)
	turn, _ := r.Admit(last.seat, last.Carry())
	for _, n := range owed {
		turn.Read(chain.MaxProofSize)
		turn.Body(door.Body{Number: n, Move: pulltest.Good(n)})
	}
	_ = turn.Offer(pulltest.Names(0, firstWindow))
	if answer(turn, pulltest.Good); lane.Len() != firstWindow || turn.Receipts(1, nil).First != firstWindow {
		t.Errorf("the lane has %d moves", lane.Len())
	}
}

func TestABlockThatIsStillOnItsWayDoesNotRunTheClock(t *testing.T) {
	timing := reference
	timing.Delivery = time.Second
	r, _ := newRound(8, timing, 1)
	waiting, seen := admit(r, 0), admit(r, 1)
	seen.Seen()
	seen.Waited(timing.Close)
	if waiting.Waited(timing.Close + timing.Delivery - 1); waiting.finished() || !seen.finished() {
		t.Errorf("finished without the block: %v; with it: %v", waiting.finished(), seen.finished())
	}
}

func TestNoReceiptRestsOnAMoveThatTheBlockLeftOut(t *testing.T) {
	r, _ := newRound(8, reference, 1)
	first, second := admit(r, 0), admit(r, 1)
	_, _ = first.Offer(pulltest.Names(0, 2)), second.Offer(pulltest.Names(1, 1))
	answer(first, pulltest.Good)
	answer(second, pulltest.Good)
	leftOut := map[chain.Name]chain.Reason{pulltest.Name(1): chain.Busy}
	got := slices.Concat(first.Receipts(1, leftOut).Reasons, second.Receipts(1, leftOut).Reasons)
	if !slices.Equal(got, []chain.Reason{chain.OK, chain.Busy, chain.Busy}) {
		t.Errorf("got %v", got)
	}
}

func TestSeatsThatOfferTheSameMovesAreAskedForDifferentOnes(t *testing.T) {
	r, _ := newRound(1536, reference, 1)
	asked := map[uint64]bool{}
	for seat := range 20 {
		turn := admit(r, seat)
		_ = turn.Offer(pulltest.Names(0, 1000))
		for _, n := range turn.Requests() {
			asked[n] = true
		}
	}
	if len(asked) < 10*firstWindow {
		t.Errorf("20 seats were asked for only %d moves", len(asked))
	}
}

// An accomplice sends each move just ahead, so that the large copies are never checked.
func TestASeatIsAskedForALanesWorthAtMost(t *testing.T) {
	r, _ := newRound(1536, reference, 1)
	accomplice, hostile := admit(r, 0), admit(r, 1)
	large := chain.Prove{Witness: make([]byte, chain.MaxProofSize-100)}
	for i := range uint64(1000) {
		_, _ = accomplice.Offer(pulltest.Names(i, 1)), hostile.Offer(pulltest.Names(i, 1))
		numbers := hostile.Requests()
		answer(accomplice, pulltest.Good)
		for _, n := range numbers {
			hostile.Body(door.Body{Number: n, Move: large})
		}
	}
	if lanes := float64(hostile.bodyBytes) / float64(r.laneBytes); lanes < 1 || lanes > 1.01 {
		t.Errorf("it was asked for %.2f lanes", lanes)
	}
}

// Otherwise one real move from an accomplice would excuse a whole window of false bodies.
func TestANameIsRequestedOnceInATurn(t *testing.T) {
	r, _ := newRound(1536, reference, 1)
	turn := admit(r, 0)
	_ = turn.Offer(slices.Repeat(pulltest.Names(0, 1), 100))
	numbers := turn.Requests()
	if len(numbers) != 1 {
		t.Fatalf("it was requested %d times", len(numbers))
	}
	turn.Body(door.Body{Number: numbers[0], Move: pulltest.Good(0)})
	if turn.Requests(); slices.Contains(turn.Receipts(1, nil).Reasons, chain.Busy) {
		t.Error("a repeated offer was not told that the move has been made")
	}
}

// The liars wait until the honest seat has been asked for nearly a lane of large
// proofs, and then send copies of all but a few. Its link is as slow as it may be.
func TestCopiesCannotUseUpTheHonestSeatsTime(t *testing.T) {
	const due, withheld, roundTrip = 200, 10, 80 * time.Millisecond
	proof := func(number uint64) chain.Move {
		return chain.Prove{Node: chain.Node{Start: number}, Witness: make([]byte, 39<<10)}
	}
	r, lane := newRound(1536, reference, 1)
	honest, liar := admit(r, 0), admit(r, 1)
	r.Slept(time.Hour)
	_ = honest.Offer(pulltest.Names(0, due))
	honest.Waited(reference.Close + roundTrip)
	for queue := honest.Requests(); len(queue) > 0; queue = append(queue[1:], honest.Requests()...) {
		if honest.requests == due && liar.requests == 0 {
			_ = liar.Offer(pulltest.Names(withheld, due-withheld))
			answer(liar, proof)
			liar.Leave()
		}
		if honest.Waited(time.Duration(chain.Size(proof(0))) * time.Second / SeatRate); r.Ready() {
			break
		}
		honest.Body(door.Body{Number: queue[0], Move: proof(queue[0])})
	}
	if lane.Len() != due {
		t.Errorf("a tick leaves out %d moves", due-lane.Len())
	}
}
