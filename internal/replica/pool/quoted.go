package pool

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// One cheap move can void any number of quotes, so a quoted withdrawal is no promise that
// anyone will pay. Quoted withdrawals therefore have a queue of their own, where they evict
// nothing else. They reserve none of a provider's money, or a seller could tie it all up with
// one quote. And they bid for the next block only, so no queue of void ones can build up.

// serveQuotedFirst applies those quoted withdrawals that would win one of so many slots
// whatever became of the other bids. The block's other moves then cannot void their quotes.
// The rest still bid with the others, in their order.
func (f *filling[T]) serveQuotedFirst(slots int) {
	queue := &f.lane.quoted
	if queue.Len() == 0 {
		return
	}
	rivals := f.bestBids(slots)
	for taken, ahead := 0, 0; ; {
		m := f.best([]*userQueue[T]{queue})
		if m == nil {
			return
		}
		for ahead < len(rivals) && rivals[ahead].before(m) {
			ahead++
		}
		if taken+ahead >= slots {
			return
		}
		if f.try(m) {
			taken++
		}
	}
}

// bestBids lists in order at least the first n of the paying moves that carry no quotes.
func (f *filling[T]) bestBids(n int) (best []*userMove[T]) {
	for _, q := range f.lane.paying() {
		if q != &f.lane.quoted {
			most := len(best) + n
			q.Ascend(func(m *userMove[T]) bool {
				if m.entry.Expiry >= f.height {
					best = append(best, m)
				}
				return len(best) < most
			})
		}
	}
	slices.SortFunc(best, (*userMove[T]).compare)
	return best
}

// dropQuoted answers the quoted withdrawals that a block has left out.
func (u *userLane[T]) dropQuoted() {
	for m, ok := u.quoted.Min(); ok; m, ok = u.quoted.Min() {
		u.answer(m, chain.Receipt{Reason: chain.Busy})
	}
}
