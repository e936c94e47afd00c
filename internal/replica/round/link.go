package round

import (
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// Gauge tells whether a link is jammed, from the count of bytes that its interface has received.
// The loop cannot tell by itself: a flood of packets never reaches a socket that it reads.
type Gauge struct {
	since    time.Time // The current sample began then. It is zero before the first.
	received uint64    // This was the interface's count at that time.
	answers  uint64    // This many bytes of answers have been read since.
}

// A link is jammed if bytes that are not answers take jamShare of it for jamSweeps.
// A shorter flood loses packets too, but TCP sends those again within the round.
const (
	jamSweeps = 10
	jamShare  = 0.8
)

// Jammed follows each sweep, which read so many bytes of answers. It asks for the interface's count only when a sample ends.
func (r *Rounds) Jammed(g *Gauge, now time.Time, answerBytes int, count func() uint64) bool {
	g.answers += uint64(answerBytes)
	span := now.Sub(g.since)
	if span < jamSweeps*r.timing.Sweep {
		return false
	}
	r.gained, r.gainedBefore = 0, r.gained
	last := *g
	*g = Gauge{since: now, received: count()}
	unasked := float64(g.received) - float64(last.received) - float64(last.answers)
	return !last.since.IsZero() && unasked > jamShare*r.linkRate*span.Seconds()
}

// Share is what each downloading seat may have of the link.
type Share struct {
	Bytes int // It may be sent this much in this sweep.
	Pace  int // The kernel is to put no more than this many bytes a second on the link for it, with their headers.
}

// Share divides the link equally among the seats that have parts to come, in a sweep that began gap
// after the one before. Questions and relays have gone first, and sent so many bytes. There is no
// share while a block is on its way to the other replicas, since downloads would hold up its commit.
//
// The kernel is told the pace because seats could otherwise stop reading until their
// buffers were full, and then draw them all onto the link at once, or during a commit.
// The pace never falls to nothing, since the kernel would not take back the pause after a packet.
func (r *Rounds) Share(gap time.Duration, sent, downloading int) Share {
	return ShareOf(r.linkRate, r.timing, gap, sent, downloading, r.phase == building)
}

// ShareOf is Share for a loop that holds no Rounds.
func ShareOf(linkRate float64, t seatwire.Timing, gap time.Duration, sent, downloading int, committing bool) Share {
	rate := linkRate * seatwire.DownloadPercent / 100
	each := rate / float64(downloading)
	if committing {
		return Share{Pace: int(each / 8)}
	}
	return Share{Bytes: max(int(rate*min(gap, 2*t.Sweep).Seconds())-sent, 0) / downloading, Pace: int(each * 9 / 8)}
}

// Allowance is how many bytes of parts a seat may be sent now. It is negative while the seat is in debt.
// It belongs to the seat and not to a connection, so dialling again gains nothing.
type Allowance int

// leastPrice is charged for a part that is smaller, or missing, since it may have cost a read of the disk.
const leastPrice = 32 << 10

// Grant adds a sweep's share. What is not used is lost, so no seat can save up a burst.
func (a *Allowance) Grant(s Share) { *a = min(*a+Allowance(s.Bytes), Allowance(s.Bytes)) }

// Spend charges for bytes that were put on the link.
func (a *Allowance) Spend(bytes int) { *a -= Allowance(bytes) }

// Finish makes up the price of a part of this length, whose bytes have been charged for.
func (a *Allowance) Finish(length int) { a.Spend(max(leastPrice-length, 0)) }
