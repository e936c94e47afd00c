package pool

import (
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
)

// SetRation limits the blocks to come. A move that finds the ration used up waits.
func (p *Pool[T]) SetRation(r rates.Ration) { p.users.ration = r }

// RationLeft is what the blocks since SetRation have left. It is negative where they took more.
func (p *Pool[T]) RationLeft() rates.Ration { return p.users.ration }

// rationAllows reports whether a block may take a move. The last may overdraw the ration, or a long call might never fit.
func (u *userLane[T]) rationAllows(m *userMove[T]) bool {
	switch m.queue {
	case rekeyQueue:
		return true
	case freeQueue:
		return u.ration.Free > 0 || m.turn <= u.ration.RestedSince
	}
	return u.ration.Paid > 0
}

func (u *userLane[T]) spendRation(m *userMove[T]) {
	switch m.queue {
	case freeQueue:
		u.ration.Free--
	case quotedQueue:
		u.ration.Paid -= 2
	default:
		u.ration.Paid -= m.slots
	}
}
