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

	mu      sync.Mutex
	members map[net.Conn]*member
	byHost  map[string]int
}

type member struct {
	host   string
	active bool
	since  time.Time
}

func newCrowd(limit int) *crowd {
	return &crowd{limit: limit, members: map[net.Conn]*member{}, byHost: map[string]int{}}
}

func (c *crowd) track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state {
	case http.StateNew:
		if len(c.members) >= c.limit {
			c.evict()
		}
		host := Host(conn.RemoteAddr().String())
		c.members[conn] = &member{host: host, since: time.Now()}
		c.byHost[host]++
	case http.StateActive, http.StateIdle:
		if m := c.members[conn]; m != nil {
			m.active, m.since = state == http.StateActive, time.Now()
		}
	default:
		c.forget(conn)
	}
}

// evict closes a connection of the host that has the most: its longest idle,
// or if none is idle, the one that has been busy for the shortest time.
func (c *crowd) evict() {
	var victim net.Conn
	for conn, m := range c.members {
		if victim == nil || c.worse(m, c.members[victim]) {
			victim = conn
		}
	}
	c.forget(victim)
	_ = victim.Close() // its goroutine sees the error
}

func (c *crowd) worse(a, b *member) bool {
	switch {
	case a.host != b.host && c.byHost[a.host] != c.byHost[b.host]:
		return c.byHost[a.host] > c.byHost[b.host]
	case a.active != b.active:
		return b.active
	}
	return a.since.Before(b.since) != a.active
}

func (c *crowd) forget(conn net.Conn) {
	m := c.members[conn]
	if m == nil {
		return
	}
	delete(c.members, conn)
	if c.byHost[m.host]--; c.byHost[m.host] == 0 {
		delete(c.byHost, m.host)
	}
}

// guard bounds the memory of requests that are still arriving and of answers
// that are still leaving, and the time that each part of an answer may take.
type guard struct {
	next   http.Handler
	budget int

	mu    sync.Mutex
	held  int
	hosts map[string]*traffic // those that have a transfer
}

// traffic is one host's transfers.
type traffic struct {
	held      int
	transfers list.List // of *transfer, the oldest first
}

func (t *traffic) oldest() *transfer { return t.transfers.Front().Value.(*transfer) }

type transfer struct {
	host  string
	began time.Time
	drop  func() // fails its read or write

	// guard.mu guards these.
	place *list.Element // nil once it has ended or been dropped
	held  int
}

// transferCost stands for a request's goroutine, headers and buffers.
const transferCost = 16 << 10

func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := r.Context().Value(connKey{}).(net.Conn)
	if paced, ok := conn.(*pacedConn); ok {
		paced.in.spend(callBytes)
	}
	control, host := http.NewResponseController(w), Host(r.RemoteAddr)
	if r.ContentLength != 0 {
		t := g.begin(host, func() { _ = control.SetReadDeadline(time.Unix(1, 0)) }, transferCost)
		defer g.end(t)
		r = r.WithContext(r.Context())
		r.Body = &guardedBody{r.Body, g, t}
	}
	// Nothing less than hanging up frees a call whose client has stopped reading.
	guarded := &guardedWriter{ResponseWriter: w, guard: g, host: host, control: control, hangUp: func() { _ = conn.Close() }}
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

func (g *guard) begin(host string, drop func(), bytes int) *transfer {
	t := &transfer{host: host, began: time.Now(), drop: drop}
	g.mu.Lock()
	if g.hosts == nil {
		g.hosts = map[string]*traffic{}
	}
	if g.hosts[host] == nil {
		g.hosts[host] = new(traffic)
	}
	t.place = g.hosts[host].transfers.PushBack(t)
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
	g.hosts[t.host].held += bytes
	for g.held > g.budget {
		victim := g.victim()
		g.remove(victim)
		victim.drop()
	}
}

// victim is the oldest transfer, but hosts that hold over a quarter of the
// budget lose theirs first. Otherwise one stranger, by asking for answers and
// reading none, could break off every long transfer, such as a validator's survey.
func (g *guard) victim() (victim *transfer) {
	var greedy bool
	for _, host := range g.hosts {
		t, over := host.oldest(), host.held > g.budget/4
		if victim == nil || over && !greedy || over == greedy && t.began.Before(victim.began) {
			victim, greedy = t, over
		}
	}
	return victim
}

func (g *guard) end(t *transfer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.place != nil {
		g.remove(t)
	}
}

func (g *guard) remove(t *transfer) {
	host := g.hosts[t.host]
	host.transfers.Remove(t.place)
	host.held -= t.held
	g.held -= t.held
	t.place = nil
	if host.transfers.Len() == 0 {
		delete(g.hosts, t.host)
	}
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
	host     string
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
	return w.guard.begin(w.host, w.hangUp, max(bytes, transferCost))
}

func (w *guardedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
