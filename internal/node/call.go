package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"
)

// Work runs something that keeps a core or a disk busy, such as checking a
// signature, in the turn of the host that called, and charges that host the
// time that it took. It must not wait for another machine. Half of the cores
// at most are in Work at once. Outside a call to a Port, it only runs do.
func Work(ctx context.Context, do func()) error {
	k, ok := ctx.Value(callKey{}).(*call)
	if !ok {
		do()
		return nil
	}
	c := k.connection
	run := func() error {
		return holding(ctx, k.cores, func() error {
			c.spend(timed(do))
			return nil
		})
	}
	if c.host == nil {
		return overloaded(run())
	}
	// A host has one piece of work at a time, so that it has paid for each before
	// the next begins. Its connections take turns at that.
	return overloaded(holding(ctx, c.working, func() error {
		return holding(ctx, c.host.working, func() error {
			if err := c.pay(ctx, 0); err != nil {
				return err
			}
			return run()
		})
	}))
}

// timed measures the processor time of do. Its wall time would charge a host
// for a lock that it happened to wait for.
func timed(do func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // every thread has this clock
	do()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

// Hold counts memory against the host that called, until the call ends. Call
// it before making something that is much larger than the request.
func Hold(ctx context.Context, bytes int) error {
	if k, ok := ctx.Value(callKey{}).(*call); ok {
		return overloaded(k.hold(bytes))
	}
	return nil
}

// Pay waits for the turn of the host that called, and charges it for work that
// will be done elsewhere.
func Pay(ctx context.Context, price time.Duration) error {
	if k, ok := ctx.Value(callKey{}).(*call); ok {
		return overloaded(k.connection.pay(ctx, price))
	}
	return nil
}

// overloaded gives an error the code that sends a client to another node.
func overloaded(err error) error {
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

type (
	connectionKey struct{}
	callKey       struct{}
)

// withConnection lets each request find its connection, and ends it when that is dropped.
func withConnection(ctx context.Context, conn net.Conn) context.Context {
	metered, ok := conn.(*meteredConn)
	if !ok {
		return context.WithValue(ctx, connectionKey{}, new(connection)) // from this process, and so exempt
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(metered.account.open, cancel)
	return context.WithValue(ctx, connectionKey{}, metered.account)
}

// call is the account of one request.
type call struct {
	connection *connection
	cores      chan struct{}

	mu    sync.Mutex
	held  int
	ended bool
}

func (k *call) hold(bytes int) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.ended {
		return http.ErrBodyReadAfterClose
	}
	k.held += bytes
	return k.connection.hold(bytes)
}

func (k *call) end() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.ended = true
	k.connection.release(k.held)
}

// meter charges each request, its body and its answer to its connection.
func (p *Port) meter(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		k := &call{connection: r.Context().Value(connectionKey{}).(*connection), cores: p.cores}
		defer k.end()
		k.connection.spend(callPrice)
		if k.hold(callBytes+headerBytes(r)) != nil {
			return
		}
		r = r.WithContext(context.WithValue(r.Context(), callKey{}, k))
		r.Body = meteredBody{r.Body, k}
		metered := &meteredWriter{ResponseWriter: w, connection: k.connection, control: http.NewResponseController(w)}
		next.ServeHTTP(metered, r)
		if r.ProtoMajor > 1 {
			// The server would flush it anyway, but uncounted, and thousands can wait on one connection.
			metered.Flush()
		}
	})
}

func headerBytes(r *http.Request) int {
	const perField = 128
	size := 2 * (len(r.RequestURI) + len(r.Host))
	for name, values := range r.Header {
		for _, value := range values {
			size += perField + 2*len(name) + len(value)
		}
	}
	return size
}

type meteredBody struct {
	io.ReadCloser
	call *call
}

func (b meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 && b.call.hold(requestFactor*n) != nil {
		return 0, errDropped
	}
	return n, err
}

// meteredWriter counts each part of an answer until it has left, and bounds
// the time that this may take.
type meteredWriter struct {
	http.ResponseWriter
	connection *connection
	control    *http.ResponseController
	extended   time.Time
}

func (w *meteredWriter) Write(p []byte) (int, error) {
	w.connection.spend(transferPrice + time.Duration(len(p))*bytePrice)
	defer w.connection.release(answerFactor * len(p))
	if err := w.connection.hold(answerFactor * len(p)); err != nil {
		return 0, err
	}
	w.extendDeadline()
	return w.ResponseWriter.Write(p)
}

func (w *meteredWriter) Flush() {
	w.extendDeadline()
	_ = w.control.Flush() // the next write sees any error
}

func (w *meteredWriter) extendDeadline() {
	if now := time.Now(); now.Sub(w.extended) > time.Second {
		w.extended = now
		_ = w.control.SetWriteDeadline(now.Add(writeTimeout)) // both protocols support it
	}
}

func (w *meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
