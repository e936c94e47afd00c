package node

import (
	"maps"
	"net"
	"sync"
	"time"
)

// Every limit on what a node holds comes too late for its processor: a call has
// a goroutine before it can be refused, and enough of those starve the log. So
// each host is read from, and written to, only so fast. Callers on the node's
// own machine are its operator's, and are not paced.
const (
	readRate  = 32 << 20 // bytes a second: eight times a full lane
	writeRate = 64 << 20
	hostBurst = 2 * time.Second
	callBytes = 8 << 10 // what a call or a connection counts as, beside its bytes
	maxRead   = 64 << 10
)

// pacer is a listener whose connections share an allowance with the others from their host.
type pacer struct {
	net.Listener
	hosts map[string]*link // only Accept uses it
}

func (p *pacer) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	host := Host(conn.RemoteAddr().String())
	if net.ParseIP(host).IsLoopback() {
		return conn, nil
	}
	if p.hosts[host] == nil {
		if len(p.hosts) >= 2*maxConnections {
			maps.DeleteFunc(p.hosts, func(_ string, l *link) bool { return max(l.in.spend(0), l.out.spend(0)) <= 0 })
		}
		p.hosts[host] = &link{newAllowance(readRate), newAllowance(writeRate)}
	}
	p.hosts[host].in.spend(callBytes)
	return &pacedConn{conn, p.hosts[host]}, nil
}

// link is what one host may send, and be sent.
type link struct{ in, out *allowance }

type allowance struct {
	rate int64         // bytes a second
	turn chan struct{} // held by the connection that waits for the debt to pass

	mu   sync.Mutex
	paid time.Time // when all that has been spent will have been earned
}

func newAllowance(rate int64) *allowance {
	return &allowance{rate: rate, turn: make(chan struct{}, 1)}
}

// spend counts some bytes, and returns how long the host must now wait.
func (a *allowance) spend(bytes int) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if earliest := now.Add(-hostBurst); a.paid.Before(earliest) {
		a.paid = earliest
	}
	a.paid = a.paid.Add(time.Duration(bytes) * time.Second / time.Duration(a.rate))
	return a.paid.Sub(now)
}

// wait counts some bytes, and returns once the host has earned them.
func (a *allowance) wait(bytes int) {
	a.turn <- struct{}{}
	time.Sleep(a.spend(bytes))
	<-a.turn
}

type pacedConn struct {
	net.Conn
	*link
}

func (c *pacedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), maxRead)])
	if n > 0 {
		c.in.wait(n)
	}
	return n, err
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.out.wait(len(p))
	return c.Conn.Write(p)
}
