package validator

import (
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// pageLanes is how many lanes' worth of pages are offered at once. It leaves
// room among a seat's offers for the moves of the next dispute.
const pageLanes = 2

// Seat takes a validator's moves to the ledger. It is a *seat.Client, or the
// ledger's bare rules in a test or a benchmark.
type Seat interface {
	// Owe replaces the moves that are on offer with those that are due after the
	// block at a height. It does not wait.
	Owe(after uint64, moves []chain.Move)
	// Err says why no move could reach the ledger now, if that is so. It is
	// chain.Unbonded if the key has no seat.
	Err() error
}

// plan draws up the agenda. A watcher's stays empty.
func (s *session) plan() {
	if s.Seat == nil {
		return
	}
	if s.truth != nil {
		s.agenda.Plan(s.mirror.game, &s.truth.claim)
	} else {
		s.agenda.Clear()
	}
	s.offer()
}

// work gives every idle core a node to answer, the most urgent first. It starts
// twice as many as there are cores, so that none idles while the loop is busy.
func (s *session) work() {
	for s.agenda.Working() < 2*s.Cores {
		node, ok := s.agenda.Start()
		if !ok {
			return
		}
		t := s.truth
		s.spawn(func() error {
			move, err := t.answer(node)
			if err == nil {
				s.runOnLoop(func() {
					if s.agenda.Finish(node, move) {
						s.unoffered++
					}
				})
			}
			return err
		})
	}
}

// offer hands the seat every move that is owed and worked out.
func (s *session) offer() {
	var owed []chain.Move
	pages := s.mirror.payable(s.outboxes)
	for _, p := range pages[:min(len(pages), pageLanes*int(s.Genesis.Constants.LaneMoves))] {
		owed = append(owed, *p)
	}
	owed = append(owed, s.agenda.Ready()...)
	s.Seat.Owe(s.mirror.height, owed)
	s.unoffered, s.lastOffer = 0, time.Now()
	s.sent.Add(uint64(s.offered.replace(owed, s.lastOffer)))
}

// noteMissed is called after plan, if the block was a tick. A tick holds every move
// that reached the leader in time, so a move that has long been on offer and is still
// owed did not reach it. The move stays on offer, but an operator should know.
func (s *session) noteMissed() {
	if missed := s.offered.before(time.Now().Add(-time.Duration(s.Genesis.Constants.BlockTime) * 3 / 4)); missed > 0 {
		s.Log.Warn("a tick passed without moves that were on offer", "height", s.mirror.height, "moves", missed)
		s.missed.Add(uint64(missed))
	}
}

// offered says since when each owed move has been on offer.
type offered map[chain.Name]time.Time

// replace keeps the times of the moves that are still owed, and counts the new ones.
func (o *offered) replace(owed []chain.Move, now time.Time) (fresh int) {
	old := *o
	*o = make(offered, len(owed))
	for _, move := range owed {
		name := chain.NameOf(move)
		since, known := old[name]
		if !known {
			since = now
			fresh++
		}
		(*o)[name] = since
	}
	return fresh
}

func (o offered) before(t time.Time) (count int) {
	for _, since := range o {
		if since.Before(t) {
			count++
		}
	}
	return count
}

// workload counts the moves that are due.
type workload struct {
	onOffer int
	pending int // being worked out, or about to be offered
}

// height is the highest block known, which the mirror may have yet to reach.
func (s *session) height() uint64 { return max(s.mirror.height, s.Ledger.Height()) }
