package daemon

import (
	"container/heap"
	"container/list"
	"context"
	"errors"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	// memoryBudget is what all strangers together may make a daemon hold. The
	// garbage collector adds to it, in proportion.
	memoryBudget = 512 << 20

	// What each thing is counted as. They are upper bounds on the real heap and
	// stacks, which TestTheCountedMemoryCoversTheRealMemory compares them with.
	connectionBytes = 256 << 10 // so there are at most 2,048
	callBytes       = 32 << 10
	requestFactor   = 5 // a request is held as it came, in a buffer that grows, as a message, and decoded
	answerFactor    = 3 // an answer is held as a message, and encoded in a buffer that grows

	// Hosts are ranked by what they hold in whole units of this size. Otherwise,
	// among thousands with one idle connection each, whoever made a call would
	// hold the most, and be dropped.
	rankBytes = 512 << 10

	// maxHosts bounds the hosts that are remembered only for their debts.
	maxHosts = 1 << 14
)

var errDropped = errors.New("the server is overloaded, and has dropped this connection")

// hosts is the account of every host that has a connection or a debt. One lock
// guards it, and every host and connection in it.
type hosts struct {
	budget          int
	connectionBytes int
	cores           float64

	mu      sync.Mutex
	byAddr  map[netip.Addr]*host
	ranking ranking // those that have a connection
	opened  uint64  // connections so far
	held    int     // by open connections
	leaving int     // by calls whose connections are closed, and which have yet to notice
	dropped uint64

	spent  list.List // of *host: those whose balance is used up, the next to be topped up first
	earned time.Time // when the time that was handed out so far will have been earned
	waited bool      // some were still spent after the last top-ups
	timer  *time.Timer
	handed time.Duration
}

// host is an IPv4 address, or an IPv6 network of 64 bits, which is what one machine is given.
type host struct {
	addr     netip.Addr
	waiting  chan struct{} // held by the one goroutine that waits for a top-up
	working  chan struct{} // held by the one call that is in Work
	toppedUp chan struct{}

	connections list.List // of *connection, the oldest first
	held        int
	rank        int // its index in the ranking
	balance     time.Duration
	queued      *list.Element // its place among the spent, if it has one
}

// connection is the account of one socket.
type connection struct {
	hosts   *hosts
	host    *host           // nil if it is exempt
	open    context.Context // ends when it is closed
	hangUp  func()
	idle    *time.Timer   // runs while it has no call, and then hangs up
	working chan struct{} // held by the one call that is in line for Work

	serial uint64
	place  *list.Element // nil once it is closed
	held   int
}

func newHosts(budget int, cores float64) *hosts {
	t := &hosts{budget: budget, connectionBytes: connectionBytes, cores: cores, byAddr: map[netip.Addr]*host{}}
	// Strangers get at most a quarter of the file descriptors.
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		t.connectionBytes = max(connectionBytes, budget/int(min(files.Cur/4+1, 1<<20)))
	}
	return t
}

func hostOf(addr netip.Addr) netip.Addr {
	if !addr.Is6() {
		return addr
	}
	return netip.PrefixFrom(addr, 64).Masked().Addr()
}

// admit counts a new connection, unless its host is too deep in debt.
func (t *hosts) admit(c *connection, addr netip.Addr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	addr = hostOf(addr)
	h := t.byAddr[addr]
	if h == nil {
		h = &host{addr: addr, waiting: make(chan struct{}, 1), working: make(chan struct{}, 1), toppedUp: make(chan struct{}, 1)}
		t.byAddr[addr] = h
	} else if h.balance < -maxDebt {
		return false
	}
	t.opened++
	c.host, c.serial, c.place = h, t.opened, h.connections.PushBack(c)
	if h.connections.Len() == 1 {
		heap.Push(&t.ranking, h)
	}
	t.charge(h, connectionPrice)
	t.count(c, t.connectionBytes)
	t.makeRoom()
	return true
}

// hold counts bytes against a connection, until they are released. It fails if
// the connection is closed, which making room for these very bytes may cause.
func (c *connection) hold(bytes int) error {
	if c.host == nil {
		return nil
	}
	t := c.hosts
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count(c, bytes)
	// Dropping a connection frees nothing until its calls have ended. Large
	// holders who pushed each other out faster than that would have no bound.
	// Nor would many small ones, if a handler did not notice that its caller has gone.
	if c.place != nil && (t.leaving > t.budget/2 && c.host.held >= 2*rankBytes || t.leaving > t.budget) {
		t.drop(c)
	}
	if t.makeRoom(); c.place == nil {
		return errDropped
	}
	return nil
}

func (c *connection) release(bytes int) {
	if c.host != nil {
		c.hosts.mu.Lock()
		defer c.hosts.mu.Unlock()
		c.hosts.count(c, -bytes)
	}
}

// closed gives back what the connection itself held.
func (c *connection) closed() {
	if c.host != nil {
		c.hosts.mu.Lock()
		defer c.hosts.mu.Unlock()
		c.hosts.remove(c)
	}
}

func (t *hosts) count(c *connection, bytes int) {
	c.held += bytes
	if c.place == nil {
		t.leaving += bytes
		return
	}
	t.held += bytes
	c.host.held += bytes
	heap.Fix(&t.ranking, c.host.rank)
}

// makeRoom never refuses a newcomer, or those who came first could keep the port for ever.
func (t *hosts) makeRoom() {
	for t.held > t.budget {
		t.drop(t.ranking[0].oldest())
	}
}

func (t *hosts) drop(c *connection) {
	t.remove(c)
	t.dropped++
	go c.hangUp() // closing a socket waits for its reader, which may want the lock
}

func (t *hosts) remove(c *connection) {
	if c.place == nil {
		return
	}
	h := c.host
	t.held -= c.held
	h.held -= c.held
	c.held -= t.connectionBytes
	t.leaving += c.held
	if h.connections.Len() == 1 {
		heap.Remove(&t.ranking, h.rank)
	}
	h.connections.Remove(c.place)
	if c.place = nil; h.connections.Len() > 0 {
		heap.Fix(&t.ranking, h.rank)
	} else if h.queued == nil || len(t.byAddr) > maxHosts {
		t.forget(h)
	}
}

func (t *hosts) forget(h *host) {
	delete(t.byAddr, h.addr)
	if h.queued != nil {
		t.spent.Remove(h.queued)
		h.queued = nil
	}
}

func (h *host) oldest() *connection { return h.connections.Front().Value.(*connection) }

// ranking is a heap, with the host that is the next to lose a connection on top.
type ranking []*host

func (r ranking) Len() int { return len(r) }

func (r ranking) Less(i, j int) bool {
	if a, b := r[i].held/rankBytes, r[j].held/rankBytes; a != b {
		return a > b
	}
	return r[i].oldest().serial < r[j].oldest().serial
}

func (r ranking) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].rank, r[j].rank = i, j
}

func (r *ranking) Push(x any) {
	h := x.(*host)
	h.rank = len(*r)
	*r = append(*r, h)
}

func (r *ranking) Pop() any {
	last := len(*r) - 1
	h := (*r)[last]
	(*r)[last], *r = nil, (*r)[:last]
	return h
}
