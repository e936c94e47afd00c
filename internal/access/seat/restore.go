package seat

import (
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// position is how far a ledger has come. None of its parts ever falls, unless an operator restores the ledger from a backup.
type position struct{ height, epoch, term uint64 }

// below reports whether p lacks any part of q. A restored ledger may have passed the old height, and yet be in an older epoch or term.
func (p position) below(q position) bool {
	return p.height < q.height || p.epoch < q.epoch || p.term < q.term
}

// floor is a position that was heard so long ago that every replica which serves must have reached it.
type floor struct {
	position
	retractions int // It was heard after so many.
}

// restores decides whether the ledger has been set back. It does no I/O and reads no clock.
//
// A low head alone shows nothing, since whoever is on a path can store heads up and play them out later. But he cannot make a
// connection bring a head from before it was dialled. So a link is a witness only against what was settled before its call.
// Nor is a replica that hangs a witness, since the link must show new blocks. That costs a game no more than those few ticks.
type restores struct {
	highest   position // This is the highest of each part that any head has told of.
	pending   position // This will be settled at settlesAt, if that is not zero.
	settlesAt time.Time
	settled   floor
	blockTime time.Duration

	advances    int                 // It counts the times that the ledger as it was known has made a block.
	testimonies map[uint8]testimony // They are by place, since a link to a leader that seems to lag is soon replaced.
}

// testimony is what the witnesses at one place have shown.
type testimony struct {
	height uint64 // This is the highest.
	// blocks counts the times that the height has risen. Of those, unopposed came
	// after the last block of the ledger as it was known, which was the advances'th.
	blocks, unopposed, advances int
}

// witness is what one link has shown.
type witness struct {
	floor     floor  // This was settled before the link's call.
	height    uint64 // This is that of its last head that served.
	below     bool   // That head was below the floor.
	lagged    int    // It has shown so many new blocks that were below only what was settled after its call.
	dismissed bool   // It was hung up at a retraction, and is not believed any more.
}

// witnessBlocks is more than a leader that has been deposed can still apply.
const witnessBlocks = 3

// finding is what a head leads to.
type finding int

const (
	goesOn   finding = iota
	askAgain         // The link is too old to be a witness, so it should be replaced.
	restored
)

// afresh forgets every position.
func (r *restores) afresh() restores {
	return restores{settled: floor{retractions: r.settled.retractions + 1}}
}

// age settles what was heard long enough ago. A replica serves for at most about three block times, or two
// seconds, after it last made sure that it had every committed block.
func (r *restores) age(now time.Time) {
	if !r.settlesAt.IsZero() && !now.Before(r.settlesAt) {
		r.settled.position, r.settlesAt = r.pending, time.Time{}
	}
	if r.settlesAt.IsZero() && r.highest != r.settled.position {
		r.pending, r.settlesAt = r.highest, now.Add(max(4*r.blockTime, 3*time.Second))
	}
}

// heard takes a link's head.
func (r *restores) heard(w *witness, holder place.Certificate, h seatwire.Head, now time.Time) finding {
	// Without a leader, a term may be one that only its candidate knows of.
	if !h.Serving || h.Leader == 0 {
		return goesOn
	}
	at, rose := position{h.Height, h.Standing.Open.Epoch, h.Term}, w.height != 0 && h.Height > w.height
	w.height, w.below = h.Height, w.floor.retractions == r.settled.retractions && at.below(w.floor.position)
	switch {
	case w.below:
		return r.testify(holder, h.Height)
	case at.below(r.settled.position):
		if rose {
			w.lagged++
		}
		if w.lagged >= witnessBlocks {
			return askAgain
		}
		return goesOn
	}
	if at.height > r.highest.height {
		r.advances++
	}
	r.highest = position{max(r.highest.height, at.height), max(r.highest.epoch, at.epoch), max(r.highest.term, at.term)}
	r.blockTime, w.lagged = h.BlockTime, 0
	delete(r.testimonies, holder.Place)
	r.age(now)
	return goesOn
}

// testify takes a head that is below its link's floor. One replica is enough, since a seat is promised only one sound
// path. But while another link shows the old ledger going on, it takes a majority to say that those heads were stored up.
func (r *restores) testify(holder place.Certificate, height uint64) finding {
	if r.testimonies == nil {
		r.testimonies = map[uint8]testimony{}
	}
	t, begun := r.testimonies[holder.Place]
	if t.advances != r.advances {
		t.advances, t.unopposed = r.advances, 0
	}
	if begun && height > t.height {
		t.blocks++
		t.unopposed++
	}
	t.height = max(t.height, height)
	r.testimonies[holder.Place] = t

	places := 0
	for _, other := range r.testimonies {
		if other.blocks >= witnessBlocks {
			places++
		}
	}
	if t.unopposed >= witnessBlocks || 2*places > int(holder.Replicas) {
		return restored
	}
	return goesOn
}
