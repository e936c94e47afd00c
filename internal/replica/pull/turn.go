package pull

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
)

// The window is how many bodies a connection may owe. It grows only with moves
// that enter the lane, which all seats together can do only so often. A fixed
// one is either too small for a lone honest seat, or too large for 199 copies.
const (
	firstWindow  = 16
	windowGrowth = 3
	maxWindow    = 512
)

// Each move that enters the lane adds to its sender's patience: a millisecond,
// or the time that it takes at SeatRate if that is more. A move that another seat's
// copy overtook adds that time too, or copies could use up an honest seat's link.
const (
	leastBonus = time.Millisecond
	// SeatRate is the bytes a second that an honest seat's link must carry, each way.
	SeatRate = 4 << 20
)

const (
	// framing covers a frame's header and TLS's, for one name or one body.
	framing = 128
	// offerAllowance is what a connection may send besides the bodies that it is asked for.
	offerAllowance = door.MaxOffers * (chain.MaxNameSize + framing/2)
	// extraChecks bounds the second looks at offers that came too early.
	extraChecks = 2 * door.MaxOffers
)

// ErrTooManyOffers means that a connection has broken the protocol.
var ErrTooManyOffers = errors.New("too many offers are without a receipt")

// Turn is one connection's part in a round.
type Turn struct {
	round *Round
	seat  chain.Key

	first     uint64 // the number of offers[0]
	offers    []offer
	unchecked []int32 // indexes of offers
	early     []int32 // of those that another move of this block could make due
	checkedAt int     // the lane's length when the first of those was checked
	checks    int     // left of extraChecks

	asked     map[chain.Name]bool // each name is requested once, so one real move excuses one false body
	window    int
	requests  int
	owed      int // bodies
	owedBytes int // the most that they can take
	bodyBytes int // that have come

	read, allowance int // bytes from the socket, so far and still to come

	clock, bonus time.Duration
	delivery     time.Duration // left of Timing.Delivery
	closed       bool          // offers have closed, and the socket was found empty after the last
	failed, gone bool
}

type offer struct {
	name   chain.Name
	reason chain.Reason // Busy until more is known
	owed   bool
}

// Read counts bytes that were taken from the connection's socket.
func (t *Turn) Read(bytes int) {
	t.read += bytes
	t.allowance -= bytes
}

// Allowance is how many more bytes are to be read in this round. The rest stay
// in the socket for the next.
func (t *Turn) Allowance() int {
	if t.failed {
		return 0
	}
	return max(t.allowance, 0)
}

// Seen says that the seat has the last block.
func (t *Turn) Seen() { t.delivery = 0 }

// Leave says that the connection has closed.
func (t *Turn) Leave() { t.gone = true }

// Stalled runs the clock for a time in which the seat would not read.
func (t *Turn) Stalled(d time.Duration) {
	excused := min(d, t.delivery)
	t.delivery -= excused
	t.clock += d - excused
}

// Waited runs the clock for a time in which the leader had nothing to send to
// the seat and nothing to read. The caller vouches that it has since found the
// socket empty, and has handed over every frame that came before that.
func (t *Turn) Waited(d time.Duration) {
	t.Stalled(d)
	t.closed = t.clock >= t.round.timing.Close
}

// Offer takes the names of an Offer frame.
func (t *Turn) Offer(names []chain.Name) error {
	if len(t.offers)+len(names) > door.MaxOffers {
		return ErrTooManyOffers
	}
	t.offers, t.unchecked = slices.Grow(t.offers, len(names)), slices.Grow(t.unchecked, len(names))
	for _, name := range names {
		t.unchecked = append(t.unchecked, int32(len(t.offers)))
		t.offers = append(t.offers, offer{name: name, reason: chain.Busy})
	}
	return nil
}

// Body takes a Body frame.
func (t *Turn) Body(b door.Body) {
	if b.Number < t.first || t.failed {
		return // it has a receipt already, or will get busy
	}
	i := b.Number - t.first
	if i >= uint64(len(t.offers)) || !t.offers[i].owed {
		t.failed = true
		return
	}
	o, lane, size := &t.offers[i], t.round.lane, chain.Size(b.Move)
	most := o.name.Kind.MaxSize()
	o.owed, t.owed, t.owedBytes, t.bodyBytes = false, t.owed-1, t.owedBytes-most-framing, t.bodyBytes+size
	t.allowance -= max(most-size, 0)

	// If another seat's copy has come first, this one is not worth checking.
	onLink := time.Duration(size) * time.Second / SeatRate
	if o.reason = lane.Due(t.seat, o.name); o.reason != chain.OK {
		if o.reason == chain.Duplicate {
			t.bonus += onLink
		}
		return
	}
	if o.reason = chain.Malformed; chain.NameOf(b.Move) == o.name {
		o.reason = lane.Try(chain.Entry{Sender: t.seat, Expiry: b.Expiry, Salt: b.Salt, Move: b.Move})
	}
	if t.failed = o.reason != chain.OK; !t.failed {
		t.window = min(t.window+windowGrowth, maxWindow)
		t.bonus += max(leastBonus, onLink)
	}
}

// Requests returns the offers to ask for now. Call it after each other event.
func (t *Turn) Requests() (numbers []uint64) {
	r := t.round
	for t.mayAsk() && t.owed < min(t.window, r.lane.Room()) {
		if len(t.unchecked) == 0 {
			if t.owed > 0 || !t.worthChecking() {
				break
			}
			t.checks -= len(t.early)
			t.unchecked, t.early = t.early, t.unchecked
		}
		// The order is random, so that seats which offer the same moves are
		// seldom asked for the same ones.
		last, pick := len(t.unchecked)-1, r.random.IntN(len(t.unchecked))
		i := t.unchecked[pick]
		t.unchecked[pick], t.unchecked = t.unchecked[last], t.unchecked[:last]
		if t.check(i) {
			numbers = append(numbers, t.first+uint64(i))
		}
	}
	return numbers
}

// check reports whether an offer is due, and if so counts its body as owed.
func (t *Turn) check(i int32) bool {
	o, lane := &t.offers[i], t.round.lane
	if o.reason = lane.Due(t.seat, o.name); o.reason == chain.OK && t.asked[o.name] {
		o.reason = chain.Busy
		t.lookAgain(i)
	}
	switch o.reason {
	case chain.OK:
		t.asked[o.name] = true
		most := o.name.Kind.MaxSize() + framing
		o.owed, o.reason = true, chain.Busy
		t.requests++
		t.owed, t.owedBytes, t.allowance = t.owed+1, t.owedBytes+most, t.allowance+most
		return true
	case chain.UnknownNode, chain.Unrivaled:
		t.lookAgain(i)
	}
	return false
}

// lookAgain puts an offer aside until the lane has grown.
func (t *Turn) lookAgain(i int32) {
	if len(t.early) == 0 {
		t.checkedAt = t.round.lane.Len()
	}
	t.early = append(t.early, i)
}

// worthChecking reports whether an offer that came too early may be due by now.
// If the checks run out, nothing is lost that the block was bound to hold: a
// node that gains a rival in a block needs no answer until the next.
func (t *Turn) worthChecking() bool {
	return len(t.early) > 0 && len(t.early) <= t.checks && t.round.lane.Len() > t.checkedAt
}

// mayAsk is false once a lane's worth of bodies has come. Had they been honest,
// they or their copies would have filled the lane.
func (t *Turn) mayAsk() bool { return !t.gone && t.Allowance() > 0 && t.bodyBytes < t.round.laneBytes }

func (t *Turn) overdue() bool {
	return t.clock >= t.round.timing.Close+t.round.timing.Patience+t.bonus
}

func (t *Turn) finished() bool {
	answered := t.closed && t.owed == 0 && len(t.unchecked) == 0 && !t.worthChecking()
	return answered || t.Lapsed()
}

// Lapsed reports whether the connection has failed, gone or used up its time, so that nothing is owed to it.
func (t *Turn) Lapsed() bool { return !t.mayAsk() || t.overdue() }

// Receipts answers the turn's offers, once the round's block is committed.
// leftOut holds the reason for each move of the lane that the block did not take.
func (t *Turn) Receipts(height uint64, leftOut map[chain.Name]chain.Reason) door.Receipts {
	reasons := make([]chain.Reason, len(t.offers))
	for i, o := range t.offers {
		reasons[i] = o.reason
		if len(leftOut) == 0 {
			continue
		}
		switch o.reason {
		case chain.OK:
			reasons[i] = leftOut[o.name]
		case chain.Malformed, chain.Oversized, chain.Expired, chain.FarExpiry, chain.BadProof, chain.Early, chain.Late:
		default:
			reasons[i] = chain.Busy // the refusal may rest on a move that was left out
		}
	}
	return door.Receipts{Height: height, First: t.first, Reasons: reasons}
}
