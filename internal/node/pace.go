package node

import (
	"maps"
	"net"
	"sync"
	"time"
)

// Every limit on what a node holds comes too late for its processor: a call has
// a goroutine before it can be refused, and enough of those starve the log. So
// each host is read from only so fast, and the rest waits in the host's own
// buffers. Callers on the node's own machine are its operator's, and are not paced.
const (
	hostRate  = 32 << 20 // bytes a second: eight times a full lane
	hostBurst = 2 * time.Second
	callBytes = 8 << 10 // what a call or a connection counts as, beside its bytes
	maxRead   = 64 << 10
)

// pacer is a listener whose connections share an allowance with the others from their host.
type pacer struct {
	net.Listener
	hosts map[string]*allowance // only Accept uses it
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
			maps.DeleteFunc(p.hosts, func(_ string, a *allowance) bool { return a.spend(0) <= 0 })
		}
		p.hosts[host] = &allowance{turn: make(chan struct{}, 1)}
	}
	p.hosts[host].spend(callBytes)
	return &pacedConn{conn, p.hosts[host]}, nil
}

type allowance struct {
	turn chan struct{} // held by the connection that waits for the debt to pass

	mu   sync.Mutex
	paid time.Time // when all that has been spent will have been earned
}

// spend counts some bytes, and returns how long the host must now wait.
func (a *allowance) spend(bytes int) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if earliest := now.Add(-hostBurst); a.paid.Before(earliest) {
		a.paid = earliest
	}
	a.paid = a.paid.Add(time.Duration(bytes) * time.Second / hostRate)
	return a.paid.Sub(now)
}

type pacedConn struct {
	net.Conn
	*allowance
}

func (c *pacedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), maxRead)])
	if n > 0 {
		c.turn <- struct{}{}
		time.Sleep(c.spend(n))
		<-c.turn
	}
	return n, err
}
