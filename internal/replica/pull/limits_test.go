package pull

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/replica/pull/pulltest"
)

// These tests hold a turn to the figures that docs/protocol.md promises a seat. So
// they spell the figures out, and do not use the package's constants.

const ms = time.Millisecond

func TestTimingIsAsDocumented(t *testing.T) {
	got := []Timing{NewTiming(2*time.Second, false), NewTiming(2*time.Second, true), NewTiming(80*ms, false), NewTiming(80*ms, true)}
	want := []Timing{{0, 750 * ms, 1000 * ms}, {0, 1500 * ms, 1000 * ms}, {0, 30 * ms, 250 * ms}, {0, 250 * ms, 250 * ms}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheWindowGrowsByThreeForEachMoveUpTo512(t *testing.T) {
	r, _ := newRound(1536, reference, 1)
	turn := admit(r, 0)
	_ = turn.Offer(pulltest.Names(0, 1536))
	owed := turn.Requests()
	for sent := range 200 {
		if want := min(16+3*sent, 512); len(owed) != want {
			t.Fatalf("after %d moves it owes %d, want %d", sent, len(owed), want)
		}
		turn.Body(door.Body{Number: owed[0], Move: pulltest.Good(owed[0])})
		owed = append(owed[1:], turn.Requests()...)
	}
}

// sized is a good move of exactly this many bytes.
func sized(number uint64, size int) chain.Move {
	return chain.Prove{Node: chain.Node{Start: number}, Witness: make([]byte, size-chain.Size(chain.Prove{}))}
}

// lastsUntil checks the moment at which the leader gives up on a turn that owes a body.
func lastsUntil(t *testing.T, turn *Turn, left time.Duration) {
	t.Helper()
	if turn.Waited(left - 1); turn.finished() || turn.round.Totals().Overdue != 0 {
		t.Error("its patience ran out early")
	}
	if turn.Waited(1); !turn.finished() || turn.round.Totals().Overdue != 1 {
		t.Error("its patience did not run out")
	}
}

func TestWhatEarnsPatience(t *testing.T) {
	const large, onLink = 32 << 10, time.Second / 128
	for name, c := range map[string]struct {
		size       int
		copied     bool // another seat's copies come first
		slots      int
		eachEarned time.Duration
	}{
		"small moves":                   {100, false, 8, ms},
		"large moves":                   {large, false, 8, onLink},
		"large moves that are too late": {large, true, 8, onLink},
		"moves that find the lane full": {large, false, 3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r, lane := newRound(8, reference, 1)
			turn := admit(r, 0)
			_ = turn.Offer(pulltest.Names(0, 3))
			turn.Requests()
			lane.Slots = c.slots
			for number := range uint64(3) {
				_ = lane.Try(chain.Entry{Move: pulltest.Good(10 + number)})
			}
			for number := range uint64(2) {
				if c.copied {
					_ = lane.Try(chain.Entry{Move: pulltest.Good(number)})
				}
				turn.Body(door.Body{Number: number, Move: sized(number, c.size)})
			}
			turn.Seen()
			lastsUntil(t, turn, 1750*ms+2*c.eachEarned)
		})
	}
}

func TestTheLastBlocksDeliveryIsExcusedOnceAndUntilItIsSeen(t *testing.T) {
	for _, seen := range []bool{false, true} {
		r, _ := newRound(8, Timing{Delivery: 100 * ms, Close: 750 * ms, Patience: time.Second}, 1)
		r.Slept(10 * ms)
		r.Slept(20 * ms)
		turn, left := admit(r, 0), 1800*ms
		_ = turn.Offer(pulltest.Names(0, 1))
		turn.Requests()
		if turn.Stalled(50 * ms); seen {
			turn.Seen()
			left = 1780 * ms
		}
		lastsUntil(t, turn, left-30*ms)
	}
}

func TestWhatAConnectionMaySend(t *testing.T) {
	const offers, proof = 4096 * (82 + 64), 40<<10 + 128
	r, _ := newRound(8, reference, 1)
	turn := admit(r, 0)
	expect := func(when string, want int) {
		t.Helper()
		if got := turn.Allowance(); got != want {
			t.Fatalf("%s it may send %d bytes, want %d", when, got, want)
		}
	}
	expect("at first", offers)
	_ = turn.Offer(pulltest.Names(0, 1))
	turn.Requests()
	expect("once a proof is requested", offers+proof)
	_ = turn.Offer(pulltest.Names(1, 3))
	turn.Requests()
	expect("once four proofs are requested", offers+4*proof)
	turn.Read(1000)
	turn.Body(door.Body{Number: 0, Move: sized(0, 1000)})
	expect("after a small one", offers+3*proof+128)
	turn.Read(50 << 10)
	turn.Body(door.Body{Number: 1, Move: sized(1, 50<<10)})
	expect("after one that is too large", offers+3*proof+128-50<<10)

	r, _ = newRound(8, reference, 1)
	turn, _ = r.Admit(turn.seat, turn.Carry())
	expect("in the next round", offers+2*proof)
	turn.Read(offers + 2*proof - 1)
	if turn.finished() || r.Totals().Failed != 0 {
		t.Error("its last byte is not read")
	}
	for range 2 {
		turn.Read(1)
		if expect("in the end", 0); !turn.finished() || r.Totals().Failed != 1 {
			t.Error("the block still waits for it")
		}
	}
}

// recordingLane keeps the last entry that it was asked to take.
type recordingLane struct {
	Lane
	last chain.Entry
}

func (l *recordingLane) Try(e chain.Entry) chain.Reason {
	l.last = e
	return l.Lane.Try(e)
}

func TestOffersAreNumberedOnFromRoundToRound(t *testing.T) {
	var carry Carry
	for round := range uint64(3) {
		r, _ := newRound(8, reference, 1)
		lane := &recordingLane{Lane: r.lane}
		r.lane = lane
		turn, _ := r.Admit(chain.Key{9}, carry)
		_ = turn.Offer(pulltest.Names(0, 2))
		numbers := turn.Requests()
		if slices.Sort(numbers); !slices.Equal(numbers, []uint64{2 * round, 2*round + 1}) {
			t.Fatalf("round %d requests %v", round, numbers)
		}
		turn.Body(door.Body{Number: numbers[1], Expiry: 5, Salt: 6, Move: pulltest.Good(1)})
		got := turn.Receipts(7, nil)
		if e := lane.last; e.Sender != (chain.Key{9}) || e.Expiry != 5 || e.Salt != 6 ||
			got.Height != 7 || got.First != 2*round || !slices.Equal(got.Reasons, []chain.Reason{chain.Busy, chain.OK}) {
			t.Fatalf("round %d takes %+v, and answers %+v", round, e, got)
		}
		carry = turn.Carry()
	}
}

func TestABodyThatIsNotOwedEndsTheTurnAndNoLaterOneIsTaken(t *testing.T) {
	for name, number := range map[string]uint64{"a second time": 0, "past the last offer": 2} {
		r, lane := newRound(8, reference, 1)
		turn := admit(r, 0)
		_ = turn.Offer(pulltest.Names(0, 2))
		turn.Requests()
		for _, n := range []uint64{0, number, 1} {
			turn.Body(door.Body{Number: n, Move: pulltest.Good(n)})
		}
		if lane.Len() != 1 || turn.Allowance() != 0 {
			t.Errorf("%s: the lane has %d moves, and it may send %d bytes", name, lane.Len(), turn.Allowance())
		}
	}
}

func TestTotalsAddUpTheTurns(t *testing.T) {
	r, _ := newRound(100, reference, 1)
	for seat := range 9 {
		turn := admit(r, seat)
		turn.Read(100)
		turn.Read(11)
		_ = turn.Offer(pulltest.Names(uint64(100*seat), 20))
		switch {
		case seat < 2:
			answer(turn, pulltest.Bad)
		case seat < 5:
			turn.Requests()
		case seat < 8:
			answer(turn, pulltest.Good)
		default:
			_ = turn.Offer(nil)
		}
		turn.Waited(time.Hour)
	}
	if got, want := r.Totals(), (Totals{Bytes: 999, Offers: 180, Requests: 5*16 + 3*20, Failed: 2, Overdue: 3}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestOnlyARefusalThatHoldsWhateverTheLaneTookIsFinal(t *testing.T) {
	final := []chain.Reason{chain.Malformed, chain.Oversized, chain.Expired, chain.FarExpiry, chain.BadProof, chain.Early, chain.Late}
	for reason := range chain.Reason(32) {
		turn, want := Turn{offers: []offer{{reason: reason}}}, chain.Busy
		if reason == chain.OK || slices.Contains(final, reason) {
			want = reason
		}
		if got := turn.Receipts(1, map[chain.Name]chain.Reason{pulltest.Name(1): chain.Busy}).Reasons[0]; got != want {
			t.Errorf("reason %d becomes %v", reason, got)
		}
	}
}

func TestTheBlockWaitsForEachTurnUntilItsSeatLeaves(t *testing.T) {
	r, _ := newRound(8, reference, 1)
	r.Slept(reference.Close)
	admit(r, 0).Waited(0)
	second := admit(r, 0)
	_ = second.Offer(pulltest.Names(0, 1))
	if second.Requests(); r.Ready() {
		t.Error("it does not wait for the second turn")
	}
	if second.Leave(); !r.Ready() {
		t.Error("it waits for a seat that has left")
	}
	if _, ok := r.Admit(chain.Key{}, Carry{}); ok {
		t.Error("a seat got a third turn")
	}
}

func TestAnEarlyOfferIsLookedAtAgainOnlyOnceTheLaneHasGrown(t *testing.T) {
	for _, offers := range []int{1, 2, 4096} {
		r, lane := newRound(10_000, reference, 1)
		turn := admit(r, 0)
		_ = turn.Offer(pulltest.Names(2*pulltest.Dependent, offers))
		for moves := 1; moves < 9000; moves++ {
			_ = lane.Try(chain.Entry{Move: pulltest.Good(uint64(moves))})
			_, _ = turn.Requests(), turn.Requests()
			if want := min(moves*offers, offers+8192); lane.Looks != want {
				t.Fatalf("after %d moves, %d offers have had %d looks, want %d", moves, offers, lane.Looks, want)
			}
		}
	}
}

func TestAnEarlyOfferIsRequestedOnceItIsDueAndNoBodyIsOwed(t *testing.T) {
	r, lane := newRound(8, reference, 1)
	turn := admit(r, 0)
	_, _ = turn.Offer(pulltest.Names(pulltest.Dependent, 1)), turn.Offer(pulltest.Names(0, 1))
	turn.Requests()
	_ = lane.Try(chain.Entry{Move: pulltest.Good(pulltest.Dependent - 1)})
	if got := turn.Requests(); len(got) > 0 {
		t.Fatalf("while it owes a body it is asked for %v", got)
	}
	// A later early offer must not hide that the lane has grown since the first.
	turn.Body(door.Body{Number: 1, Move: pulltest.Good(0)})
	_ = turn.Offer(pulltest.Names(2*pulltest.Dependent, 1))
	if got := turn.Requests(); !slices.Equal(got, []uint64{0}) {
		t.Errorf("it is asked for %v", got)
	}
}

func TestReceiptsOfOffersThatCameToNothing(t *testing.T) {
	r, _ := newRound(8, reference, 1)
	turn := admit(r, 0)
	for range 2 {
		_ = turn.Offer(pulltest.Names(0, 1))
		turn.Requests()
	}
	turn.Body(door.Body{Move: pulltest.Good(1)})
	if got := turn.Receipts(1, nil).Reasons; !slices.Equal(got, []chain.Reason{chain.Malformed, chain.Busy}) {
		t.Errorf("another move's body, and a repeated offer, get %v", got)
	}
}

func TestNothingIsRequestedOnceALanesBytesHaveCome(t *testing.T) {
	for size, more := range map[int]int{999: 1, 1000: 0} {
		r, _ := newRound(8, reference, 1)
		r.laneBytes = 1000
		turn := admit(r, 0)
		_ = turn.Offer(pulltest.Names(0, 1))
		answer(turn, func(number uint64) chain.Move { return sized(number, size) })
		if _ = turn.Offer(pulltest.Names(1, 1)); len(turn.Requests()) != more {
			t.Errorf("after %d bytes it is not asked for %d more", size, more)
		}
	}
}

// unrivaledLane knows every node already, but some have no rival yet.
type unrivaledLane struct{ Lane }

func (l unrivaledLane) Due(sender chain.Key, name chain.Name) chain.Reason {
	if reason := l.Lane.Due(sender, name); reason != chain.UnknownNode {
		return reason
	}
	return chain.Unrivaled
}

func TestANodeIsAnsweredInTheBlockThatBringsItsRival(t *testing.T) {
	r, lane := newRound(8, reference, 1)
	r.lane = unrivaledLane{lane}
	turn := admit(r, 0)
	_ = turn.Offer(pulltest.Names(pulltest.Dependent-1, 3))
	if answer(turn, pulltest.Good); lane.Len() != 3 {
		t.Errorf("the lane has %d moves", lane.Len())
	}
}

func TestOffersThatArriveInPartsAreEachCheckedOnce(t *testing.T) {
	r, lane := newRound(8, reference, 1)
	turn := admit(r, 0)
	for part := range uint64(3) {
		_ = turn.Offer(pulltest.Names(2*pulltest.Dependent+10*part, 2))
		if part > 0 {
			turn.Requests()
		}
	}
	if _ = lane.Try(chain.Entry{Move: pulltest.Good(0)}); len(turn.Requests()) > 0 || lane.Looks != 2*6 {
		t.Errorf("six offers have had %d looks, want two each", lane.Looks)
	}
}
