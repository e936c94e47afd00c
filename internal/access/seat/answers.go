package seat

import (
	"context"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// mostShared is the bytes of several lanes.
const mostShared = 32 << 20

// answers lets replicas that ask the same question share the oracle's work. Each asks in an order of its own, and
// a validator would otherwise work out every proof five times. It forgets them all at each new block.
type answers struct {
	mu     sync.Mutex
	height uint64
	jobs   map[seatwire.Question]*job
	bytes  int
}

// get returns the answer to a question that came while a block was the newest. A pass is not shared, since the oracle may soon
// know better, and since whoever holds one path can end that connection and so cut its work short.
func (a *answers) get(ctx context.Context, oracle Oracle, q seatwire.Question, height uint64) seatwire.Answer {
	own := &job{done: make(chan struct{})}
	for first := a.enter(q, own, height); first != own; first = a.enter(q, own, height) {
		select {
		case <-first.done:
		case <-ctx.Done():
			return nil
		}
		if len(first.answer) > 0 {
			return first.answer
		}
	}
	own.answer = oracle(ctx, q)
	a.finish(q, own)
	return own.answer
}

// enter returns the job for a question, which is the given one unless another came first.
func (a *answers) enter(q seatwire.Question, j *job, height uint64) *job {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.jobs == nil || height != a.height {
		a.height, a.jobs, a.bytes = height, map[seatwire.Question]*job{}, 0
	}
	if a.jobs[q] == nil {
		a.jobs[q] = j
	}
	return a.jobs[q]
}

func (a *answers) finish(q seatwire.Question, j *job) {
	a.mu.Lock()
	defer a.mu.Unlock()
	close(j.done)
	switch {
	case a.jobs[q] != j:
	case len(j.answer) == 0 || a.bytes > mostShared:
		delete(a.jobs, q)
	default:
		a.bytes += len(j.answer)
	}
}
