package wait

import (
	"context"
	"sync"
)

// Latest hands a value from the goroutine that replaces it to any number that
// watch it. A watcher sees only the newest, so a slow one holds nobody up, and
// nothing queues. At first it holds the zero T. It is safe for concurrent use.
type Latest[T any] struct {
	mu       sync.Mutex
	value    T
	replaced chan struct{} // nil while nobody watches
}

// Get returns the value, and a channel that is closed at the next Set.
func (v *Latest[T]) Get() (T, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.replaced == nil {
		v.replaced = make(chan struct{})
	}
	return v.value, v.replaced
}

// Set replaces the value.
func (v *Latest[T]) Set(value T) { v.Update(func(old *T) { *old = value }) }

// Update is Set for a value that depends on the old one. The change must not wait, or use v.
func (v *Latest[T]) Update(change func(*T)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.replaced != nil {
		close(v.replaced)
	}
	v.replaced = nil
	change(&v.value)
}

// Await waits until the value is good enough, or ctx ends.
func (v *Latest[T]) Await(ctx context.Context, enough func(T) bool) error {
	for {
		value, replaced := v.Get()
		if enough(value) {
			return nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
