package seatport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/door"
)

// passPrice is for the two handshakes that a passed connection costs the
// leader. It is set high, since every follower can ask that of it.
const passPrice = 5 * time.Millisecond

// pass joins a seat's connection to a new one to another replica, until either
// closes. It holds no queue: it reads only as fast as the other end does, so the
// leader's bounds on the seat hold here too.
func (p *Port) pass(s *seat, c *connection, conn *tls.Conn, to uint64) error {
	m, leave := p.enter(s, &s.passed, c, door.MaxConnections)
	defer leave()
	bounded := &boundedConn{c.tcp, handshakeBytes}
	c.Conn = bounded
	if err := errors.Join(c.tcp.SetDeadline(time.Time{}), s.cpu.pay(c.open, passPrice)); err != nil {
		return err
	}
	far, err := p.Dial(c.open, to)
	if err != nil {
		return fmt.Errorf("passing it on to replica %d: %w", to, err)
	}
	context.AfterFunc(c.open, func() { _ = far.Close() })
	if err := door.Write(conn, door.Pass{Replica: to}); err != nil {
		return err
	}
	p.running.Go(func() {
		defer c.hangUp()
		_, _ = io.Copy(conn, far) // the seat sees the connection close
	})
	buffer := make([]byte, 32<<10)
	for {
		n, err := conn.Read(buffer)
		if err != nil {
			return err
		}
		m.hear()
		bounded.left += 2 * n // a record of the inner TLS is longer than the outer one's header
		if _, err := far.Write(buffer[:n]); err != nil {
			return err
		}
	}
}
