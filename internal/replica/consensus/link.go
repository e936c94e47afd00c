package consensus

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// The peers' port also takes connections that have nothing to do with the log. Package links keeps those.
const protocolLink = "kestrel-link/1"

// DialLink connects to a peer, which hands its end to [Config.Link]. It does not wait for the gate.
// Like any connection here, it fails once the key at either end is known to have been replaced.
func (m *Member) DialLink(ctx context.Context, to uint8) (net.Conn, error) {
	conn, err := m.transport.dial(ctx, ID(to), protocolLink)
	if err != nil {
		return nil, err
	}
	return link{conn.(*tls.Conn)}, nil
}

func (m *Member) serveLink(from place.Certificate, conn net.Conn) {
	if m.link != nil {
		m.link(m.life, from.Place, link{conn.(*tls.Conn)})
	}
}

// Roster holds the highest certificate that the replica has seen for each place.
func (m *Member) Roster() place.Roster {
	m.transport.mu.Lock()
	defer m.transport.mu.Unlock()
	return m.transport.roster
}

// link lets its user set the socket's options.
type link struct{ *tls.Conn }

// Close skips the goodbye of TLS, which would wait for a peer that does not read.
func (l link) Close() error { return l.NetConn().Close() }

// SyscallConn implements syscall.Conn.
func (l link) SyscallConn() (syscall.RawConn, error) {
	socket, ok := l.NetConn().(*peerConn).Conn.(syscall.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}
