package consensus

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
)

// A tunnel is a TLS connection of its own, so it shares no queue with the log or with another tunnel.
// Its user at either end holds one of a pair of local sockets, and two goroutines pump between the other and the peer.
//
// Bytes travel in frames, and an empty frame says that the sender's user has hung up. So each end can tell
// what a user did, which a lying seat may have caused, from what the path did: a byte that was changed, or an end
// that nobody announced. Bytes that the path only holds back are found by the accounts in duties.go.
const (
	tunnelFrame = 64 << 10
	// tunnelBuffer is what a local socket holds for a user that reads only now and then.
	tunnelBuffer = 1 << 20
	// tunnelPatiences is how many of the transport's patiences a write or a parting may take.
	tunnelPatiences = 5
)

// tunnelID names a tunnel to its two ends, and to nobody else.
type tunnelID uint64

// tunnel is one end of a tunnel.
type tunnel struct {
	id      tunnelID
	peer    ID
	dialled bool // This is the follower's end.
	remote  *tls.Conn
	local   net.Conn

	sent, received atomic.Uint64 // These count bytes of frames.
	delivering     atomic.Bool   // The pump waits for its user, and not for the peer.
	arrivals       arrivals      // The member's lock guards it.
}

// Tunnel connects to the [Config.Tunnel] of a peer. If that fails, or if the path later
// breaks the tunnel or holds it up, that counts against the peer's fitness to lead.
func (m *Member) Tunnel(ctx context.Context, to ID) (net.Conn, error) {
	before, _ := m.View()
	user, err := m.openTunnel(ctx, to)
	if err == nil {
		return user, nil
	}
	err = fmt.Errorf("opening a tunnel: %w", err)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.seen.view.Term == before.Term { // Otherwise the peer may just have been away, and been elected again.
		m.tunnelFailed(to, true, err)
	}
	return nil, err
}

func (m *Member) openTunnel(ctx context.Context, to ID) (user net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, tunnelPatiences*m.transport.patience)
	defer cancel()
	conn, err := m.transport.dial(ctx, to, protocolTunnel)
	if err != nil {
		return nil, err
	}
	remote := conn.(*tls.Conn)
	hangUp := func() { _ = remote.NetConn().Close() } // The first error says more.
	// A caller's handshake ends before the peer's does. The peer's first byte shows that it knows of the tunnel, and so will account for it.
	keep := context.AfterFunc(ctx, hangUp)
	_, err = io.ReadFull(remote, make([]byte, 1))
	if !keep() {
		return nil, ctx.Err()
	}
	var t *tunnel
	if err == nil {
		t, user, err = newTunnel(to, remote)
	}
	if err != nil {
		hangUp()
		return nil, err
	}
	t.dialled = true
	sendWithBBR(remote.NetConn().(*peerConn).Conn)
	go m.carry(t)
	return user, nil
}

func (m *Member) serveTunnel(from place.Certificate, conn net.Conn) {
	if _, err := conn.Write([]byte{1}); err != nil {
		return
	}
	t, user, err := newTunnel(ID(from.Place), conn.(*tls.Conn))
	if err != nil {
		return // The caller finds that the tunnel has broken.
	}
	carried := make(chan struct{})
	go func() {
		defer close(carried)
		m.carry(t)
	}()
	if m.tunnel != nil {
		m.tunnel(m.life, user)
	}
	_ = user.Close() // A user that wants it for longer has made a copy of the socket.
	<-carried
}

// newTunnel returns an end of a tunnel, and the socket for its user.
func newTunnel(peer ID, remote *tls.Conn) (t *tunnel, user net.Conn, err error) {
	state := remote.ConnectionState()
	secret, err := state.ExportKeyingMaterial("EXPORTER-kestrel-tunnel", nil, 8)
	if err != nil {
		return nil, nil, fmt.Errorf("naming a tunnel: %w", err)
	}
	t = &tunnel{id: tunnelID(binary.LittleEndian.Uint64(secret)), peer: peer, remote: remote}
	t.local, user, err = socketPair()
	return t, user, err
}

// carry pumps until both users have hung up, the tunnel breaks or the member stops.
func (m *Member) carry(t *tunnel) {
	m.mu.Lock()
	m.tunnels[t.id] = t
	m.mu.Unlock()
	patience := tunnelPatiences * m.transport.patience
	defer context.AfterFunc(m.life, t.abort)()
	sentAll := make(chan struct{})
	go func() {
		defer close(sentAll)
		t.pumpOut(patience)
	}()
	if err := t.pumpIn(); err != nil {
		m.mu.Lock()
		m.tunnelFailed(t.peer, t.dialled, fmt.Errorf("a tunnel broke: %w", err))
		m.mu.Unlock()
		t.abort()
	}
	_ = t.local.Close() // This tells the user, and has pumpOut say goodbye.
	<-sentAll
	t.abort()
	m.mu.Lock()
	delete(m.tunnels, t.id)
	m.mu.Unlock()
}

// abort closes both sockets, which ends both pumps.
func (t *tunnel) abort() {
	_, _ = t.remote.NetConn().Close(), t.local.Close() // Either may be closed already.
}

// pumpOut sends what the user writes, and an empty frame once it hangs up. The peer then has a while to do the same.
func (t *tunnel) pumpOut(patience time.Duration) {
	const header = 4
	buffer := make([]byte, header+tunnelFrame)
	for {
		n, _ := t.local.Read(buffer[header:]) // After any error nothing has been read.
		if n == 0 {
			_ = t.remote.SetReadDeadline(time.Now().Add(patience)) // The read sees any failure.
		}
		binary.LittleEndian.PutUint32(buffer, uint32(n))
		if _, err := (patientConn{t.remote, patience}).Write(buffer[:header+n]); err != nil {
			t.abort()
			return
		}
		t.sent.Add(uint64(header + n))
		if n == 0 {
			return
		}
	}
}

// pumpIn gives the user what the peer sends, and returns nil once the peer says that its own user has hung up.
func (t *tunnel) pumpIn() error {
	from := bufio.NewReader(countingReader{t.remote, &t.received})
	var body []byte
	for {
		var err error
		body, err = frame.Read(from, body, tunnelFrame)
		if err != nil || len(body) == 0 {
			return err
		}
		t.delivering.Store(true)
		_, _ = t.local.Write(body) // If the user has hung up, the rest is dropped, and pumpOut tells the peer.
		t.delivering.Store(false)
	}
}

type countingReader struct {
	from  net.Conn
	count *atomic.Uint64
}

func (r countingReader) Read(b []byte) (int, error) {
	n, err := r.from.Read(b)
	r.count.Add(uint64(n))
	return n, err
}

// socketPair returns two sockets that are joined to each other.
func socketPair() (a, b net.Conn, err error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("making a pair of sockets: %w", err)
	}
	var conns []net.Conn
	for _, fd := range fds {
		enlargeSending(fd, tunnelBuffer)
		file := os.NewFile(uintptr(fd), "tunnel")
		defer file.Close()
		conn, failure := net.FileConn(file)
		if failure != nil {
			err = fmt.Errorf("taking up a socket: %w", failure)
			continue
		}
		conns = append(conns, conn)
	}
	if err != nil {
		for _, conn := range conns {
			_ = conn.Close() // The first error says more.
		}
		return nil, nil, err
	}
	return conns[0], conns[1], nil
}
