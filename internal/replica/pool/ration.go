package pool

import (
	"math"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Ration is how much the users may add to one block, so that the disks last; see package room.
// It counts withdrawals. No other move takes more of a disk, except a sale and a call with data.
type Ration struct {
	Free, Paid int
	// An account whose last free withdrawal was in this period or before gets its next one whatever Free says.
	RestedSince uint64
}

// Unrationed lets users have all that the rules allow.
var Unrationed = Ration{Free: math.MaxInt, Paid: math.MaxInt}

// SetRation limits the blocks to come. A move that finds the ration used up waits.
func (p *Pool[T]) SetRation(r Ration) { p.users.ration = r }

// RationLeft is what the blocks since SetRation have left. It is negative where they took more.
func (p *Pool[T]) RationLeft() Ration { return p.users.ration }

// rationAllows reports whether a block may take a move. The last may overdraw the ration, or a long call might never fit.
func (u *userLane[T]) rationAllows(m *userMove[T]) bool {
	switch m.queue {
	case &u.rekeys:
		return true
	case &u.free:
		return u.ration.Free > 0 || m.turn <= u.ration.RestedSince
	}
	return u.ration.Paid > 0
}

func (u *userLane[T]) spendRation(m *userMove[T]) {
	switch m.queue {
	case &u.free:
		u.ration.Free--
	case &u.quoted:
		u.ration.Paid -= 2
	default:
		u.ration.Paid -= 1 + int(chain.DataMessages(m.entry.Move))
	}
}
