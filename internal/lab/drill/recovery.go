package drill

import (
	"math"
	"time"
)

// moment is a time, and the height of the newest block at that time.
type moment struct {
	height uint64
	time   time.Time
}

var never = moment{height: math.MaxUint64}

// recovery times an honest validator's return: from its restart until every
// move then due was committed, or on offer at the leader.
type recovery struct {
	epoch uint64
	who   string
	from  moment
	// done holds, for each duty, the earliest moment at which it is known to
	// have been discharged.
	done map[duty]moment
	open int // how many are done never
}

func newRecovery(epoch uint64, who string, from moment, duties []duty) *recovery {
	r := &recovery{epoch: epoch, who: who, from: from, done: map[duty]moment{}, open: len(duties)}
	for _, d := range duties {
		r.done[d] = never
	}
	return r
}

// discharge notes that a duty was committed, or was on offer, at a moment.
// That an offer reached the leader is learnt only later, from its receipt.
func (r *recovery) discharge(d duty, at moment) {
	known, owed := r.done[d]
	if !owed || known != never && !at.time.Before(known.time) {
		return
	}
	if known == never {
		r.open--
	}
	r.done[d] = at
}

// waive closes the duties of an epoch's game, once it is decided without them.
func (r *recovery) waive(epoch uint64, at moment) {
	for d := range r.done {
		if d.node.Epoch == epoch && d.inGame() {
			r.discharge(d, at)
		}
	}
}

// took is how long the recovery lasted. A duty that is still open counts until now.
func (r *recovery) took(now moment) (blocks uint64, elapsed time.Duration) {
	end := r.from
	for _, at := range r.done {
		if at == never {
			at = now
		}
		if at.time.After(end.time) {
			end = at
		}
	}
	return end.height - r.from.height, end.time.Sub(r.from.time)
}
