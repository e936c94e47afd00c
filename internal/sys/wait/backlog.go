package wait

import (
	"sync"
	"time"
)

// Backlog does jobs that may never return, such as writes to a disk, for callers who
// must not wait. It does them in order, one at a time, and has a goroutine only while there are any.
// It is safe for concurrent use.
type Backlog struct {
	Limit int // It bounds the cost of the jobs that have not returned.

	// mu guards the rest, and is never held during a job.
	mu      sync.Mutex
	jobs    []job // The first is being done.
	cost    int
	drained chan struct{} // It is closed once there are no jobs, or nil if there never were any.
}

type job struct {
	cost int
	do   func()
}

// Add reports false, and drops the job, if there is no room for its cost.
func (b *Backlog) Add(cost int, do func()) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.cost+cost > b.Limit {
		return false
	}
	b.jobs, b.cost = append(b.jobs, job{cost, do}), b.cost+cost
	if len(b.jobs) == 1 {
		b.drained = make(chan struct{})
		go b.drain()
	}
	return true
}

func (b *Backlog) drain() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.jobs) > 0 {
		first := b.jobs[0]
		b.mu.Unlock()
		first.do()
		b.mu.Lock()
		b.jobs[0] = job{}
		b.jobs, b.cost = b.jobs[1:], b.cost-first.cost
	}
	close(b.drained)
}

// Flush waits for some time at most, and reports whether every job has been done.
func (b *Backlog) Flush(patience time.Duration) bool {
	b.mu.Lock()
	drained := b.drained
	b.mu.Unlock()
	if drained == nil {
		return true
	}
	select {
	case <-drained:
		return true
	case <-time.After(patience):
		return false
	}
}
