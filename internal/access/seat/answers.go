package seat

import (
	"context"
	"maps"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// mostShared is the bytes of several lanes.
const mostShared = 32 << 20

// answers lets links that are asked the same question share the oracle's work. Each replica asks in an order of its own, which would
// otherwise have a validator work out every proof five times. It forgets the finished ones at each new block.
type answers struct {
	mu     sync.Mutex
	height uint64
	jobs   map[seatwire.Question]*job
	bytes  int
}

// job is one call of the oracle. Its answer is set under answers.mu, and may be read without that once done is closed.
type job struct {
	done   chan struct{}
	answer seatwire.Answer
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
	return a.finish(q, own, oracle(ctx, q))
}

// enter returns the job for a question. That is the given one, unless another came first.
func (a *answers) enter(q seatwire.Question, j *job, height uint64) *job {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.jobs == nil {
		a.jobs = map[seatwire.Question]*job{}
	}
	if height != a.height {
		maps.DeleteFunc(a.jobs, func(_ seatwire.Question, old *job) bool { return len(old.answer) > 0 })
		a.height, a.bytes = height, 0
	}
	if a.jobs[q] == nil {
		a.jobs[q] = j
	}
	return a.jobs[q]
}

func (a *answers) finish(q seatwire.Question, j *job, answer seatwire.Answer) seatwire.Answer {
	a.mu.Lock()
	defer a.mu.Unlock()
	j.answer = answer
	close(j.done)
	if len(answer) == 0 || a.bytes > mostShared {
		delete(a.jobs, q)
	} else {
		a.bytes += len(answer)
	}
	return answer
}
