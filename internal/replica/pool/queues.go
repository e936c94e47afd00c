package pool

import (
	"cmp"
	"math/bits"

	"github.com/google/btree"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// A bid is paid only if its move is taken, so bids for room that has run out cost nothing. They must not
// evict moves that need no such room. So moves share a queue only if they need the same things of a block.
type queueID uint8

const (
	// These bid against each other for the slots of a block.
	quotedQueue     queueID = iota // withdrawals that carry quotes, whatever else they need; see quoted.go
	plainQueue                     // moves that need only a slot
	withdrawalQueue                // These may use the inbox's reserve.
	transferQueue                  // These may not: transfers, and moves that open a purse.
	depositQueue                   // Nor may these, and an epoch takes only so many.
	callQueue                      // calls and purchases of room, which wait for steps
	deploymentQueue                // These wait for steps too, but are too long for that queue.

	// freeQueue is for free withdrawals, whose senders may have nothing to bid with. They are
	// sure of half of the lane, and the account that has gone longest without one goes first.
	freeQueue
	// rekeyQueue is for seats' free rekeys, which go before all else. A thief who holds the playing key
	// would otherwise stuff the lane to keep it. There is one for each seat in an epoch, so they take little.
	rekeyQueue

	queueCount
)

// paying lists the queues whose moves bid against each other.
var paying = []queueID{quotedQueue, plainQueue, withdrawalQueue, transferQueue, depositQueue, callQueue, deploymentQueue}

// queueFor is where a move waits, unless it is free.
func queueFor(move chain.Move, needs ledger.Needs) queueID {
	switch {
	case needs.Sale:
		return quotedQueue
	case needs.Deposit:
		return depositQueue
	case needs.Fuel && move.Kind() == chain.KindDeploy:
		return deploymentQueue
	case needs.Fuel:
		return callQueue
	case needs.Reserve:
		return withdrawalQueue
	case needs.Places > 0:
		return transferQueue
	}
	return plainQueue
}

// fuelled reports whether a queue's moves wait for steps to be released.
func (q queueID) fuelled() bool { return q == callQueue || q == deploymentQueue }

// A full queue evicts its last move for a better one.
const (
	maxBids = 1 << 16
	maxFree = 1 << 18
	// maxDeployments is small, since each holds an image of up to 64 KiB.
	maxDeployments = 1 << 6
)

func (q queueID) limit() int {
	switch q {
	case freeQueue:
		return maxFree
	case deploymentQueue:
		return maxDeployments
	}
	return maxBids
}

// rank is a move's place in its queue. The highest tip for each of chain.Units goes first, and only equal bids take turns.
type rank struct {
	tip, units uint64
	turn       uint64 // That of a free withdrawal is the period of its sender's last one.
	arrival    uint64
}

func (r rank) compare(other rank) int {
	mineHigh, mineLow := bits.Mul64(r.tip, other.units)
	theirsHigh, theirsLow := bits.Mul64(other.tip, r.units)
	switch {
	case mineHigh != theirsHigh:
		return cmp.Compare(theirsHigh, mineHigh)
	case mineLow != theirsLow:
		return cmp.Compare(theirsLow, mineLow)
	case r.turn != other.turn:
		return cmp.Compare(r.turn, other.turn)
	}
	return cmp.Compare(r.arrival, other.arrival)
}

func (r rank) before(other rank) bool { return r.compare(other) < 0 }

// bid is the tip for each unit, rounded down.
func (r rank) bid() uint64 { return r.tip / r.units }

// queue holds moves in the order of their ranks.
type queue[T any] struct {
	tree  *btree.BTreeG[ranked[T]]
	limit int
}

// ranked repeats a move's rank, so that a search reads only the tree.
type ranked[T any] struct {
	rank
	move *userMove[T]
}

func newQueue[T any](limit int) queue[T] {
	return queue[T]{btree.NewG(8, func(a, b ranked[T]) bool { return a.before(b.rank) }), limit}
}

func (q *queue[T]) len() int { return q.tree.Len() }

// first is the next move to be served, or nil.
func (q *queue[T]) first() *userMove[T] {
	r, _ := q.tree.Min()
	return r.move
}

// last is the next move to be evicted, or nil.
func (q *queue[T]) last() *userMove[T] {
	r, _ := q.tree.Max()
	return r.move
}

func (q *queue[T]) insert(m *userMove[T]) { q.tree.ReplaceOrInsert(ranked[T]{m.rank, m}) }

func (q *queue[T]) remove(m *userMove[T]) {
	if m == q.first() {
		q.tree.DeleteMin() // This compares nothing, and most moves leave so.
	} else {
		q.tree.Delete(ranked[T]{rank: m.rank})
	}
}

// all yields the moves in order.
func (q *queue[T]) all(yield func(*userMove[T]) bool) { q.after(nil, yield) }

// after yields the moves that follow one, which need not be in the queue any more. After nil come all.
func (q *queue[T]) after(m *userMove[T], yield func(*userMove[T]) bool) {
	visit := func(r ranked[T]) bool { return r.move == m || yield(r.move) }
	if m == nil {
		q.tree.Ascend(visit)
	} else {
		q.tree.AscendGreaterOrEqual(ranked[T]{rank: m.rank}, visit)
	}
}
