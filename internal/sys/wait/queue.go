package wait

import (
	"sync"
)

// Queue hands work to one goroutine, from others that must never wait.
// Whoever fills it bounds it.
type Queue[T any] struct {
	// Filled is signalled after items are put.
	Filled chan struct{}

	mu    sync.Mutex
	items []T
}

// NewQueue makes an empty queue.
func NewQueue[T any]() *Queue[T] { return &Queue[T]{Filled: make(chan struct{}, 1)} }

// Put adds items at the end.
func (q *Queue[T]) Put(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mu.Lock()
	q.items = append(q.items, items...)
	q.mu.Unlock()
	Wake(q.Filled)
}

// Take empties the queue.
func (q *Queue[T]) Take() (items []T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	items, q.items = q.items, nil
	return items
}
