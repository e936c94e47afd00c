package validator

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Bounds on what is sent at once. A seat's queue in the ledger's pool holds
// them with room to spare.
const (
	flightMoves = chain.MaxEnvelopeMoves
	flightBytes = chain.MaxEnvelopeSize / 2
	pageLanes   = 2 // lanes' worth of pages that may be on their way
)

// flights tracks the owed moves on their way to the ledger. It is pure.
type flights struct {
	blockTime time.Duration

	plans   uint64 // how often the owed moves have been replaced
	errands map[errandID]*errand
	ready   []*errand
	flying  []*flight
}

type errandID struct {
	kind chain.Kind
	node chain.Node // of a claim or a page, only the epoch
	page uint32
}

func idOf(move chain.Move) errandID {
	id := errandID{kind: move.Kind()}
	switch m := move.(type) {
	case chain.Claim:
		id.node.Epoch = m.Epoch
	case chain.Split:
		id.node = m.Node
	case chain.Prove:
		id.node = m.Node
	case chain.PayPage:
		id.node.Epoch, id.page = m.Epoch, m.Number
	}
	return id
}

// errand is one move.
type errand struct {
	id     errandID
	move   chain.Move
	flight *flight // nil unless it is on its way
	taken  bool    // the ledger has it, though the mirror has yet to show that
	sent   bool    // at least once
}

// flight is one envelope on its way to a block.
type flight struct {
	errands []*errand
	left    time.Time
	plan    uint64 // under which it left
	missed  int    // how many of its moves a tick should have held
}

func (f *flight) moves() []chain.Move {
	moves := make([]chain.Move, len(f.errands))
	for i, e := range f.errands {
		moves[i] = e.move
	}
	return moves
}

// plan replaces the owed moves, keeping the progress of those that stay.
func (a *flights) plan(owed []chain.Move) {
	old := a.errands
	a.plans++
	a.errands, a.ready = make(map[errandID]*errand, len(owed)), nil
	for _, move := range owed {
		if e, ok := old[idOf(move)]; ok {
			a.list(e)
		} else {
			a.add(move)
		}
	}
}

func (a *flights) add(move chain.Move) { a.list(&errand{id: idOf(move), move: move}) }

func (a *flights) list(e *errand) {
	a.errands[e.id] = e
	if e.flight == nil && !e.taken {
		a.ready = append(a.ready, e)
	}
}

func (a *flights) owes(e *errand) bool { return a.errands[e.id] == e }

// launch puts ready moves in flight, as many as fit an envelope.
func (a *flights) launch(now time.Time) (*flight, bool) {
	if len(a.ready) == 0 {
		return nil, false
	}
	f := &flight{left: now, plan: a.plans}
	for size := 0; len(a.ready) > 0 && len(f.errands) < flightMoves && size < flightBytes; a.ready = a.ready[1:] {
		e := a.ready[0]
		e.flight, e.sent = f, true
		f.errands = append(f.errands, e)
		size += chain.Size(e.move)
	}
	a.flying = append(a.flying, f)
	return f, true
}

// land ends a flight, with its receipts or with none. A move that was refused
// and is still owed goes out again, but at most once for each block.
func (a *flights) land(f *flight, receipts []chain.Receipt) {
	a.flying = slices.DeleteFunc(a.flying, func(other *flight) bool { return other == f })
	for i, e := range f.errands {
		if i < len(receipts) && (receipts[i].Reason == chain.OK || receipts[i].Reason == chain.Duplicate) {
			e.taken = true
		}
		if e.flight != f {
			continue
		}
		e.flight = nil
		if a.owes(e) && !e.taken && f.plan < a.plans {
			a.ready = append(a.ready, e)
		}
	}
}

// tick follows plan, when the block was not full. Such a block answers every
// move that was waiting, so the flights that left in good time are overdue, and
// are returned. What they carried and is still owed is made ready again.
func (a *flights) tick(now time.Time) (overdue []*flight) {
	for _, f := range a.flying {
		if now.Sub(f.left) < a.blockTime/2 {
			continue
		}
		overdue = append(overdue, f)
		for _, e := range f.errands {
			if e.flight == f && !e.taken && a.owes(e) {
				e.flight = nil
				a.ready = append(a.ready, e)
				f.missed++
			}
		}
	}
	return overdue
}

// workload counts moves.
type workload struct {
	due, inFlight, neverSent int
	pending                  int // being worked out, or about to leave
}

// workload is given the number of due moves that have yet to be worked out.
func (a *flights) workload(unanswered int) workload {
	w := workload{due: unanswered + len(a.errands), neverSent: unanswered, pending: unanswered + len(a.ready)}
	for _, e := range a.errands {
		if e.flight != nil || e.taken {
			w.inFlight++
		}
		if !e.sent {
			w.neverSent++
		}
	}
	return w
}
