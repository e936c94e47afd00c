package hearing

import (
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/links"
)

// clock measures the time in which an honest seat could have been heard. It stands for four things:
//
//   - Starvation. A long gap between two sweeps counts for little.
//   - A jam, in which bytes that nobody asked for fill the link, or a silence of the probes, in which it may be cut.
//   - Held time: the longest that answers and floods have held any one replica's link since the call. Liars could
//     otherwise send all their copies to the only replica that hears the honest seat. Holding links in turn gains them nothing.
//   - Debt. Each new move stops every clock for as long as a sound path would need to bring it. So the time that a
//     turn takes shows on no clock, apart from its start, and yet liars can buy time only with real moves.
type clock struct {
	timing   Timing
	linkRate float64

	reading time.Duration // It starts from 0 in each round.
	jam     time.Duration // It is yet to stand for this long, for a jam.
	debt    time.Duration // It is yet to stand for this long, for moves. That carries over between rounds.
	queued  time.Duration // A link between replicas needs this much longer to pass on the moves so far.
	held    time.Duration // This replica's own link has been held for this long since the call.
	stood   time.Duration // It has stood for this much held time since the call.
}

func (c *clock) newCall() { c.held, c.stood = 0, 0 }

// pooled follows a new move that adds debt.
func (c *clock) pooled(debt time.Duration, size int) {
	c.debt, c.queued = c.debt+debt, c.queued+floodTime(size)
}

// floodTime is how long some bytes take of a link between replicas.
func floodTime(size int) time.Duration { return time.Duration(size) * time.Second / links.MaxRate }

// advance follows a sweep. Some other replica's link has been held for heldElsewhere, and no debt beyond mostDebt is of use to any seat.
func (c *clock) advance(s Sweep, pace float64, heldElsewhere, mostDebt time.Duration) {
	counted := min(s.Gap, 2*c.timing.Sweep)
	c.held += min(time.Duration(float64(s.Received)/c.linkRate*float64(time.Second)), counted)
	if s.Jammed {
		// That makes up for the gauge's last sample, and lets TCP recover during the next.
		c.jam = 2 * (sampleSweeps + 1) * c.timing.Sweep
	}
	gain := time.Duration(float64(counted) * pace)
	stand := func(owed time.Duration) time.Duration {
		paid := min(max(owed, 0), gain)
		gain -= paid
		return paid
	}
	c.jam -= stand(c.jam)
	c.stood += stand(max(c.held, heldElsewhere) - c.stood)
	// A peer may have an honest move queued behind its copies of the moves so far. Those add no debt when they come.
	c.debt, c.queued = min(c.debt, mostDebt+c.queued), max(c.queued-counted, 0)
	c.debt -= stand(c.debt)
	c.reading += gain
}

// Gauge tells whether a link is jammed, from the count of bytes that its interface has received.
// The loop cannot tell by itself: a flood of packets never reaches a socket that it reads.
type Gauge struct {
	span     time.Duration // The current sample has lasted this long.
	counted  bool          // The interface's count has been read before.
	received uint64        // This was that count when the sample began.
	wanted   uint64        // So many bytes of answers and floods have come since.
}

// A link is jammed if other bytes take jamShare of it for sampleSweeps. A shorter
// flood loses packets too, but TCP sends those again within the round.
const (
	sampleSweeps = 10
	jamShare     = 0.8
)

// Jammed is called with each sweep, before Swept. It asks for the interface's count only when a sample ends.
func (h *Hearer) Jammed(g *Gauge, s Sweep, count func() uint64) bool {
	g.span, g.wanted = g.span+s.Gap, g.wanted+uint64(s.Received)
	if g.counted && g.span < sampleSweeps*h.Timing.Sweep {
		return false
	}
	last := *g
	*g = Gauge{counted: true, received: count()}
	unasked := float64(g.received) - float64(last.received) - float64(last.wanted)
	return last.counted && unasked > jamShare*h.LinkRate*last.span.Seconds()
}
