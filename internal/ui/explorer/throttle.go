package explorer

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// restsPerWork keeps the explorer to a quarter of one core.
	restsPerWork = 3
	// freshFor is how long an answer is shared before it is worked out again.
	freshFor = 500 * time.Millisecond
	maxMemos = 256
)

// worker does jobs one at a time, in the order in which they came, and rests
// after each in proportion to the time that it took.
type worker chan struct{} // full while it works or rests

// do returns as soon as the job is done. It is the next job that waits out the rest.
func (w worker) do(ctx context.Context, job func() error) error {
	select {
	case w <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	began := time.Now()
	defer func() { time.AfterFunc(restsPerWork*time.Since(began), func() { <-w }) }()
	return job()
}

// memo holds the last answer to a question, or the last failure, while it is fresh.
type memo[T any] struct {
	mu    sync.Mutex
	made  time.Time
	value T
	err   error
}

func (m *memo[T]) get(work func() (T, error)) (T, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.made) > freshFor {
		m.value, m.err = work()
		m.made = time.Now()
	}
	return m.value, m.err
}

// memos holds a memo for each of the last maxMemos questions.
type memos[Q comparable, T any] struct {
	once sync.Once
	all  *lru.Cache[Q, *memo[T]]
}

func (m *memos[Q, T]) of(question Q) *memo[T] {
	m.once.Do(func() { m.all, _ = lru.New[Q, *memo[T]](maxMemos) }) // only a size below 1 is refused
	fresh := new(memo[T])
	if known, ok, _ := m.all.PeekOrAdd(question, fresh); ok {
		return known
	}
	return fresh
}
