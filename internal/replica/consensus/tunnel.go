package consensus

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// Tunnel opens a TCP connection of its own to the [Config.Tunnel] of a peer.
// The two prove who they are, and then leave TLS, so the caller must bring its
// own encryption. A tunnel shares no queue with the log or with another tunnel.
func (m *Member) Tunnel(ctx context.Context, to ID) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*m.transport.patience)
	defer cancel()
	conn, err := m.transport.dial(ctx, to, protocolTunnel)
	if err != nil {
		return nil, fmt.Errorf("opening a tunnel: %w", err)
	}
	// The peer sends one byte in TLS, and then nothing until the caller has written.
	bare := conn.(*tls.Conn).NetConn().(*peerConn).release()
	defer context.AfterFunc(ctx, func() { _ = bare.Close() })()
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		_ = bare.Close() // the first error says more
		return nil, fmt.Errorf("opening a tunnel: %w", err)
	}
	return bare, nil
}

func (m *Member) serveTunnel(_ place.Certificate, conn net.Conn) {
	if _, err := conn.Write([]byte{1}); err == nil && m.tunnel != nil {
		m.tunnel(m.life, conn.(*tls.Conn).NetConn().(*peerConn).Conn.(*net.TCPConn))
	}
}
