package pool

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// One cheap move can void any number of quotes, so a quoted withdrawal is no promise that
// anyone will pay. Quoted withdrawals therefore have a queue of their own, where they evict
// nothing else. They reserve none of a provider's money, or a seller could tie it all up with
// one quote. And they bid for the next block only, so no queue of void ones can build up.

// serveQuotedFirst applies those quoted withdrawals that would win one of so many slots, and their bytes,
// whatever became of the other bids. The block's other moves then cannot void their quotes.
// The rest still bid with the others, in their order.
func (f *filling[T]) serveQuotedFirst(slots int) {
	if f.lane.queues[quotedQueue].len() == 0 {
		return
	}
	rivals := f.bestBids(slots)
	for bytesAhead := 0; ; {
		m := f.best(quotedQueue)
		if m == nil {
			return
		}
		for ; len(rivals) > 0 && rivals[0].before(m.rank); rivals = rivals[1:] {
			slots, bytesAhead = slots-rivals[0].width(), bytesAhead+rivals[0].Size()
		}
		if m.width() > slots || bytesAhead+m.Size() > f.draft.BytesLeft() {
			return
		}
		if f.try(m) {
			slots -= m.width()
		}
	}
}

// width is the more of a move's slots and its places in the inbox.
func (m *userMove[T]) width() int { return max(m.slots, int(m.needs.Places)) }

// bestBids lists in order at least the first n of the paying moves that carry no quotes.
func (f *filling[T]) bestBids(n int) (best []*userMove[T]) {
	for _, q := range paying {
		if q != quotedQueue {
			most := len(best) + n
			f.lane.queues[q].all(func(m *userMove[T]) bool {
				if m.Expiry >= f.height {
					best = append(best, m)
				}
				return len(best) < most
			})
		}
	}
	slices.SortFunc(best, func(a, b *userMove[T]) int { return a.compare(b.rank) })
	return best
}

// dropQuoted answers the quoted withdrawals that a block has left out.
func (u *userLane[T]) dropQuoted() {
	for q := &u.queues[quotedQueue]; q.len() > 0; {
		u.answer(q.first(), chain.Receipt{Reason: chain.Busy})
	}
}
