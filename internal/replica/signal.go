package replica

import (
	"context"
	"sync"
)

// signal is a value that any number of goroutines can wait to see replaced.
type signal[T any] struct {
	mu       sync.Mutex
	value    T
	replaced chan struct{}
}

// get returns the value, and a channel that closes at the next set.
func (s *signal[T]) get() (T, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replaced == nil {
		s.replaced = make(chan struct{})
	}
	return s.value, s.replaced
}

func (s *signal[T]) set(value T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replaced != nil {
		close(s.replaced)
	}
	s.value, s.replaced = value, nil
}

// await waits until the value is good enough.
func (s *signal[T]) await(ctx context.Context, enough func(T) bool) error {
	for {
		value, replaced := s.get()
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

// poke wakes the goroutine that waits on a channel of capacity 1, now or when it next looks.
func poke(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
