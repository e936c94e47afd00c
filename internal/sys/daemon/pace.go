package daemon

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A limit on memory comes too late for the processor: a call has a goroutine
// before it can be refused, and Go gives consensus no priority over it. So the
// port paces the sockets themselves. What net/http does cannot be timed, and has
// fixed prices instead, near what floods were measured to cost.
const (
	connectionPrice = 250 * time.Microsecond
	handshakePrice  = time.Millisecond
	callPrice       = 60 * time.Microsecond
	handlerPrice    = 40 * time.Microsecond // of a call that is not abandoned before its turn
	flushPrice      = 80 * time.Microsecond // each message of a stream passes between three goroutines
	// HTTP/2 reads each frame separately, so this also prices pings, resets and the like.
	transferPrice = 6 * time.Microsecond
	// This keeps a core's worth of callers to 500 Mbit/s.
	bytePrice = 16 * time.Nanosecond
)

const (
	topUp = 500 * time.Microsecond // what a spent host is given at a time: enough for a call or two
	// burst is for how long an idle port saves up its time.
	burst = 100 * time.Millisecond
	// lateness is the most that it saves while hosts are waiting. A timer that is later
	// than this has waited for a core, and then strangers must not make up for lost time.
	lateness = 1500 * time.Microsecond
	// A host that owes more than maxDebt gets no new connection.
	maxDebt = 200 * time.Millisecond
)

// charge takes from a host's balance, which may go below zero: some costs are
// known only afterwards.
func (t *hosts) charge(h *host, price time.Duration) {
	if h.balance -= price; h.balance <= 0 && h.queued == nil {
		h.queued = t.spent.PushBack(h)
		t.handOut()
	}
}

// handOut tops up the spent hosts in turn, as far as the port has earned the time.
func (t *hosts) handOut() {
	now, saved := time.Now(), burst
	if t.waited {
		saved = lateness
	}
	if earliest := now.Add(-saved); t.earned.Before(earliest) {
		t.earned = earliest
	}
	for t.spent.Len() > 0 && !t.earned.After(now) {
		t.earned = t.earned.Add(time.Duration(float64(topUp) / t.cores))
		t.handed += topUp
		h := t.spent.Front().Value.(*host)
		if h.balance += topUp; h.balance <= 0 {
			t.spent.MoveToBack(h.queued)
			continue
		}
		t.spent.Remove(h.queued)
		if h.queued = nil; h.connections.Len() == 0 {
			t.forget(h)
		}
		select {
		case h.toppedUp <- struct{}{}:
		default:
		}
	}
	if t.waited = t.spent.Len() > 0; t.waited && t.timer == nil {
		t.timer = time.AfterFunc(t.earned.Sub(now), func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.timer = nil
			t.handOut()
		})
	}
}

// spend pays for something that has been done already.
func (c *connection) spend(price time.Duration) {
	if c.host == nil {
		return
	}
	t := c.hosts
	t.mu.Lock()
	defer t.mu.Unlock()
	// A call can outlast its connection, and so its host's account. Hanging up must not cancel the debt.
	h := t.byAddr[c.host.addr]
	if h == nil {
		h = c.host
		t.byAddr[h.addr] = h
	}
	if t.charge(h, price); h.queued == nil && h.connections.Len() == 0 {
		t.forget(h)
	}
}

// pay waits until the host has a balance, and then pays for something that is
// about to be done. The connections of one host take turns.
func (c *connection) pay(ctx context.Context, price time.Duration) error {
	if c.host == nil {
		return nil
	}
	return wait.Holding(ctx, c.host.waiting, func() error {
		for !c.tryPay(price) {
			select {
			case <-c.host.toppedUp:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
}

func (c *connection) tryPay(price time.Duration) bool {
	t := c.hosts
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.place == nil || c.host.balance <= 0 {
		return false
	}
	t.charge(c.host, price)
	return true
}

// meteredListener accepts connections into their hosts' accounts. It is not
// paced itself, or a flood would fill the kernel's queue, which is first come,
// first served. Being one goroutine, it takes one core at most.
type meteredListener struct {
	net.Listener
	port *Port
}

func (l meteredListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if conn, ok := l.port.admit(socket); ok {
			return conn, nil
		}
		_ = socket.Close() // nothing was written
	}
}

func (p *Port) admit(socket net.Conn) (net.Conn, bool) {
	open, closed := context.WithCancel(context.Background())
	c := &connection{hosts: p.hosts, open: open, working: make(chan struct{}, 1)}
	c.hangUp = func() {
		closed()
		_ = socket.Close() // its reader sees the error
	}
	from, _ := netip.ParseAddrPort(socket.RemoteAddr().String()) // those with no address are one host
	if addr := from.Addr().Unmap().WithZone(""); !p.exempts(addr) {
		if !p.hosts.admit(c, addr) {
			return nil, false
		}
		if tcp, ok := socket.(*net.TCPConn); ok {
			_, _ = tcp.SetReadBuffer(socketReadBuffer), tcp.SetWriteBuffer(socketWriteBuffer) // they fail only once it is closed
		}
	}
	c.idle = time.AfterFunc(p.idleAfter, c.hangUp)
	conn := &meteredConn{Conn: socket, account: c, perByte: bytePrice}
	if p.tls == nil {
		return conn, true
	}
	// One record of TLS can hold a thousand frames, so reads are paid for on both sides of it.
	conn.due = handshakePrice
	return &meteredConn{Conn: tls.Server(conn, p.tls), account: c}, true
}

// meteredConn pays from its host's balance at each read and write, and waits while that is spent.
type meteredConn struct {
	net.Conn
	account *connection
	perByte time.Duration // that is read; the call pays for those that it writes
	due     time.Duration // with the first read
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), socketReadBuffer)])
	if n == 0 {
		return 0, err
	}
	price := transferPrice + time.Duration(n)*c.perByte + c.due
	if c.due = 0; c.account.pay(c.account.open, price) != nil {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *meteredConn) Write(p []byte) (int, error) {
	if c.account.pay(c.account.open, transferPrice) != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

// Close does not send the alert that ends TLS, since that write would wait for the host to be topped up.
func (c *meteredConn) Close() error {
	c.account.closed()
	c.account.hangUp()
	c.account.idle.Stop()
	return nil
}

// CloseWrite lets the server's refusal of a request reach a caller who is still sending it.
func (c *meteredConn) CloseWrite() error {
	if conn, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return conn.CloseWrite()
	}
	return nil
}
