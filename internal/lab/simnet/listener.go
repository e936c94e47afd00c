package simnet

import (
	"context"
	"net"
	"net/netip"
	"syscall"
)

type listener struct {
	process *Process
	at      netip.AddrPort
	queue   []*stream
	closed  bool
	changed signal
}

// Listen accepts TCP connections at an address of the process's host.
func (p *Process) Listen(address string) (net.Listener, error) {
	n := p.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	at, err := p.bind(address, func(port uint16) bool { return p.host.listeners[port] != nil })
	if err != nil {
		return nil, err
	}
	l := &listener{process: p, at: at}
	p.host.listeners[at.Port()] = l
	p.own(l)
	return l, nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	n := l.process.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for !l.closed {
		if len(l.queue) > 0 && !l.process.paused {
			s := l.queue[0]
			l.queue = l.queue[1:]
			return &conn{stream: s}, nil
		}
		n.await(context.Background(), &l.changed)
	}
	return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: net.ErrClosed}
}

func (l *listener) Close() error {
	n := l.process.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if l.closed {
		return net.ErrClosed
	}
	l.abort()
	return nil
}

func (l *listener) abort() {
	l.closed = true
	delete(l.process.host.listeners, l.at.Port())
	delete(l.process.sockets, l)
	for _, s := range l.queue {
		s.abort()
	}
	l.wake()
}

func (l *listener) wake() { l.changed.fire() }

// dialTCP takes a round trip.
func (p *Process) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	n := p.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	to, port, err := p.host.resolve(address)
	if err != nil {
		return nil, err
	}
	for _, leg := range []*path{n.path(p.host, to), n.path(to, p.host)} {
		if err := p.cross(ctx, leg); err != nil {
			return nil, err
		}
	}
	l := to.listeners[port]
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	near, far := join(p, l.process, netip.AddrPortFrom(p.host.ip, p.host.freePort()), l.at)
	l.queue = append(l.queue, far)
	l.wake()
	return &conn{stream: near}, nil
}

// cross waits until a packet of the handshake has crossed a path.
func (p *Process) cross(ctx context.Context, leg *path) error {
	n := p.host.network
	live := func() bool { return ctx.Err() == nil && !p.dead }
	for live() && (p.paused || n.link(leg).Cut) {
		n.await(ctx, &n.changed)
	}
	for arrival := n.transmitSurely(leg, 0); live() && !reached(arrival); {
		n.await(ctx, &n.changed, arrival)
	}
	if p.dead {
		return net.ErrClosed
	}
	return ctx.Err()
}

// Pair returns two connections that are joined to each other, with no delay.
func (p *Process) Pair() (a, b net.Conn) {
	n := p.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	near, far := join(p, p, netip.AddrPortFrom(p.host.ip, p.host.freePort()), netip.AddrPortFrom(p.host.ip, p.host.freePort()))
	return &conn{stream: near}, &conn{stream: far}
}
