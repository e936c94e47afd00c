package seatport

import (
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// share is what each downloading seat may have of the link.
type share struct {
	bytes int // It may be sent this much in this sweep.
	pace  int // The kernel is to put no more than this many bytes a second on the link for it, with their headers.
}

// shareOf divides some bytes a second equally among the seats that have parts to come, in a sweep that began gap
// after the one before. Questions have gone first, and sent so many bytes. There is no
// share while a block is on its way to the other replicas, since downloads would hold up its commit.
//
// The kernel is told the pace because seats could otherwise stop reading until their
// buffers were full, and then draw them all onto the link at once, or during a commit.
// The pace never falls to nothing, since the kernel would not take back the pause after a packet.
// It has an eighth of the downloads' own rate to spare. What is lent adds nothing to that, or the link would overfill.
func shareOf(own, lent float64, t seatwire.Timing, gap time.Duration, sent, downloading int, committing bool) share {
	rate, spare := own+lent, own/8
	if committing {
		return share{pace: int(spare) / downloading}
	}
	return share{bytes: max(int(rate*min(gap, 2*t.Sweep).Seconds())-sent, 0) / downloading, pace: int(rate+spare) / downloading}
}

// loan is what downloads borrow of the strangers' fifth of the link, while those leave it unused. See journal/packing.md.
type loan struct {
	rate float64 // It is in bytes a second.
	seen uint64  // Strangers had taken so many bytes by the last sweep.
}

// A loan is called in within a sweep, but takes loanGrowth to grow back. So strangers who come in bursts seldom meet much of it.
const loanGrowth = time.Minute

func (l *loan) follow(linkRate float64, strangers uint64, gap time.Duration) {
	most, taken := linkRate*seatwire.MostLent, float64(strangers-l.seen)/max(gap, time.Millisecond).Seconds()
	l.rate, l.seen = max(min(most-taken, l.rate+most*gap.Seconds()/loanGrowth.Seconds()), 0), strangers
}

// allowance is how many bytes of parts a seat may be sent now. It is negative while the seat is in debt.
// It belongs to the seat and not to a connection, so dialling again gains nothing.
type allowance int

// missingPrice is charged for a part that is missing, since it may cost a read of the disk.
const missingPrice = 32 << 10

// grant adds a sweep's share. What is not used is lost, so no seat can save up a burst.
func (a *allowance) grant(s share) { *a = min(*a+allowance(s.bytes), allowance(s.bytes)) }

// spend charges for bytes that were put on the link.
func (a *allowance) spend(bytes int) { *a -= allowance(bytes) }

// finish makes up the price of a part of this length, whose bytes have been charged for.
func (a *allowance) finish(length int) {
	if length == 0 {
		a.spend(missingPrice)
	} else {
		a.spend(max(seatwire.LeastPrice-length, 0))
	}
}
