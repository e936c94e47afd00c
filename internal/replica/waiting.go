package replica

import (
	"context"
	"sync"
	"sync/atomic"
)

// waitingMoves keeps track of the calls that wait for the leader's decision. It
// sets no limit on them: the public port bounds the calls, and the pool the moves.
type waitingMoves struct {
	count atomic.Int64

	mu         sync.Mutex
	stay       context.Context // ends when those who are waiting must give up
	dismissAll context.CancelFunc
}

// add counts a call's moves until done is called. The context that it returns
// also ends if the call is dismissed.
func (w *waitingMoves) add(ctx context.Context, moves int) (_ context.Context, done func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stay == nil {
		w.stay, w.dismissAll = context.WithCancel(context.Background())
	}
	w.count.Add(int64(moves))
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(w.stay, cancel)
	return ctx, func() {
		stop()
		cancel()
		w.count.Add(-int64(moves))
	}
}

// dismiss ends the calls that are waiting, so that their clients try another replica.
func (w *waitingMoves) dismiss() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stay != nil {
		w.dismissAll()
		w.stay = nil
	}
}
