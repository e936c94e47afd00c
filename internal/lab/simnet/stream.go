package simnet

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/env"
)

// segmentSize is the most that arrives at once, so that a long write on a slow link arrives bit by bit.
const segmentSize = 16 << 10

// segment is bytes, or the end of a stream.
type segment struct {
	data    []byte
	end     error
	arrival time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	network *Network
	path    *path
	writer  *Process
	sent    []segment // They are in the order of their arrival.
	unsent  []segment // These wait for the link to be mended.
	size    int       // It counts the bytes of both.
	changed signal
}

func (p *pipe) push(s segment) {
	p.size += len(s.data)
	p.unsent = append(p.unsent, s)
	if len(p.unsent) == 1 && !p.release() {
		p.network.held = append(p.network.held, p)
	}
}

// release sends what is unsent, and reports whether it could.
func (p *pipe) release() bool {
	if p.path.from.off || p.writer.paused || p.network.link(p.path).Cut {
		return false
	}
	for _, s := range p.unsent {
		s.arrival = p.network.transmitSurely(p.path, len(s.data))
		if len(p.sent) > 0 {
			s.arrival = later(s.arrival, p.sent[len(p.sent)-1].arrival)
		}
		p.sent = append(p.sent, s)
	}
	p.unsent = slices.Delete(p.unsent, 0, len(p.unsent))
	p.changed.fireBy(p.next())
	return true
}

// next returns when the next segment arrives, or zero if none is on its way.
func (p *pipe) next() time.Time {
	if len(p.sent) == 0 {
		return time.Time{}
	}
	return p.sent[0].arrival
}

func (p *pipe) room() int { return cmp.Or(p.network.link(p.path).Window, defaultWindow) - p.size }

func (p *pipe) readable() bool { return len(p.sent) > 0 && reached(p.sent[0].arrival) }

func (p *pipe) take(into []byte) (n int, err error) {
	for n < len(into) && p.readable() {
		first := &p.sent[0]
		if first.end != nil {
			if n == 0 {
				err = first.end
			}
			break
		}
		copied := copy(into[n:], first.data)
		n, p.size, first.data = n+copied, p.size-copied, first.data[copied:]
		if len(first.data) == 0 {
			p.sent[0], p.sent = segment{}, p.sent[1:]
		}
	}
	if n > 0 {
		p.changed.fire()
	}
	return n, err
}

// ended reports whether the end of the stream has arrived, though bytes before it may be unread.
func (p *pipe) ended() bool {
	return len(p.sent) > 0 && p.sent[len(p.sent)-1].end != nil && reached(p.sent[len(p.sent)-1].arrival)
}

// stream is one end of a connection.
type stream struct {
	process         *Process
	peer            *stream
	local, remote   netip.AddrPort
	in, out         *pipe
	readBy, writeBy time.Time
	closed          bool
	writeClosed     bool
	resets          bool
}

func join(a, b *Process, atA, atB netip.AddrPort) (*stream, *stream) {
	n := a.host.network
	there, back := &pipe{network: n, path: n.path(a.host, b.host), writer: a}, &pipe{network: n, path: n.path(b.host, a.host), writer: b}
	near := &stream{process: a, local: atA, remote: atB, in: back, out: there}
	far := &stream{process: b, local: atB, remote: atA, in: there, out: back, peer: near}
	near.peer = far
	for _, s := range []*stream{near, far} {
		s.process.own(s)
		if s.process.dead {
			s.abort()
		}
	}
	return near, far
}

func (s *stream) wake() {
	s.in.changed.fire()
	s.out.changed.fire()
}

func (s *stream) abort() {
	for i := range s.out.unsent { // These never left the machine.
		s.out.size -= len(s.out.unsent[i].data)
		s.out.unsent[i].data = nil
	}
	s.close(syscall.ECONNRESET)
}

func (s *stream) close(end error) {
	if s.closed {
		return
	}
	s.closed, s.writeClosed = true, true
	s.out.push(segment{end: end})
	s.in.sent = nil
	delete(s.process.sockets, s)
	s.wake()
}

func (s *stream) tryRead(into []byte) (int, error) {
	switch {
	case s.closed:
		return 0, net.ErrClosed
	case s.process.paused:
		return 0, nil
	}
	return s.in.take(into)
}

func (s *stream) tryWrite(data []byte) (int, error) {
	switch {
	case s.closed:
		return 0, net.ErrClosed
	case s.writeClosed || s.peer.closed && s.in.ended():
		return 0, syscall.EPIPE
	case s.peer.closed:
		return len(data), nil // The writer has yet to hear of it.
	}
	data = data[:max(0, min(len(data), s.out.room()))]
	for piece := range slices.Chunk(bytes.Clone(data), segmentSize) {
		s.out.push(segment{data: piece})
	}
	return len(data), nil
}

// conn is a handle on a stream, and an [env.Stream].
type conn struct {
	*stream
	detached bool
}

// lock takes the network's lock, and returns it.
func (c *conn) lock() *sync.Mutex {
	c.in.network.mu.Lock()
	return &c.in.network.mu
}

func (c *conn) failure(op string, err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // A reader compares it too.
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Read(into []byte) (int, error) {
	defer c.lock().Unlock()
	for {
		if err := overdue(c.readBy); err != nil && !c.closed {
			return 0, c.failure("read", err)
		}
		if n, err := c.tryRead(into); n > 0 || err != nil || len(into) == 0 {
			return n, c.failure("read", err)
		}
		c.awaitArrival()
	}
}

func (c *conn) awaitArrival() {
	next := c.in.next()
	if c.process.paused {
		next = time.Time{}
	}
	c.in.network.await(context.Background(), &c.in.changed, c.readBy, next)
}

func (c *conn) Write(data []byte) (sent int, err error) {
	defer c.lock().Unlock()
	for {
		if err := overdue(c.writeBy); err != nil {
			return sent, c.failure("write", err)
		}
		n, err := c.tryWrite(data[sent:])
		if sent += n; sent == len(data) || err != nil {
			return sent, c.failure("write", err)
		}
		c.in.network.await(context.Background(), &c.out.changed, c.writeBy)
	}
}

func (c *conn) TryRead(into []byte) (int, error) {
	defer c.lock().Unlock()
	n, err := c.tryRead(into)
	return n, c.failure("read", err)
}

func (c *conn) TryWrite(data []byte) (int, error) {
	defer c.lock().Unlock()
	n, err := c.tryWrite(data)
	return n, c.failure("write", err)
}

func (c *conn) AwaitData() error {
	defer c.lock().Unlock()
	for !c.closed && overdue(c.readBy) == nil && (c.process.paused || !c.in.readable()) {
		c.awaitArrival()
	}
	return c.failure("read", overdue(c.readBy))
}

func (c *conn) AwaitRoom() error {
	defer c.lock().Unlock()
	for !c.closed && overdue(c.writeBy) == nil && !c.peer.closed && c.out.room() <= 0 {
		c.in.network.await(context.Background(), &c.out.changed, c.writeBy)
	}
	return c.failure("write", overdue(c.writeBy))
}

func (c *conn) Detach() env.Stream {
	defer c.lock().Unlock()
	c.detached = true
	return &conn{stream: c.stream}
}

func (c *conn) Close() error {
	defer c.lock().Unlock()
	switch {
	case c.detached:
	case c.closed:
		return c.failure("close", net.ErrClosed)
	case c.resets:
		c.abort()
	default:
		c.close(io.EOF)
	}
	return nil
}

func (c *conn) CloseWrite() error {
	defer c.lock().Unlock()
	if !c.writeClosed {
		c.writeClosed = true
		c.out.push(segment{end: io.EOF})
	}
	return nil
}

func (c *conn) SetLinger(seconds int) error {
	defer c.lock().Unlock()
	c.resets = seconds == 0
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func (c *conn) SetDeadline(t time.Time) error {
	return cmp.Or(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	defer c.lock().Unlock()
	c.readBy = t
	c.in.changed.fire()
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	defer c.lock().Unlock()
	c.writeBy = t
	c.out.changed.fire()
	return nil
}
