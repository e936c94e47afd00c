package seat

import (
	"context"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// work is the questions that the oracle is working on, for all links. The leader cannot tell
// a slow oracle from a held path, and its repeated questions must not make that oracle slower still.
type work struct {
	mu   sync.Mutex
	jobs map[seatwire.Question]*job // There are at most as many as links may work ahead.
}

// job is one call of the oracle. Its other fields may be read once done is closed.
type job struct {
	done   chan struct{}
	answer seatwire.Answer
}

// answer asks the oracle. A repeated question waits instead for an equal one that is being worked on, if there is one.
// If that is passed, it is asked after all, since whoever holds the other link can end it and so cut its work short.
func (w *work) answer(ctx context.Context, oracle Oracle, q asked) seatwire.Answer {
	own := &job{done: make(chan struct{})}
	first := w.enter(q.Question, own)
	if first == own {
		defer w.leave(q.Question, own)
	} else if q.repeated {
		select {
		case <-first.done:
		case <-ctx.Done():
			return nil
		}
		if len(first.answer) > 0 {
			return first.answer
		}
	}
	own.answer = oracle(ctx, q.Question)
	return own.answer
}

// enter returns the job that works on a question, which is the given one unless another came first.
func (w *work) enter(q seatwire.Question, j *job) *job {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.jobs == nil {
		w.jobs = map[seatwire.Question]*job{}
	}
	if w.jobs[q] == nil {
		w.jobs[q] = j
	}
	return w.jobs[q]
}

func (w *work) leave(q seatwire.Question, j *job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.jobs, q)
	close(j.done)
}
