// Package pull decides which moves the leader asks the seats for, and when it
// has waited long enough to build a block. It does no I/O and reads no clock.
//
// One rule matters: overload may delay a block, but must never make a tick. So
// the block waits for each connection separately, by a clock of its own that runs
// only while the leader waits for that connection. A leader that is busy with
// other seats, or is starved, takes nothing from the honest one.
//
// The other side of that rule is that each connection's cost is bounded, or the
// block would never come. In its [Turn] it may make 4,096 offers. It is asked for
// a few of them at a time, and for more only as its moves enter the lane. Its
// first bad body ends its turn. Its clock gives it until offers close, and then
// some patience for the bodies that it owes.
//
// No request waits for another seat's answer. Otherwise a seat could keep a move
// out by offering it and never sending it.
package pull

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
)

// Lane is the next block's game lane. See ledger.Lane, which replicas wrap in their lock.
type Lane interface {
	Due(sender chain.Key, name chain.Name) chain.Reason
	Try(chain.Entry) chain.Reason
	Len() int
	Room() int
}

// Timing is how long a round waits, on each connection's own clock.
type Timing struct {
	// Delivery is the most that the last block may still need to arrive. Until a
	// seat has seen that block, so much waiting is not counted against it.
	Delivery time.Duration
	// Close is when the block stops waiting for offers. Later ones are still
	// taken, if the block has not been built.
	Close time.Duration
	// Patience is how much longer it waits for bodies.
	Patience time.Duration
}

// leastPatience lets a loaded machine answer a request, however quick the blocks are.
const leastPatience = 250 * time.Millisecond

// NewTiming divides a block time between offers and patience, so that seats who
// offer and never send do not slow the chain. An eighth is left for the leader's
// own work, during which the clocks stand still. The first block of a term leaves
// more time for offers, since seats may have to find the new leader.
func NewTiming(blockTime time.Duration, first bool) Timing {
	t := Timing{Close: blockTime * 3 / 8, Patience: max(blockTime/2, leastPatience)}
	if first {
		t.Close = max(blockTime*3/4, leastPatience)
	}
	return t
}

// Round is the gathering of one block's game moves. Neither it nor its turns
// are safe for concurrent use.
type Round struct {
	lane      Lane
	laneBytes int
	timing    Timing
	random    *rand.Rand

	clock  time.Duration // for the seats that are not connected
	turns  []*Turn
	bySeat map[chain.Key]int // how many turns each has had
}

// NewRound starts a round. The seats must not be able to predict random.
func NewRound(lane Lane, c chain.Constants, timing Timing, random *rand.Rand) *Round {
	return &Round{lane: lane, laneBytes: int(c.LaneBytes), timing: timing, random: random, bySeat: map[chain.Key]int{}}
}

// Carry is what a connection takes from one turn to its next. It refers to no
// round, or connections that sit one out could keep many old ones in memory.
type Carry struct {
	next      uint64 // the number of its next offer
	owedBytes int    // of bodies that were requested too late, and may be on their way
}

// Carry is for Admit, once the turn's round is over.
func (t *Turn) Carry() Carry { return Carry{t.first + uint64(len(t.offers)), t.owedBytes} }

// Admit gives a connection its turn. A seat that has had all its turns gains
// nothing by connecting again.
func (r *Round) Admit(seat chain.Key, last Carry) (t *Turn, ok bool) {
	if r.bySeat[seat] == door.MaxTurns {
		return nil, false
	}
	r.bySeat[seat]++
	t = &Turn{
		round: r, seat: seat, delivery: r.timing.Delivery, window: firstWindow,
		first: last.next, allowance: offerAllowance + last.owedBytes, checks: extraChecks, asked: map[chain.Name]bool{},
	}
	t.Stalled(r.clock) // coming late buys no time
	r.turns = append(r.turns, t)
	return t, true
}

// Slept says that the leader slept for d, and woke when it meant to. That is the
// time in which an absent seat could have connected.
func (r *Round) Slept(d time.Duration) { r.clock += d }

// UntilClose is how much longer the round is open to seats that are not connected.
func (r *Round) UntilClose() time.Duration { return r.timing.Close - r.clock }

// Ready reports whether the block may be built: its lane is full, so that it
// will not be a tick, or every seat has answered, failed or run out of patience.
func (r *Round) Ready() bool {
	if r.lane.Room() == 0 {
		return true
	}
	for _, t := range r.turns {
		if !t.finished() {
			return false
		}
	}
	return r.UntilClose() <= 0
}

// Totals describe a round, for metrics.
type Totals struct {
	Bytes, Offers, Requests int
	// Turns that a bad body or too many bytes ended, and that ran out of patience.
	Failed, Overdue int
}

// Totals adds up the turns.
func (r *Round) Totals() (sum Totals) {
	for _, t := range r.turns {
		sum.Bytes += t.read
		sum.Offers += len(t.offers)
		sum.Requests += t.requests
		switch {
		case t.failed || t.allowance <= 0:
			sum.Failed++
		case t.owed > 0 && t.overdue():
			sum.Overdue++
		}
	}
	return sum
}
