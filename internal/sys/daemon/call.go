package daemon

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Work runs something that keeps a core or a disk busy, such as checking a
// signature. It waits until the calling host has a balance, and charges it the
// time that it took. It must not wait for another machine. Half of the cores
// at most are in Work at once. Outside a call to a Port, it only runs do.
func Work(ctx context.Context, do func()) error {
	if work, ok := ctx.Value(workKey{}).(func(func()) error); ok {
		return overloaded(work(do))
	}
	k, ok := ctx.Value(callKey{}).(*call)
	if !ok {
		do()
		return nil
	}
	c := k.connection
	run := func() error {
		return wait.Holding(ctx, k.cores, func() error {
			c.spend(Timed(do))
			return nil
		})
	}
	if c.host == nil {
		return overloaded(run())
	}
	// A host has one piece of work at a time, so that it has paid for each before
	// the next begins. Its connections take turns at that.
	return overloaded(wait.Holding(ctx, c.working, func() error {
		return wait.Holding(ctx, c.host.working, func() error {
			if err := c.pay(ctx, 0); err != nil {
				return err
			}
			return run()
		})
	}))
}

// WithWork has Work hand its jobs to work, for a port that keeps accounts of its own.
func WithWork(ctx context.Context, work func(do func()) error) context.Context {
	return context.WithValue(ctx, workKey{}, work)
}

// Timed measures the processor time of do. Its wall time would charge a host
// for a lock that it happened to wait for.
func Timed(do func()) time.Duration {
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

// Pay waits until the calling host has a balance, and charges it for work that
// will be done elsewhere.
func Pay(ctx context.Context, price time.Duration) error {
	if k, ok := ctx.Value(callKey{}).(*call); ok {
		return overloaded(k.connection.pay(ctx, price))
	}
	return nil
}

// overloaded gives an error the code that sends a client to another daemon.
func overloaded(err error) error {
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

type (
	connectionKey struct{}
	callKey       struct{}
	workKey       struct{}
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

	mu   sync.Mutex
	held int
}

func (k *call) hold(bytes int) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.held += bytes
	return k.connection.hold(bytes)
}

func (k *call) release(bytes int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	bytes = min(bytes, k.held)
	k.held -= bytes
	k.connection.release(bytes)
}

// meter charges each request, its body and its answer to its connection.
//
// A handler is never kept waiting for a stranger in the middle of a message: its
// request is read before it starts, and what it writes leaves when it flushes or
// returns. ConnectRPC reuses its buffers, so a call that waited there with a few
// bytes could keep the megabytes of an earlier one, and they would not be counted.
func (p *Port) meter(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		k := &call{connection: r.Context().Value(connectionKey{}).(*connection), cores: p.cores}
		defer k.release(math.MaxInt)
		k.connection.spend(callPrice)
		r = r.WithContext(context.WithValue(r.Context(), callKey{}, k))
		err := k.hold(callBytes + headerBytes(r))
		if err == nil && k.connection.host != nil {
			r.Body, err = k.readBody(r)
		}
		// One read can bring a thousand calls. Were they all to start at once, the
		// daemon's own goroutines would queue behind them each time that they yield.
		if err == nil {
			err = k.connection.pay(r.Context(), handlerPrice)
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		metered := &meteredWriter{ResponseWriter: w, call: k, control: http.NewResponseController(w)}
		next.ServeHTTP(metered, r)
		// The server would flush HTTP/2 anyway, but uncounted, and thousands can wait on one connection.
		metered.send(r.ProtoMajor > 1)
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

// maxBodyBytes is more than any handler takes. The rest of a longer body is
// thrown away, and the handler refuses what is left as too large.
const maxBodyBytes = 8 << 20

// readBody counts each piece of a body before it makes room for it.
func (k *call) readBody(r *http.Request) (io.ReadCloser, error) {
	var pieces net.Buffers
	for total, size := 0, 512; r.ContentLength != 0; total, size = total+size, min(2*size, 32<<10) {
		if total >= maxBodyBytes {
			_, err := io.Copy(io.Discard, r.Body)
			return io.NopCloser(&pieces), err
		}
		if err := k.hold(requestFactor * size); err != nil {
			return nil, err
		}
		piece := make([]byte, 0, size)
		for len(piece) < size {
			n, err := r.Body.Read(piece[len(piece):size])
			if piece = piece[:len(piece)+n]; errors.Is(err, io.EOF) {
				pieces = append(pieces, piece)
				return io.NopCloser(&pieces), nil
			} else if err != nil {
				return nil, err
			}
		}
		pieces = append(pieces, piece)
	}
	return http.NoBody, nil
}

// pieceBytes is the most of an answer that is kept in one allocation. HTTP/2 can
// hold on to a few writes after their calls have ended and are no longer counted.
const pieceBytes = 32 << 10

// meteredWriter keeps what a handler writes, and counts it until it has left.
type meteredWriter struct {
	http.ResponseWriter
	call     *call
	control  *http.ResponseController
	unsent   net.Buffers
	counted  int
	failure  error
	extended time.Time
}

func (w *meteredWriter) Write(p []byte) (int, error) {
	w.call.connection.spend(transferPrice + time.Duration(len(p))*bytePrice)
	w.counted += answerFactor * len(p)
	if w.failure = cmp.Or(w.failure, w.call.hold(answerFactor*len(p))); w.failure != nil {
		return 0, w.failure
	}
	for piece := range slices.Chunk(p, pieceBytes) {
		w.unsent = append(w.unsent, bytes.Clone(piece))
	}
	return len(p), nil
}

func (w *meteredWriter) Flush() {
	w.call.connection.spend(flushPrice)
	w.send(true)
}

// send leaves any error for the next write to return.
func (w *meteredWriter) send(flush bool) {
	if now := time.Now(); now.Sub(w.extended) > time.Second {
		w.extended = now
		_ = w.control.SetWriteDeadline(now.Add(writeTimeout)) // both protocols support it
	}
	if w.failure == nil {
		_, w.failure = w.unsent.WriteTo(w.ResponseWriter)
	}
	if w.failure == nil && flush {
		w.failure = w.control.Flush()
	}
	w.call.release(w.counted)
	w.unsent, w.counted = nil, 0
}

func (w *meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
