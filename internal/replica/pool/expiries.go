package pool

import "github.com/google/btree"

// expiries holds moves in order of their expiry. Most share theirs with thousands of others,
// so only the expiries are in a tree, and a move is added or removed without being compared with another.
type expiries[T any] struct {
	heights *btree.BTreeG[uint64]
	rings   map[uint64]*userMove[T] // Each is the head of a circular list, and no move itself.
}

func newExpiries[T any]() expiries[T] {
	return expiries[T]{btree.NewOrderedG[uint64](16), map[uint64]*userMove[T]{}}
}

func (x expiries[T]) add(m *userMove[T]) {
	head := x.rings[m.Expiry]
	if head == nil {
		head = new(userMove[T])
		head.previous, head.next, x.rings[m.Expiry] = head, head, head
		x.heights.ReplaceOrInsert(m.Expiry)
	}
	m.previous, m.next = head.previous, head
	m.previous.next, head.previous = m, m
}

func (x expiries[T]) remove(m *userMove[T]) {
	m.previous.next, m.next.previous = m.next, m.previous
	if m.previous == m.next {
		delete(x.rings, m.Expiry)
		x.heights.Delete(m.Expiry)
	}
	m.previous, m.next = nil, nil
}

// all yields the moves, the first to expire first.
func (x expiries[T]) all(yield func(*userMove[T]) bool) {
	x.heights.Ascend(func(height uint64) bool {
		head := x.rings[height]
		for m := head.next; m != head; m = m.next {
			if !yield(m) {
				return false
			}
		}
		return true
	})
}
