package replica

import (
	"context"
	"errors"
	"runtime"
	"sync"

	"connectrpc.com/connect"
)

// maxInLine bounds the calls that wait for a turn. Beyond it, only a
// connection with none waiting may add one.
const maxInLine = 1 << 16

// turns shares out work that anyone can ask for, such as checking a signature.
// It runs on half of the cores at most, so that a flood cannot starve the log,
// and connections take turns, so that one's flood does not delay another's call.
type turns struct {
	cores chan struct{}

	mu     sync.Mutex
	lines  map[string]*line // by the connection's far address
	inLine int
}

type line struct {
	front chan struct{} // those who may wait for a core
	calls int
}

func newTurns() *turns {
	return &turns{cores: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)), lines: map[string]*line{}}
}

func callerOf(ctx context.Context) string {
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
		return call.Peer().Addr
	}
	return ""
}

// take runs work when it is the caller's turn.
func (t *turns) take(ctx context.Context, caller string, work func()) error {
	l, ok := t.join(caller)
	if !ok {
		return connect.NewError(connect.CodeUnavailable, errors.New("the replica is overloaded"))
	}
	defer t.leave(caller, l)
	for _, gate := range []chan struct{}{l.front, t.cores} {
		select {
		case gate <- struct{}{}:
			defer func() { <-gate }()
		case <-ctx.Done():
			return connect.NewError(connect.CodeUnavailable, ctx.Err())
		}
	}
	work()
	return nil
}

func (t *turns) join(caller string) (*line, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.lines[caller]
	if l == nil {
		l = &line{front: make(chan struct{}, min(cap(t.cores), 4))}
		t.lines[caller] = l
	} else if t.inLine >= maxInLine {
		return nil, false
	}
	l.calls++
	t.inLine++
	return l, true
}

func (t *turns) leave(caller string, l *line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inLine--
	if l.calls--; l.calls == 0 {
		delete(t.lines, caller)
	}
}
