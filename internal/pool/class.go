package pool

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

type waiting[T any] struct {
	entry  chain.Entry
	ticket T
}

// limits bound a class. Once it holds `shared` moves, only a sender with
// nothing waiting may add one, up to twice that: those who filled the class
// cannot lock a newcomer out.
type limits struct{ senderMoves, senderBytes, shared int }

// class is a set of queues, one for each sender, that take turns.
type class[T any] struct {
	limits
	queues map[chain.Key]*queue[T]
	turns  []*queue[T] // every queue, the next to be served first
	moves  int
}

type queue[T any] struct {
	sender chain.Key
	moves  []waiting[T]
	bytes  int

	// While a block is built:
	held   []waiting[T] // taken out, to be put back for a later block
	wasted int          // bytes of pages that failed
}

func newClass[T any](l limits) *class[T] {
	return &class[T]{limits: l, queues: map[chain.Key]*queue[T]{}}
}

func (c *class[T]) add(sender chain.Key, w waiting[T]) bool {
	size := chain.Size(w.entry.Move)
	q, ok := c.queues[sender]
	switch {
	case c.moves >= 2*c.shared:
		return false
	case !ok:
		q = &queue[T]{sender: sender}
		c.queues[sender] = q
		c.turns = append(c.turns, q)
	case c.moves >= c.shared, len(q.moves) >= c.senderMoves, q.bytes+size > c.senderBytes:
		return false
	}
	q.moves = append(q.moves, w)
	q.bytes += size
	c.moves++
	return true
}

// release gives back the room of a move that has left its queue.
func (c *class[T]) release(q *queue[T], w waiting[T]) {
	c.moves--
	q.bytes -= chain.Size(w.entry.Move)
}

// remove takes out the moves for which leave returns true, each sender's in order.
func (c *class[T]) remove(leave func(waiting[T]) bool) {
	for _, q := range c.turns {
		kept := q.moves[:0]
		for _, w := range q.moves {
			if leave(w) {
				c.release(q, w)
			} else {
				kept = append(kept, w)
			}
		}
		q.moves = kept
	}
	c.tidy()
}

// tidy puts held moves back, and forgets the queues that are empty.
func (c *class[T]) tidy() {
	c.turns = slices.DeleteFunc(c.turns, func(q *queue[T]) bool {
		if len(q.held) > 0 {
			q.moves = append(q.held, q.moves...)
		}
		q.held, q.wasted = nil, 0
		if len(q.moves) > 0 {
			return false
		}
		delete(c.queues, q.sender)
		return true
	})
}
