package explorer

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// restsPerWork keeps the worker, which does all that needs a mirror, to a quarter of one core.
	restsPerWork = 3
	// Answers that cannot be shared are worked out at maxDesks desks, each of which serves one request in deskTime at most.
	maxDesks = 4
	deskTime = 40 * time.Millisecond
	// freshFor is how long an answer is shared before it is worked out again.
	freshFor = 500 * time.Millisecond
)

// throttle does so many jobs at a time, in the order in which they came, and rests after each.
type throttle struct {
	places chan struct{} // It holds a token for each job, and each rest.
	rest   func(took time.Duration) time.Duration
}

func newWorker() throttle {
	return throttle{make(chan struct{}, 1), func(took time.Duration) time.Duration { return restsPerWork * took }}
}

func newDesks() throttle {
	return throttle{make(chan struct{}, maxDesks), func(took time.Duration) time.Duration { return deskTime - took }}
}

// do returns as soon as the job is done. It is the next job that waits out the rest.
func (t throttle) do(ctx context.Context, job func(context.Context) (document, error)) (document, error) {
	select {
	case t.places <- struct{}{}:
	case <-ctx.Done():
		return document{}, ctx.Err()
	}
	began := time.Now()
	defer func() { time.AfterFunc(t.rest(time.Since(began)), func() { <-t.places }) }()
	return job(ctx)
}

// memo holds the last answer to a question, or the last failure, while it is fresh.
type memo[T any] struct {
	// flight lets one caller at a time at the rest. A wait for a mutex would stop a simulated clock.
	flight singleflight.Group
	made   time.Time
	value  T
	err    error
}

func (m *memo[T]) get(work func() (T, error)) (T, error) {
	value, err, _ := m.flight.Do("", func() (any, error) {
		if time.Since(m.made) > freshFor {
			m.value, m.err = work()
			m.made = time.Now()
		}
		return m.value, m.err
	})
	return value.(T), err
}
