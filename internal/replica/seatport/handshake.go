package seatport

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxHandshakes = 2048 // of strangers
	// maxKnocks is more handshakes than the two validators of one seat make at once.
	maxKnocks        = 16
	handshakeTimeout = 10 * time.Second
	// handshakePrice is about three times what one costs, so strangers use a third of a
	// core at most, and seats another third.
	handshakePrice = time.Millisecond
	// handshakeBytes is several times what a seat sends, up to its first frame.
	handshakeBytes = 16 << 10
)

// handshakes bounds connections whose callers have not yet proved a key. All
// that is known of them is their host. So hosts take turns at the processor, and
// when the table is full, the host with the most connections loses its oldest.
//
// Enough hosts can keep anyone who waits here from ever having a turn. So a seat
// does not wait here: its first message holds a knock, and it leaves for a place
// of its own as soon as that has been read.
type handshakes struct {
	limit int
	cpu   *limiter

	mu    sync.Mutex
	hosts map[netip.Addr]*caller
	count int
	begun uint64
}

// caller is a host that has handshakes under way.
type caller struct {
	cpu     *share
	pending list.List // of *handshake, the oldest first
}

type handshake struct {
	host   netip.Addr
	number uint64
	cpu    *share
	hangUp func()
	place  *list.Element // nil once it has ended
}

func newHandshakes(limit int) *handshakes {
	return &handshakes{limit: limit, cpu: newLimiter(), hosts: map[netip.Addr]*caller{}}
}

// begin makes room for a handshake. hangUp must not block.
func (t *handshakes) begin(host netip.Addr, hangUp func()) *handshake {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count == t.limit {
		victim := t.victim()
		t.remove(victim)
		victim.hangUp()
	}
	c := t.hosts[host]
	if c == nil {
		c = &caller{cpu: t.cpu.share()}
		t.hosts[host] = c
	}
	t.count++
	t.begun++
	h := &handshake{host: host, number: t.begun, cpu: c.cpu, hangUp: hangUp}
	h.place = c.pending.PushBack(h)
	return h
}

func (t *handshakes) victim() (victim *handshake) {
	most := 0
	for _, c := range t.hosts {
		n, oldest := c.pending.Len(), c.pending.Front().Value.(*handshake)
		if n > most || n == most && oldest.number < victim.number {
			most, victim = n, oldest
		}
	}
	return victim
}

func (t *handshakes) end(h *handshake) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h.place != nil {
		t.remove(h)
	}
}

func (t *handshakes) remove(h *handshake) {
	c := t.hosts[h.host]
	if c.pending.Remove(h.place); c.pending.Len() == 0 {
		delete(t.hosts, h.host)
	}
	h.place = nil
	t.count--
}

// knocks holds the handshakes of one seat that are under way.
type knocks []*knocked

type knocked struct {
	time   uint64
	hangUp func()
}

// add makes room by hanging up on the oldest knock, and of equal ones on the last
// to come. So whoever repeats a knock that he has overheard cannot push out a
// newer one. He can push out older ones with the newest; see SECURITY.md.
func (t *knocks) add(k *knocked) {
	if *t = slices.Insert(*t, 0, k); len(*t) > maxKnocks {
		victim := slices.MinFunc(*t, func(a, b *knocked) int { return cmp.Compare(a.time, b.time) })
		victim.hangUp()
		t.remove(victim)
	}
}

func (t *knocks) remove(k *knocked) {
	*t = slices.DeleteFunc(*t, func(other *knocked) bool { return other == k })
}

// hostOf takes all of an IPv6 /64 as one host, since that is what one machine is given.
func hostOf(addr net.Addr) netip.Addr {
	tcp, _ := addr.(*net.TCPAddr)
	host := tcp.AddrPort().Addr().Unmap()
	if host.Is6() {
		prefix, _ := host.Prefix(64) // it is short enough
		return prefix.Addr()
	}
	return host
}

// connection is a caller's socket. Its TLS reads and writes through Conn, which
// is replaced when the connection's purpose is known, to meter it accordingly.
type connection struct {
	net.Conn
	tcp *net.TCPConn

	open   context.Context
	hangUp context.CancelFunc // closes the socket, and does not block
}

// socketBuffer bounds what the kernel holds for a seat that does not read.
const socketBuffer = 512 << 10

func newConnection(ctx context.Context, tcp *net.TCPConn) *connection {
	c := &connection{Conn: &boundedConn{tcp, handshakeBytes}, tcp: tcp}
	c.open, c.hangUp = context.WithCancel(ctx)
	context.AfterFunc(c.open, func() { _ = tcp.Close() })
	_ = tcp.SetWriteBuffer(socketBuffer) // the first read sees any error
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}
	return c
}

var errTooManyBytes = errors.New("the caller has sent more than it may")

// boundedConn fails once so many bytes have been read. TLS lets a caller pad
// each byte with thousands, so bytes have to be counted beneath it.
type boundedConn struct {
	net.Conn
	left int
}

func (c *boundedConn) Read(p []byte) (int, error) {
	if c.left <= 0 {
		return 0, errTooManyBytes
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}
