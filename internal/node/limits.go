package node

import (
	"container/list"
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
		host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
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

// guard bounds the memory of requests that are still arriving, and the time
// that a client may take to read each part of its answer.
type guard struct {
	next   http.Handler
	budget int

	mu       sync.Mutex
	held     int
	arriving list.List // of *body, the oldest first
}

// requestCost stands for a request's goroutine, headers and buffers.
const requestCost = 16 << 10

func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	if r.ContentLength != 0 {
		b := &body{ReadCloser: r.Body, guard: g, control: control}
		g.mu.Lock()
		b.place = g.arriving.PushBack(b)
		g.mu.Unlock()
		g.charge(b, requestCost)
		defer g.release(b)
		r = r.WithContext(r.Context())
		r.Body = b
	}
	g.next.ServeHTTP(&timedWriter{ResponseWriter: w, control: control}, r)
}

func (g *guard) charge(b *body, bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if b.place == nil {
		return
	}
	b.held += bytes
	g.held += bytes
	for g.held > g.budget {
		oldest := g.arriving.Front().Value.(*body)
		g.remove(oldest)
		_ = oldest.control.SetReadDeadline(time.Unix(1, 0)) // its next read fails
	}
}

func (g *guard) release(b *body) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if b.place != nil {
		g.remove(b)
	}
}

func (g *guard) remove(b *body) {
	g.arriving.Remove(b.place)
	g.held -= b.held
	b.place = nil
}

type body struct {
	io.ReadCloser
	guard   *guard
	control *http.ResponseController

	// guard.mu guards these.
	place *list.Element // nil once it has arrived or been dropped
	held  int
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil {
		b.guard.release(b)
	} else {
		b.guard.charge(b, n)
	}
	return n, err
}

type timedWriter struct {
	http.ResponseWriter
	control  *http.ResponseController
	extended time.Time
}

func (w *timedWriter) Write(p []byte) (int, error) {
	if now := time.Now(); now.Sub(w.extended) > time.Second {
		w.extended = now
		_ = w.control.SetWriteDeadline(now.Add(writeTimeout)) // both protocols support it
	}
	return w.ResponseWriter.Write(p)
}

func (w *timedWriter) Flush() { _ = w.control.Flush() } // the next write sees any error

func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
