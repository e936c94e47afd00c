package seatport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// What a seat's calls may hold. The figures are for each connection.
const (
	maxStreams    = 16
	receiveWindow = 256 << 10
	maxHeader     = 8 << 10
	// A connection that is not answering is closed, so that its calls make room for the seat's others.
	pingAfter, pingTimeout = 5 * time.Second, 10 * time.Second
)

// What they cost. Bytes cost their time on the link.
const (
	frameBytes = 2 << 10 // a frame or a system call counts as this much, besides its bytes
	callPrice  = 200 * time.Microsecond
	// workCores bounds the work that runs at once. Over time it is paid for from one core.
	workCores = 2
)

// callsEach is how many calls to one procedure a seat may have running. It lets
// two validators share a key.
const callsEach = 2

// callPlaces makes a seat's calls to each procedure take turns. What a call holds is
// bounded, so this bounds the seat's memory, and a long stream holds up no query.
type callPlaces struct {
	mu     sync.Mutex
	byPath map[string]chan struct{}
}

// maxPaths bounds the paths that a seat can invent. Further ones share a place.
const maxPaths = 64

func (c *callPlaces) of(path string) chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byPath == nil {
		c.byPath = map[string]chan struct{}{}
	}
	if c.byPath[path] == nil && len(c.byPath) >= maxPaths {
		path = ""
	}
	if c.byPath[path] == nil {
		c.byPath[path] = make(chan struct{}, callsEach)
	}
	return c.byPath[path]
}

// work runs something that keeps a core or a disk busy, once the seat has paid for its last.
func (p *Port) work(ctx context.Context, s *seat, do func()) error {
	if err := s.cpu.pay(ctx, 0); err != nil {
		return err
	}
	return wait.Holding(ctx, p.cores, func() error {
		s.cpu.owed.Add(int64(timed(do)))
		return nil
	})
}

// timed measures the processor time of do. Its wall time would charge a seat for waiting.
func timed(do func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // every thread has this clock
	do()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

// handOver gives a connection to the HTTP server, and returns once it has closed.
func (p *Port) handOver(s *seat, c *connection, conn *tls.Conn) {
	m, leave := p.enter(s, &s.queries, c, door.MaxHTTPConnections)
	defer leave()
	paced := &pacedConn{Conn: c.tcp, port: p, seat: s, open: c.open}
	c.Conn = paced
	select {
	case p.queries.conns <- &queryConn{Conn: conn, paced: paced, entry: m, hangUp: c.hangUp, skip: len(http2Preface)}:
	case <-c.open.Done():
	}
	<-c.open.Done()
}

type (
	connKey   struct{}
	hangUpKey struct{}
)

// HangUp closes the connection of a call. That alone frees a handler whose caller does not
// read: at a deadline, HTTP/2 only queues a reset behind the bytes that are stuck.
func HangUp(call context.Context) { call.Value(hangUpKey{}).(func())() }

func (p *Port) serveQueries(ctx context.Context, handler http.Handler) {
	// The port has taken TLS off, so the server sees HTTP/2 in the clear.
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler: p.meter(handler), Protocols: &protocols, MaxHeaderBytes: maxHeader,
		ErrorLog:    slog.NewLogLogger(p.Log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			s := conn.(*queryConn).paced.seat
			ctx = context.WithValue(ctx, hangUpKey{}, conn.(*queryConn).hangUp)
			return door.WithSeat(context.WithValue(ctx, connKey{}, s), s.key)
		},
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10,
			MaxReceiveBufferPerConnection: receiveWindow, MaxReceiveBufferPerStream: receiveWindow,
			SendPingTimeout: pingAfter, PingTimeout: pingTimeout,
		},
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	_ = server.Serve(p.queries) // it ends only when it is closed
}

func (p *Port) meter(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		s := ctx.Value(connKey{}).(*seat)
		_ = wait.Holding(ctx, s.calls.of(r.URL.Path), func() error { // it fails only if the caller has gone
			if err := s.cpu.pay(ctx, callPrice); err != nil {
				return err
			}
			s.cpu.owed.Add(int64(timed(func() { next.ServeHTTP(w, r) })))
			return nil
		})
	})
}

// pacedConn lies beneath the TLS of an HTTP connection, and has its seat pay for the link.
type pacedConn struct {
	net.Conn
	port *Port
	seat *seat
	open context.Context

	unpaid int // of what was read; only the reader uses it
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if err := c.seat.in.pay(c.open, c.port.onLink(c.unpaid)); err != nil {
		return 0, err
	}
	n, err := c.Conn.Read(p)
	c.unpaid = n + frameBytes
	return n, err
}

func (c *pacedConn) Write(p []byte) (int, error) {
	if err := c.seat.out.pay(c.open, c.port.onLink(len(p)+frameBytes)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

// queryConn lies above the TLS, and counts the frames of HTTP/2. One of nine
// bytes costs the server as much as a kilobyte of data does.
type queryConn struct {
	net.Conn
	paced  *pacedConn
	entry  *tableEntry
	hangUp func()

	skip   int // bytes up to the next frame
	header []byte
}

func (c *queryConn) Read(p []byte) (int, error) {
	const headerSize = 9 // and its first three bytes are the frame's length
	n, err := c.Conn.Read(p)
	c.entry.hear()
	for rest := p[:n]; len(rest) > 0; {
		skipped := min(c.skip, len(rest))
		c.skip, rest = c.skip-skipped, rest[skipped:]
		taken := min(headerSize-len(c.header), len(rest))
		if c.header, rest = append(c.header, rest[:taken]...), rest[taken:]; len(c.header) == headerSize {
			c.skip, c.header = int(c.header[0])<<16|int(c.header[1])<<8|int(c.header[2]), c.header[:0]
			c.paced.unpaid += frameBytes
		}
	}
	return n, err
}

// Close sends no last word of TLS, for which it would have to wait its turn.
func (c *queryConn) Close() error {
	c.hangUp()
	return nil
}

// queryListener is how the HTTP server gets its connections.
type queryListener struct {
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func newQueryListener() *queryListener {
	l := &queryListener{conns: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	return l
}

func (l *queryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *queryListener) Close() error {
	l.close()
	return nil
}

func (l *queryListener) Addr() net.Addr { return &net.UnixAddr{Net: "memory", Name: "seats"} }
