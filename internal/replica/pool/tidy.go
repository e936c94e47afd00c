package pool

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Moves that came over many blocks can all die in one: they may name one expiry, or rely on one balance.
// The game's clock stands while a block is built, so a block clears only a few of them, and steps over the
// rest, which is far cheaper. They keep no live move out of it. The leader clears them between blocks.

const (
	// mostCleared is how many expired moves one block clears, and how many void ones it tries whoever sent them.
	mostCleared = 1 << 12
	// tidyStep is how many moves one call of Tidy looks at, so that the leader is soon back at its other work.
	tidyStep = 1 << 8
)

// Untidy reports whether Tidy has anything to do.
func (p *Pool[T]) Untidy(l *ledger.Ledger) bool {
	return p.users.oldestExpired(l.Height()) != nil || len(p.users.doubtful) > 0
}

// Tidy takes out some of the dead moves that blocks have left behind. The next Build answers them.
func (p *Pool[T]) Tidy(l *ledger.Ledger) {
	u := p.users
	u.expire(l.Height(), tidyStep)
	n := min(tidyStep, len(u.doubtful))
	for _, m := range u.doubtful[:n] {
		if m.sender == nil {
			continue // It has left by another way.
		}
		if _, reason := l.EstimatePrepared(&m.Prepared); reason != chain.OK && reason != chain.Busy {
			u.answer(m, chain.Receipt{Reason: reason})
		}
	}
	u.doubtful = u.doubtful[n:]
}

// oldestExpired returns a move that no block after a height can take, or nil.
func (u *userLane[T]) oldestExpired(height uint64) *userMove[T] {
	if first, ok := u.byExpiry.heights.Min(); ok && first <= height {
		return u.byExpiry.rings[first].next
	}
	return nil
}

// expire answers at most so many of the moves that no block after a height can take.
func (u *userLane[T]) expire(height uint64, most int) {
	for m := u.oldestExpired(height); m != nil && most > 0; m, most = u.oldestExpired(height), most-1 {
		u.answer(m, chain.Receipt{Reason: chain.Expired})
	}
}

// excuse corrects the refusal of a move whose sender can pay for it, but whose money may be held for moves that have expired, or for a rival.
func (u *userLane[T]) excuse(l *ledger.Ledger, m *userMove[T], reason chain.Reason) chain.Reason {
	rival := u.waitingAs(m.name(), tipped)
	outbid := rival != nil && rival.ID() != m.ID() && m.way == untipped
	if reason != chain.NoFunds || !outbid && u.oldestExpired(l.Height()) == nil {
		return reason
	}
	if _, alone := l.EstimatePrepared(&m.Prepared); alone != chain.OK {
		return alone
	}
	return chain.Busy
}

// spent reports whether a block steps over a move as dead. Once it has refused many, it tries no
// more of a sender that has had one refused. So only a sender's own void bids can delay its others.
func (f *filling[T]) spent(m *userMove[T]) bool {
	if m.Expiry < f.height {
		return true
	}
	if f.refusals < mostCleared || m.queue == quotedQueue || !f.failed[m.account] {
		return false
	}
	f.lane.doubtful = append(f.lane.doubtful, m)
	return true
}

// noteVoid follows a refusal. That of a quoted withdrawal says nothing about its sender, and those never pile up.
func (f *filling[T]) noteVoid(m *userMove[T]) {
	if m.queue != quotedQueue {
		f.refusals++
		f.failed[m.account] = true
	}
}
