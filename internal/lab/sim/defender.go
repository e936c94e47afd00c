package sim

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// defender is the one honest validator.
type defender struct {
	*outbox
	flying  []flight     // oldest first
	arrived []chain.Move // for the block being made
	pooled  int          // how many of its moves are in the pool

	absent, censored bool // in the block being made
}

// flight is an honest move that has not reached the pool.
type flight struct {
	ticket
	arrives uint64 // in time for this block
}

// look has the honest validator answer the last block, unless it is absent.
// Then it decides whether the next block is censored.
func (w *world) look() {
	d, next := &w.defender, w.ledger.Height()+1
	moves, anyNew := w.honestMoves(), false
	for _, move := range moves {
		anyNew = anyNew || !d.waiting[chain.NameOf(move)]
	}
	d.absent = w.strikes(w.Absence, anyNew, func(r *round) uint64 { return r.absent })
	if d.absent {
		clear(d.waiting)
		moves = nil
	}
	for _, move := range moves {
		if t, ok := w.stamp(d.outbox, honestAccount, move); ok {
			d.flying = append(d.flying, flight{t, next + w.Lag - 1})
		}
	}
	arriving := d.pooled > 0 || len(d.flying) > 0 && d.flying[0].arrives <= next
	d.censored = w.strikes(w.Censorship, arriving, func(r *round) uint64 { return r.censored })
}

func (w *world) honestMoves() []chain.Move {
	var moves []chain.Move
	for _, r := range w.rounds {
		if r.confirmed {
			moves = append(moves, chain.PayPage{Epoch: r.Epoch, Page: r.truth.page})
		} else {
			moves = append(moves, strategy.Moves(w.Constants, r.game, r.truth)...)
		}
	}
	return moves
}

// strikes reports whether an outage takes the next block. It needs budget left
// in every epoch that the block would hold up.
func (w *world) strikes(o Outage, hurts bool, spent func(*round) uint64) bool {
	for _, r := range w.rounds {
		if spent(r) >= o.Ticks || r.ticks < o.From && !r.confirmed {
			return false
		}
	}
	switch {
	case len(w.rounds) == 0:
		return false
	case o.Pattern == Scattered:
		return w.rng.IntN(3) == 0
	case o.Pattern == Targeted:
		return hurts
	}
	return true
}

// spend charges a block to the budgets. During a dispute only ticks cost anything.
func (w *world) spend(tick bool) {
	for _, r := range w.rounds {
		if (tick || r.confirmed) && w.defender.absent {
			r.absent++
		}
		if (tick || r.confirmed) && w.defender.censored {
			r.censored++
		}
	}
}

// deliver puts the honest moves that have arrived in the pool or, if the block
// is censored, takes out even those that were there.
func (w *world) deliver() {
	d := &w.defender
	d.arrived = nil
	if !d.censored {
		for ; len(d.flying) > 0 && d.flying[0].arrives <= w.ledger.Height()+1; d.flying = d.flying[1:] {
			w.offer(d.flying[0].ticket)
			d.arrived = append(d.arrived, d.flying[0].entry.Move)
		}
		return
	}
	var skipped []flight
	for _, t := range w.pool.Drain() {
		if t.from == d.outbox {
			skipped = append(skipped, flight{ticket: t})
		} else {
			w.offer(t)
		}
	}
	d.flying, d.pooled = append(skipped, d.flying...), 0
}
