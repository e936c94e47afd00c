package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Each seat has a bucket of waiting. It spends a token for each tick in which it owes an overdue vote, and gets a part
// of one back for any other. An honest seat within its budgets never runs dry, and a broken one does within a window.

const votesSection = 13

// voteClock is what the ledger keeps to say who is late. It is zero unless the played terms have votes.
type voteClock struct {
	// closed has the newest closed epoch as each of the last VoteTicks ticks began, oldest first. No list ever changes.
	closed []uint64
	spared uint64 // So many more counted ticks are spared, since a game was contested.
}

// overdue is the newest epoch that closed at least so many ticks ago, or 0.
func (c voteClock) overdue(grace uint64) uint64 {
	if n := uint64(len(c.closed)); n >= grace {
		return c.closed[n-grace]
	}
	return 0
}

// chargeSeats ends a block for the buckets. It comes before the block's close.
func (d *Draft) chargeSeats(tick bool) {
	l, b := d.l, d.l.Played().WaitBucket()
	if !l.Played().Voting() {
		return
	}
	counted, contested := tick && d.counts, l.Contested()
	spared := contested || counted && l.spared > 0
	if contested {
		l.spared = b.ShortGrace
	} else if spared {
		l.spared--
	}
	if !tick {
		return
	}
	l.closed = slices.Concat(l.closed[left(uint64(len(l.closed))+1, b.Grace):], []uint64{l.OpenEpoch() - 1})
	usual, atOnce := l.standings(), l.standingsAfter(0)
	for _, was := range l.seats {
		reach := usual.reach(was.Voter)
		if !was.Elector(b) { // Otherwise wrong ends would win back a veto while each claim was new.
			reach = atOnce.reach(was.Voter)
		}
		seat, late := was, reach < l.overdue(b.GraceAt(was.Spent))
		if !seat.Joining {
			seat.Spent = b.AfterTick(seat.Spent, late, counted, spared)
		} else if late = reach < max(l.overdue(b.Grace), min(l.OpenEpoch()-1, 1)); !late {
			seat.Spent, seat.Joining, seat.excused = 0, false, l.OpenEpoch()-1
		}
		if !late {
			seat.Silent = 0
		} else if counted {
			seat.Silent++
		}
		switch elector := seat.Elector(b); {
		case !elector && counted && l.wary == 0: // In a wait, it may be empty only because the disks are old.
			seat.Absent++
		case elector && !late:
			seat.Absent = 0
		}
		if seat != was {
			d.putSeat(seat)
		}
	}
}

// runDry reports whether a seat's bucket is empty.
func (l *Ledger) runDry(s Seat) bool {
	return l.Played().Voting() && !s.Elector(l.Played().WaitBucket())
}

// emptyAbsentees follows a game's win, which comes a window or more after the first claim. A seat that has had no true vote
// on the epoch in all that time could not have defended it either, so it is beyond its budgets. The dispute may have refilled its
// bucket, and users would then wait a second window for it. While a restore is suspected, the seat may have voted in a lost block.
func (d *Draft) emptyAbsentees(won uint64) {
	l := d.l
	if !l.Played().Voting() || l.wary > 0 {
		return
	}
	empty := l.Played().WaitBucket().Capacity
	for _, seat := range l.seats {
		if max(seat.Voted, seat.excused) < won && seat.Spent < empty {
			seat.Spent = empty
			d.putSeat(seat)
		}
	}
}

// newVoter is a new seat's. Its bucket is empty, so that nobody waits while its validator catches up.
// Money that is unbonding can be staked again at once, so a filling for that would let one bond delay users for ever.
func (l *Ledger) newVoter(unbonding uint64) Voter {
	return Voter{Spent: l.Played().WaitBucket().Capacity, Joining: l.Played().Voting() && unbonding == 0}
}

// fillBuckets follows a restore, since the backup may be from a time when the honest seat was away.
// A dead seat drains again during the wait. Whatever may come to cut that wait short must therefore leave the buckets as they were.
func (d *Draft) fillBuckets() {
	for _, seat := range d.l.seats {
		if seat.Spent > 0 {
			seat.Spent, seat.Joining = 0, false
			d.putSeat(seat)
		}
	}
}

// resizeBuckets comes as an epoch closes, and its terms become the played ones. If their buckets differ, no earlier epoch is pending, and all seats start afresh.
func (d *Draft) resizeBuckets() {
	l := d.l
	if l.constants.WaitBucket() == l.Played().WaitBucket() {
		return
	}
	l.voteClock = voteClock{}
	for _, seat := range l.seats {
		rememberEntry(d, l.seats, seat.Account)
		seat.Voter, seat.Silent = Voter{}, 0
		l.seats[seat.Account] = seat
	}
}

func (l *Ledger) writeVotes(w *wire.Writer) {
	if len(l.epochs) == 0 || !l.Played().Voting() {
		return
	}
	wire.WriteList(w, l.closed, func(epoch uint64, w *wire.Writer) { w.U64(epoch) })
	w.U64(l.spared)
	for _, seat := range l.Seats() {
		w.U64(seat.Voted)
		w.U64(seat.Spent)
		w.Bool(seat.Joining)
		w.Bytes([]byte(seat.ends))
		w.U64(seat.excused)
	}
}

func (l *Ledger) readVotes(r *wire.Reader) {
	l.voteClock = voteClock{wire.ReadList(r, 8, (*wire.Reader).U64), r.U64()}
	for _, seat := range l.Seats() {
		if seat.Voter = (Voter{r.U64(), r.U64(), r.Bool(), ends(r.Bytes()), r.U64()}); len(seat.ends)%endSize != 0 {
			r.Fail()
		}
		l.seats[seat.Account] = seat
	}
}
