package replica

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"sync"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/internal/node"
)

// maxInLine bounds the calls that wait for a turn. Beyond it, only a
// connection with none waiting may add one.
const maxInLine = 1 << 16

// turns shares out work that anyone can ask for, such as checking a signature.
// It runs on half of the cores at most, so that a flood cannot starve the log.
// Hosts take turns, and so do each host's connections, so that one's flood does
// not delay another's call.
type turns struct {
	cores chan struct{}

	mu     sync.Mutex
	lines  map[string]*line // by a connection's far address, and by its host
	inLine int
}

type line struct {
	front chan struct{} // held by the one call that has gone on to wait for more
	calls int
}

func newTurns() *turns {
	return &turns{cores: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)), lines: map[string]*line{}}
}

func errOverloaded() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("the replica is overloaded"))
}

// begin waits for the caller's turn, and returns the function that ends it.
func (t *turns) begin(ctx context.Context, caller string) (end func(), err error) {
	for _, name := range []string{caller, "host " + node.Host(caller)} {
		l, ok := t.join(name, name == caller)
		if !ok {
			return nil, errOverloaded()
		}
		defer t.leave(name, l)
		select {
		case l.front <- struct{}{}:
			defer func() { <-l.front }()
		case <-ctx.Done():
			return nil, errOverloaded()
		}
	}
	select {
	case t.cores <- struct{}{}:
		return func() { <-t.cores }, nil
	case <-ctx.Done():
		return nil, errOverloaded()
	}
}

// take runs work in a turn of the call's connection.
func (t *turns) take(ctx context.Context, work func()) error {
	end, err := t.begin(ctx, node.Caller(ctx))
	if err != nil {
		return err
	}
	defer end()
	work()
	return nil
}

// takeAndKeep is take, but the turn lasts until the call's answer is encoded.
// Otherwise a flood of small questions could hold any number of large answers.
func (t *turns) takeAndKeep(ctx context.Context, work func()) error {
	k, ok := ctx.Value(keeperKey{}).(*keeper)
	if !ok {
		return t.take(ctx, work)
	}
	k.release()
	end, err := t.begin(ctx, node.Caller(ctx))
	if err != nil {
		return err
	}
	k.end = end
	work()
	return nil
}

func (t *turns) join(caller string, bounded bool) (*line, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.lines[caller]
	if l == nil {
		l = &line{front: make(chan struct{}, 1)}
		t.lines[caller] = l
	} else if bounded && t.inLine >= maxInLine {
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

// keeper ends a kept turn at the first byte of the answer, so that it never
// waits for the client.
type keeper struct {
	http.ResponseWriter
	end func()
}

type keeperKey struct{}

func keepTurns(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		k := &keeper{ResponseWriter: w}
		defer k.release()
		next.ServeHTTP(k, r.WithContext(context.WithValue(r.Context(), keeperKey{}, k)))
	})
}

func (k *keeper) release() {
	if k.end != nil {
		k.end()
		k.end = nil
	}
}

func (k *keeper) WriteHeader(status int) {
	k.release()
	k.ResponseWriter.WriteHeader(status)
}

func (k *keeper) Write(p []byte) (int, error) {
	k.release()
	return k.ResponseWriter.Write(p)
}

func (k *keeper) Flush() {
	k.release()
	_ = http.NewResponseController(k.ResponseWriter).Flush() // the next write sees any error
}
