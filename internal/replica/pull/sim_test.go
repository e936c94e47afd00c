package pull

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/replica/pull/pulltest"
)

// manner is how a simulated seat behaves.
type manner int

const (
	honest     manner = iota
	withhold          // offers the honest moves, and sends none
	garbage           // sends false bodies for them
	copies            // sends them at once
	allButOne         // likewise, so that the honest seat's window cannot grow, but keeps one back
	dribble           // sends good moves of its own, just fast enough to earn the time that they take
	neverDue          // offers moves that need a second look
	reconnects        // withholds, and then comes back as late as it can
	manners
)

// caller is a seat's connection: its frames, and when each reaches the leader's socket.
type caller struct {
	manner
	turn      *Turn
	roundTrip time.Duration
	perBody   time.Duration
	names     []chain.Name
	frames    []door.Frame
	arrivals  []time.Duration
	looked    time.Duration // when the leader last found the socket empty
}

func (c *caller) send(f door.Frame, at time.Duration) {
	if n := len(c.arrivals); n > 0 {
		at = max(at, c.arrivals[n-1]+c.perBody)
	}
	c.frames, c.arrivals = append(c.frames, f), append(c.arrivals, at)
}

// serve does what the shell does when it gets round to a connection.
func (c *caller) serve(now time.Duration) {
	for ; len(c.frames) > 0 && c.arrivals[0] <= now; c.frames, c.arrivals = c.frames[1:], c.arrivals[1:] {
		switch f := c.frames[0].(type) {
		case door.Offer:
			c.turn.Read(len(f.Names) * chain.MaxNameSize)
			_ = c.turn.Offer(f.Names)
		case door.Body:
			c.turn.Read(chain.Size(f.Move))
			c.turn.Body(f)
		}
	}
	c.turn.Waited(min(now-c.looked, 40*time.Millisecond))
	c.looked = now
	for _, n := range c.turn.Requests() {
		switch number := c.names[n].Node.Start; {
		case c.manner == garbage:
			c.send(door.Body{Number: n, Move: pulltest.Bad(number)}, now+c.roundTrip)
		case c.manner != withhold && c.manner != reconnects && (c.manner != allButOne || number != 0):
			c.send(door.Body{Number: n, Move: pulltest.Good(number)}, now+c.roundTrip)
		}
	}
}

func newCaller(r *Round, seat int, m manner, due int, now time.Duration, random *rand.Rand) *caller {
	c := &caller{manner: m, turn: admit(r, seat), names: pulltest.Names(0, due), looked: now}
	c.roundTrip = time.Duration(random.IntN(80)) * time.Millisecond
	offersAt := now + time.Duration(random.Int64N(int64(reference.Close)))
	switch m {
	case honest:
		c.roundTrip, c.perBody = 80*time.Millisecond, 900*time.Microsecond // a little over SeatRate
	case dribble:
		c.names, c.perBody = pulltest.Names(uint64(seat+1)*door.MaxOffers, random.IntN(1500)), time.Millisecond
	case neverDue:
		c.names = pulltest.Names(2*pulltest.Dependent, door.MaxOffers)
	case reconnects:
		offersAt = now
	default:
	}
	c.send(door.Offer{Names: c.names}, offersAt)
	return c
}

// Each seed draws the liars' manners, the moves that are due, and how starved the leader is.
func TestNoHostileSeatsOrStarvationMakeABadTick(t *testing.T) {
	const slots, step = 1536, 10 * time.Millisecond
	ticks := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		r, lane := newRound(slots, reference, seed)
		due, starved := 1+random.IntN([]int{20, 300, 2000}[random.IntN(3)]), random.IntN(2) == 0
		mix := []manner{1 + manner(random.IntN(int(manners)-1)), 1 + manner(random.IntN(int(manners)-1))}
		callers := []*caller{newCaller(r, 0, honest, due, 0, random)}
		for seat := range 1 + random.IntN(30) {
			callers = append(callers, newCaller(r, seat+1, mix[seat%2], due, 0, random))
		}
		now := step
		for ; !r.Ready() && now < time.Hour; now += step {
			r.Slept(step)
			for seat, c := range callers {
				if !starved || random.IntN(40) == 0 {
					c.serve(now)
				}
				if c.manner == reconnects && now == reference.Close+reference.Patience-2*step {
					c.turn.Leave()
					callers = append(callers, newCaller(r, seat, withhold, due, now, random))
				}
			}
		}

		for number := range uint64(due) {
			if lane.Room() > 0 && !lane.Holds(number) {
				t.Fatalf("seed %d: a tick leaves out move %d of %d", seed, number, due)
			}
		}
		ticks += min(lane.Room(), 1)
		if most := reference.Close + reference.Patience + time.Duration(lane.Len())*leastBonus + 2*step; !starved && now > most {
			t.Errorf("seed %d: a block of %d moves took %v", seed, lane.Len(), now)
		}
		checkTurns(t, seed, callers, lane)
	}
	if ticks < 100 {
		t.Errorf("only %d blocks were ticks", ticks)
	}
}

// checkTurns holds each turn's receipts to the lane, and its cost to its bound.
func checkTurns(t *testing.T, seed uint64, callers []*caller, lane *pulltest.Lane) {
	taken := 0
	for _, c := range callers {
		for i, reason := range c.turn.Receipts(1, nil).Reasons {
			sender, held := lane.Sender[c.names[i]]
			if reason == chain.OK && sender != c.turn.seat || reason == chain.Duplicate && !held {
				t.Fatalf("seed %d: a false receipt of %v", seed, reason)
			} else if reason == chain.OK {
				taken++
			}
		}
		most := lane.Len() + maxWindow
		if slices.Contains([]manner{withhold, garbage, reconnects}, c.manner) {
			most = firstWindow + lane.Len() // it is asked for another only when someone else's copy came first
			if c.manner != garbage {
				most = firstWindow
			}
		}
		if c.turn.requests > most {
			t.Errorf("seed %d: a seat of manner %d was asked for %d moves", seed, c.manner, c.turn.requests)
		}
	}
	if taken != lane.Len() {
		t.Errorf("seed %d: %d receipts say ok, for %d moves", seed, taken, lane.Len())
	}
}
