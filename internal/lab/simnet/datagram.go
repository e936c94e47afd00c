package simnet

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

// mostQueued is how many datagrams a socket holds. More are dropped.
const mostQueued = 4096

type datagram struct {
	data    []byte
	from    netip.AddrPort
	arrival time.Time
}

// packetConn is a UDP socket. One that was dialled is also a net.Conn, and hears only its peer.
type packetConn struct {
	process *Process
	at      netip.AddrPort
	peer    netip.AddrPort
	queue   []datagram // They are in the order of their arrival.
	readBy  time.Time
	closed  bool
	changed signal
}

// ListenPacket opens a UDP socket at an address of the process's host.
func (p *Process) ListenPacket(address string) (net.PacketConn, error) {
	n := p.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	c, err := p.openUDP(address)
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (p *Process) openUDP(address string) (*packetConn, error) {
	at, err := p.bind(address, func(port uint16) bool { return p.host.udp[port] != nil })
	if err != nil {
		return nil, err
	}
	c := &packetConn{process: p, at: at}
	p.host.udp[at.Port()] = c
	p.own(c)
	return c, nil
}

func (p *Process) dialUDP(address string) (net.Conn, error) {
	n := p.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	to, port, err := p.host.resolve(address)
	if err != nil {
		return nil, err
	}
	c, err := p.openUDP(":0")
	if err != nil {
		return nil, err
	}
	c.peer = netip.AddrPortFrom(to.ip, port)
	return c, nil
}

func (c *packetConn) lock() *sync.Mutex {
	c.process.host.network.mu.Lock()
	return &c.process.host.network.mu
}

func (c *packetConn) WriteTo(data []byte, address net.Addr) (int, error) {
	const largest = 65507
	defer c.lock().Unlock()
	n := c.process.host.network
	to, port, err := c.process.host.resolve(address.String())
	switch {
	case c.closed:
		err = net.ErrClosed
	case len(data) > largest:
		err = syscall.EMSGSIZE
	}
	if err != nil {
		return 0, &net.OpError{Op: "write", Net: "udp", Addr: address, Err: err}
	}
	path := n.path(c.process.host, to)
	if c.process.paused || n.link(path).Cut || time.Until(path.busyUntil) > longestQueue {
		return len(data), nil
	}
	arrival := n.transmit(path, len(data))
	if receiver := to.udp[port]; receiver != nil && !n.loses(path) {
		receiver.receive(datagram{bytes.Clone(data), c.at, arrival})
	}
	return len(data), nil
}

func (c *packetConn) receive(d datagram) {
	if len(c.queue) >= mostQueued || c.peer.IsValid() && c.peer != d.from {
		return
	}
	place := len(c.queue)
	for place > 0 && c.queue[place-1].arrival.After(d.arrival) {
		place--
	}
	c.queue = slices.Insert(c.queue, place, d)
	c.changed.fireBy(d.arrival)
}

func (c *packetConn) ReadFrom(into []byte) (int, net.Addr, error) {
	defer c.lock().Unlock()
	for {
		err := overdue(c.readBy)
		if c.closed {
			err = net.ErrClosed
		}
		if err != nil {
			return 0, nil, &net.OpError{Op: "read", Net: "udp", Source: c.LocalAddr(), Err: err}
		}
		var next time.Time
		if len(c.queue) > 0 && !c.process.paused {
			d := c.queue[0]
			if next = d.arrival; reached(next) {
				c.queue = c.queue[1:]
				return copy(into, d.data), net.UDPAddrFromAddrPort(d.from), nil
			}
		}
		c.process.host.network.await(context.Background(), &c.changed, c.readBy, next)
	}
}

func (c *packetConn) Read(into []byte) (int, error) {
	n, _, err := c.ReadFrom(into)
	return n, err
}

func (c *packetConn) Write(data []byte) (int, error) { return c.WriteTo(data, c.RemoteAddr()) }

func (c *packetConn) Close() error {
	defer c.lock().Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.abort()
	return nil
}

func (c *packetConn) abort() {
	c.closed = true
	delete(c.process.host.udp, c.at.Port())
	delete(c.process.sockets, c)
	c.wake()
}

func (c *packetConn) wake() { c.changed.fire() }

func (c *packetConn) LocalAddr() net.Addr  { return net.UDPAddrFromAddrPort(c.at) }
func (c *packetConn) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(c.peer) }

func (c *packetConn) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

func (c *packetConn) SetReadDeadline(t time.Time) error {
	defer c.lock().Unlock()
	c.readBy = t
	c.wake()
	return nil
}

// SetWriteDeadline does nothing, since no write waits.
func (c *packetConn) SetWriteDeadline(time.Time) error { return nil }
