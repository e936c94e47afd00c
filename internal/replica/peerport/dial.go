package peerport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"

	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
	"github.com/kestrel-bridge/kestrel/internal/sys/pacing"
)

var errTurnedAway = errors.New("it did not know this replica's initiation, and strangers keep it too busy for a handshake without one")

// call opens a connection, and preauths. While calls fail, it takes turns with three ways. The first has the peer's own lobby.
// The second still has a lobby if the peer has restarted. The third has none, but it passes a path that drops SYNs with data,
// and only it finds which address of a name is listening.
func (t *Transport) call(ctx context.Context, to ID, protocol string) (_ net.Conn, err error) {
	const salted, plain, ways = 0, 2, 3
	t.preauth.Lock()
	way, address := t.preauth.failures[to]%ways, t.preauth.reached[to]
	k := t.preauth.with[to].next(t.own.Place, way == salted)
	t.preauth.Unlock()
	if way == plain || address == "" {
		address = t.addresses[to]
	}
	defer func() {
		t.preauth.Lock()
		defer t.preauth.Unlock()
		switch {
		case err == nil, errors.Is(err, errTurnedAway): // Either way, a reply has given the salt.
			t.preauth.failures[to], t.preauth.reached[to] = 0, address
		case t.preauth.failures[to]%ways == way: // Calls that fail side by side count once.
			t.preauth.failures[to]++
		}
	}()
	raw, err := t.env.Dialer(lobby.Dialer(way != plain))(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	pacing.UseBBR(raw) // Blocks must keep their speed over a long link that loses packets.
	address = raw.RemoteAddr().String()
	near := &peerConn{Conn: raw, transport: t, unsent: encodeFixed(k), awaited: func() error { return t.readReply(to, raw) }}
	conn := tls.Client(near, t.tlsConfig(func(id ID) bool { return id == to }, protocol))
	err = t.shakeHands(ctx, near, conn)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

func (t *Transport) readReply(from ID, conn io.Reader) error {
	encoded := make([]byte, replySize)
	_, err := io.ReadFull(conn, encoded)
	if err != nil {
		return fmt.Errorf("waiting for the answer to an initiation, which an older release does not give: %w", err)
	}
	n := decodeFixed[preauthReply](encoded)
	t.preauth.Lock()
	defer t.preauth.Unlock()
	a := t.preauth.with[from]
	a.theirs = n.Salt
	if n.Certificate != a.replied.with && ID(n.Certificate.Place) == from {
		a.replied = newPairKey(t.own, n.Certificate)
		t.steer()
	}
	if !n.Admitted {
		return errTurnedAway
	}
	return nil
}

// Dial opens a connection to the handler that a peer has for a protocol.
func (t *Transport) Dial(ctx context.Context, to ID, protocol string) (net.Conn, error) {
	if _, ok := t.addresses[to]; !ok {
		return nil, fmt.Errorf("replica %d is not a peer", to)
	}
	ctx, cancel := context.WithTimeout(ctx, t.patience)
	defer cancel()
	conn, err := t.call(ctx, to, protocol)
	if errors.Is(err, errTurnedAway) { // Its reply may have held all that was lacking.
		conn, err = t.call(ctx, to, protocol)
	}
	return conn, err
}

// Socket wraps a connection of a [Transport] so that its user can set the socket's options, and close it without waiting.
func Socket(conn net.Conn) net.Conn { return socket{conn.(*tls.Conn)} }

type socket struct{ *tls.Conn }

// Close skips the goodbye of TLS, which would wait for a peer that does not read.
func (s socket) Close() error { return s.NetConn().Close() }

// SyscallConn implements syscall.Conn.
func (s socket) SyscallConn() (syscall.RawConn, error) {
	raw, ok := s.NetConn().(*peerConn).Conn.(syscall.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	return raw.SyscallConn()
}
