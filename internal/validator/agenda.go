package validator

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/game"
	"github.com/kestrel-bridge/kestrel/internal/strategy"
)

// Bounds on what is sent at once. A seat's queue in the ledger's pool holds
// them with room to spare.
const (
	flightMoves = chain.MaxEnvelopeMoves
	flightBytes = chain.MaxEnvelopeSize / 2
	pageLanes   = 2 // lanes' worth of pages that may be on their way
	afterLanes  = 3 // no node is answered along with its parent once this many lanes' worth are listed
)

// agenda lists the moves that the validator owes, and how far each has come:
// waiting for a core, being worked out, ready, or in flight. It is pure, and it
// is drawn up afresh from the game after every block, so that whatever was lost
// on the way, by whomever, is simply still on it.
type agenda struct {
	constants chain.Constants

	plans   uint64 // how often it has been drawn up
	reach   int    // how many heights in advance threats are met
	errands map[errandID]*errand
	waiting []*errand // for a core, the most urgent first
	working int
	ready   []*errand
	flights []*flight
}

type errandID struct {
	kind chain.Kind // KindBisect stands for proofs too
	node chain.Node // of a claim or a page, only the epoch
	page uint32
}

// errand is one move.
type errand struct {
	id   errandID
	due  game.Due
	when timing

	started bool
	move    chain.Move // nil until it is worked out
	flight  *flight    // nil unless it is on its way
	taken   bool       // the ledger has it, though the mirror has yet to show that
	sent    bool       // at least once
	sentDue bool       // it was due when it last left
}

// flight is one envelope on its way to a block.
type flight struct {
	errands []*errand
	left    time.Time
	plan    uint64 // under which it left
	missed  int    // due moves of its that a tick should have held
}

func (f *flight) moves() []chain.Move {
	moves := make([]chain.Move, len(f.errands))
	for i, e := range f.errands {
		moves[i] = e.move
	}
	return moves
}

// kept reports whether the flight's pages left in advance and have now fallen
// due, in which case the pool has kept them for the next block.
func (f *flight) kept() bool {
	e := f.errands[0]
	return e.flight == f && e.id.kind == chain.KindPayPage && e.when == dueNow && !e.sentDue
}

// plan draws up the agenda after a block, keeping the progress of errands that
// are still on it. Traffic is the game moves in that block. Without a game, or
// before the truth is known, t is nil.
func (a *agenda) plan(g *game.Game, t *truth, pages []*chain.PayPage, traffic int) {
	old := a.errands
	for _, f := range a.flights {
		for _, e := range f.errands {
			if e.flight == f && old[e.id] == nil {
				old[e.id] = e // struck off while on its way, and perhaps wanted again
			}
		}
	}
	a.plans++
	a.errands, a.waiting, a.ready = make(map[errandID]*errand, len(old)), nil, nil
	if t != nil && strategy.Unclaimed(g, t.claim.Span) {
		a.list(old, &errand{id: errandID{kind: chain.KindClaim, node: chain.Node{Epoch: t.claim.Epoch}}, move: t.claim})
	}
	for _, p := range pages[:min(len(pages), a.lanes(pageLanes))] {
		a.listPage(old, p, dueNow)
	}
	if t == nil {
		return
	}
	span := t.claim.Span
	due, threatened := strategy.Due(g, span), strategy.Threatened(g, span)
	a.reach = reach(a.constants, pressure{due, threatened, g.Rivaled(g.Root(span)), g.Ticks(), traffic, a.reach})
	a.listNodes(old, g, due, dueNow)
	a.listThreatened(old, threatened, dueIfRivaled)
	a.listPayouts(old, g, t, traffic)
}

func (a *agenda) listPage(old map[errandID]*errand, p *chain.PayPage, when timing) {
	a.list(old, &errand{id: errandID{chain.KindPayPage, chain.Node{Epoch: p.Epoch}, p.Number}, move: *p}).when = when
}

func (a *agenda) lanes(n int) int { return n * int(a.constants.LaneMoves) }

// listNodes lists a wave of nodes, then what follows from their known answers.
func (a *agenda) listNodes(old map[errandID]*errand, g *game.Game, wave []game.Due, when timing) {
	for ; len(wave) > 0; when = dueAfter {
		var next, threatened []game.Due
		for _, due := range wave {
			if when == dueAfter && len(a.errands) >= a.lanes(afterLanes) {
				return
			}
			if e := a.listNode(old, due, when); e.move != nil {
				next = append(next, strategy.After(g, due, e.move)...)
				threatened = append(threatened, strategy.ThreatenedAfter(g, due, e.move)...)
			}
		}
		a.listThreatened(old, threatened, dueIfRivaled)
		wave = strategy.Sort(next)
	}
}

func (a *agenda) listThreatened(old map[errandID]*errand, nodes []game.Due, when timing) {
	if int(when-dueAfter) > a.reach {
		return
	}
	for _, due := range nodes {
		e := a.listNode(old, due, when)
		a.listThreatened(old, strategy.Below(due, e.move), when+1)
	}
}

func (a *agenda) listNode(old map[errandID]*errand, due game.Due, when timing) *errand {
	e := a.list(old, &errand{id: errandID{kind: chain.KindBisect, node: due.Node}})
	e.due, e.when = due, when
	return e
}

// list puts e on the agenda, or the errand like it that is already under way.
func (a *agenda) list(old map[errandID]*errand, e *errand) *errand {
	if listed, ok := a.errands[e.id]; ok {
		return listed
	}
	if begun, ok := old[e.id]; ok {
		e = begun
	}
	a.errands[e.id] = e
	switch {
	case e.move == nil && !e.started:
		a.waiting = append(a.waiting, e)
	case e.move != nil && e.flight == nil && !e.taken:
		a.ready = append(a.ready, e)
	}
	return e
}

func (a *agenda) owes(e *errand) bool { return a.errands[e.id] == e }

// start takes the most urgent errand whose move has yet to be worked out.
func (a *agenda) start() (*errand, bool) {
	if len(a.waiting) == 0 {
		return nil, false
	}
	e := a.waiting[0]
	a.waiting, e.started = a.waiting[1:], true
	a.working++
	return e, true
}

// finish records the move of an errand that start returned.
func (a *agenda) finish(g *game.Game, e *errand, move chain.Move) {
	a.working--
	if !a.owes(e) {
		return
	}
	e.move = move
	a.ready = append(a.ready, e)
	if e.when >= dueIfRivaled {
		a.listThreatened(nil, strategy.Below(e.due, move), e.when+1)
		return
	}
	a.listNodes(nil, g, strategy.After(g, e.due, move), dueAfter)
	a.listThreatened(nil, strategy.ThreatenedAfter(g, e.due, move), dueIfRivaled)
}

// busy reports whether more moves are about to be ready.
func (a *agenda) busy() bool { return a.working > 0 || len(a.waiting) > 0 }

// launch puts ready moves in flight, as many as fit an envelope.
func (a *agenda) launch(now time.Time) (*flight, bool) {
	if len(a.ready) == 0 {
		return nil, false
	}
	// A move that goes out again may have been overtaken by one that needs it.
	slices.SortStableFunc(a.ready, func(x, y *errand) int { return cmp.Compare(x.when, y.when) })
	f := &flight{left: now, plan: a.plans}
	for size := 0; len(a.ready) > 0 && len(f.errands) < flightMoves && size < flightBytes; a.ready = a.ready[1:] {
		e := a.ready[0]
		if e.when == dueIfConfirmed && len(f.errands) > 0 && f.errands[0].when != e.when {
			break // so many bytes would hold up the moves of the dispute
		}
		e.flight, e.sent, e.sentDue = f, true, e.when == dueNow
		f.errands = append(f.errands, e)
		size += chain.Size(e.move)
	}
	a.flights = append(a.flights, f)
	return f, true
}

// land ends a flight, with its receipts or with none. A move that was refused
// and is still owed goes out again, but at most once for each block.
func (a *agenda) land(f *flight, receipts []chain.Receipt) {
	a.flights = slices.DeleteFunc(a.flights, func(other *flight) bool { return other == f })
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
// are returned. What they carried and is still owed is made ready again, as is
// every answer in advance.
func (a *agenda) tick(now time.Time) (overdue []*flight) {
	for _, f := range a.flights {
		if f.kept() {
			for _, e := range f.errands {
				e.sentDue = true
			}
			continue
		}
		inTime := now.Sub(f.left) >= time.Duration(a.constants.BlockTime)/2
		if inTime {
			overdue = append(overdue, f)
		}
		for _, e := range f.errands {
			if e.flight != f || e.taken || !a.owes(e) || e.sentDue && !inTime {
				continue
			}
			e.flight = nil
			a.ready = append(a.ready, e)
			if e.sentDue {
				f.missed++
			}
		}
	}
	return overdue
}

// workload counts moves.
type workload struct {
	due, inFlight, neverSent int // of those that are due now
	pending                  int // of all: being worked out, or about to leave
}

func (a *agenda) workload() workload {
	w := workload{pending: len(a.waiting) + a.working + len(a.ready)}
	for _, e := range a.errands {
		if e.when != dueNow {
			continue
		}
		w.due++
		if e.flight != nil || e.taken {
			w.inFlight++
		}
		if !e.sent {
			w.neverSent++
		}
	}
	return w
}
