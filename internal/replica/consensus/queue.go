package consensus

import (
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// queue hands work from the core, which must never wait, to one goroutine.
// Whoever fills it bounds it.
type queue[T any] struct {
	// filled is signalled after items are put.
	filled chan struct{}

	mu    sync.Mutex
	items []T
}

func newQueue[T any]() *queue[T] { return &queue[T]{filled: make(chan struct{}, 1)} }

func (q *queue[T]) put(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mu.Lock()
	q.items = append(q.items, items...)
	q.mu.Unlock()
	wait.Wake(q.filled)
}

// take empties the queue.
func (q *queue[T]) take() (items []T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	items, q.items = q.items, nil
	return items
}
