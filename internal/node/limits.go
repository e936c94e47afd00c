package node

import (
	"container/list"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// At a limit, a node drops whoever has been slowest and never the newcomer.
// Otherwise a few slow connections could shut everyone else out.

// crowd bounds the connections.
type crowd struct {
	limit int

	mu     sync.Mutex
	guests map[net.Conn]*guest
	byHost map[string]int
}

type guest struct {
	host   string
	active bool
	since  time.Time
}

func newCrowd(limit int) *crowd {
	return &crowd{limit: limit, guests: map[net.Conn]*guest{}, byHost: map[string]int{}}
}

func (c *crowd) track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state {
	case http.StateNew:
		if len(c.guests) >= c.limit {
			c.evict()
		}
		host := Host(conn.RemoteAddr().String())
		c.guests[conn] = &guest{host: host, since: time.Now()}
		c.byHost[host]++
	case http.StateActive, http.StateIdle:
		if g := c.guests[conn]; g != nil {
			g.active, g.since = state == http.StateActive, time.Now()
		}
	default:
		c.forget(conn)
	}
}

// evict closes a connection of the host that has the most: its longest idle,
// or if none is idle, the one that has been busy for the shortest time.
func (c *crowd) evict() {
	var victim net.Conn
	for conn, g := range c.guests {
		if victim == nil || c.worse(g, c.guests[victim]) {
			victim = conn
		}
	}
	c.forget(victim)
	_ = victim.Close() // its goroutine sees the error
}

func (c *crowd) worse(a, b *guest) bool {
	switch {
	case a.host != b.host && c.byHost[a.host] != c.byHost[b.host]:
		return c.byHost[a.host] > c.byHost[b.host]
	case a.active != b.active:
		return b.active
	}
	return a.since.Before(b.since) != a.active
}

func (c *crowd) forget(conn net.Conn) {
	g := c.guests[conn]
	if g == nil {
		return
	}
	delete(c.guests, conn)
	if c.byHost[g.host]--; c.byHost[g.host] == 0 {
		delete(c.byHost, g.host)
	}
}

// guard bounds the memory of requests that are still arriving and of answers
// that are still leaving, and the time that each part of an answer may take.
type guard struct {
	next   http.Handler
	budget int

	mu        sync.Mutex
	held      int
	transfers list.List // of *transfer, the oldest first
}

type transfer struct {
	drop func() // fails its read or write

	// guard.mu guards these.
	place *list.Element // nil once it has ended or been dropped
	held  int
}

// transferCost stands for a request's goroutine, headers and buffers.
const transferCost = 16 << 10

func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := r.Context().Value(connKey{}).(net.Conn)
	if paced, ok := conn.(*pacedConn); ok {
		paced.spend(callBytes)
	}
	control := http.NewResponseController(w)
	if r.ContentLength != 0 {
		t := g.begin(func() { _ = control.SetReadDeadline(time.Unix(1, 0)) }, transferCost)
		defer g.end(t)
		r = r.WithContext(r.Context())
		r.Body = &guardedBody{r.Body, g, t}
	}
	// Nothing less than hanging up frees a call whose client has stopped reading.
	guarded := &guardedWriter{ResponseWriter: w, guard: g, control: control, hangUp: func() { _ = conn.Close() }}
	g.next.ServeHTTP(guarded, r)
	if r.ProtoMajor > 1 {
		// The server would flush it anyway, but uncounted, and thousands can wait on one connection.
		guarded.Flush()
	}
}

type connKey struct{}

// withConn lets a guard find the connection of each request.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

func (g *guard) begin(drop func(), bytes int) *transfer {
	t := &transfer{drop: drop}
	g.mu.Lock()
	t.place = g.transfers.PushBack(t)
	g.mu.Unlock()
	g.charge(t, bytes)
	return t
}

func (g *guard) charge(t *transfer, bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.place == nil {
		return
	}
	t.held += bytes
	g.held += bytes
	for g.held > g.budget {
		oldest := g.transfers.Front().Value.(*transfer)
		g.remove(oldest)
		oldest.drop()
	}
}

func (g *guard) end(t *transfer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.place != nil {
		g.remove(t)
	}
}

func (g *guard) remove(t *transfer) {
	g.transfers.Remove(t.place)
	g.held -= t.held
	t.place = nil
}

type guardedBody struct {
	io.ReadCloser
	guard    *guard
	transfer *transfer
}

func (b *guardedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil {
		b.guard.end(b.transfer)
	} else {
		b.guard.charge(b.transfer, n)
	}
	return n, err
}

type guardedWriter struct {
	http.ResponseWriter
	guard    *guard
	control  *http.ResponseController
	hangUp   func()
	extended time.Time
}

func (w *guardedWriter) Write(p []byte) (int, error) {
	defer w.guard.end(w.begin(2 * len(p))) // as a message, and encoded
	return w.ResponseWriter.Write(p)
}

func (w *guardedWriter) Flush() {
	defer w.guard.end(w.begin(0))
	_ = w.control.Flush() // the next write sees any error
}

func (w *guardedWriter) begin(bytes int) *transfer {
	if now := time.Now(); now.Sub(w.extended) > time.Second {
		w.extended = now
		_ = w.control.SetWriteDeadline(now.Add(writeTimeout)) // both protocols support it
	}
	return w.guard.begin(w.hangUp, max(bytes, transferCost))
}

func (w *guardedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
