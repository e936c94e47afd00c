package peerport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// These bound the callers that have proved nothing, each of which takes one of the process's open files.
const (
	maxSilent    = 256  // They have not yet sent as much as a preauth. A newcomer puts the oldest out.
	maxStrangers = 128  // They are in a handshake, with no good preauth.
	maxPerPeer   = 512  // They are in a handshake, after a good preauth of one peer's.
	lobbyQueue   = 1024 // They wait in one lobby, and take no file yet.
)

// These limit the handshakes of callers that have no good preauth.
const strangersPerSecond, strangersBurst = 40, 65

// listener gives only connections whose callers have proved their places. See preauth.go.
type listener struct {
	transport *Transport
	common    net.Listener
	protocols []string
	life      context.Context
	end       context.CancelCauseFunc
	running   sync.WaitGroup
	proved    chan net.Conn
	// handshakes holds a token for each that is under way, by the place that its preauth proved. Strangers are at 0.
	handshakes map[ID]chan struct{}
	// strangers lets a few callers begin a handshake without a good preauth. That saves a peer's first call a second try,
	// and tells a replaced holder why it is refused. A flood can use it up, so no peer that listens depends on it.
	strangers *rate.Limiter

	mu     sync.Mutex
	silent [maxSilent]*net.Conn
	next   int // This is the oldest slot of silent.
}

// listen serves a port until ctx ends or the result is closed, and then closes it.
func (t *Transport) listen(ctx context.Context, common net.Listener, protocols []string) *listener {
	l := &listener{
		transport: t, common: common, protocols: protocols, proved: make(chan net.Conn),
		handshakes: map[ID]chan struct{}{0: make(chan struct{}, maxStrangers)},
		strangers:  rate.NewLimiter(strangersPerSecond, strangersBurst),
	}
	l.life, l.end = context.WithCancelCause(ctx)
	for id := range t.addresses {
		l.handshakes[id] = make(chan struct{}, maxPerPeer)
	}
	listeners := []net.Listener{common}
	var failure error
	for len(listeners) <= len(t.addresses)+1 && failure == nil {
		var queue net.Listener
		queue, failure = lobby.Open(common, lobbyQueue, nil)
		if failure == nil {
			listeners = append(listeners, queue)
		}
	}
	t.preauth.Lock()
	if failure == nil {
		t.preauth.port = common
	}
	t.exposed(failure)
	t.steer()
	t.preauth.Unlock()
	for _, queue := range listeners {
		l.running.Go(func() { l.accept(queue) })
	}
	l.running.Go(func() {
		<-l.life.Done()
		t.preauth.Lock()
		defer t.preauth.Unlock()
		t.preauth.port = nil
		for _, queue := range listeners {
			_ = queue.Close() // Nothing is lost with a listener.
		}
	})
	return l
}

// steer gives the kernel the peers' admission tokens. The first lobby is for those with no salt. The caller holds t.preauths.
func (t *Transport) steer() {
	if t.preauth.port == nil {
		return
	}
	var routes []lobby.Route
	for i, id := range slices.Sorted(maps.Keys(t.addresses)) {
		routes = append(routes, t.preauth.with[id].routes(uint8(id), i+2, 1)...)
	}
	t.exposed(lobby.Steer(t.preauth.port, admissionTokenOffset, routes, 0))
}

// exposed says once that the lobbies do not work. The caller holds t.preauths.
func (t *Transport) exposed(err error) {
	if err != nil && !t.preauth.warned {
		t.preauth.warned = true
		t.logger.Warn("a flood of calls may keep peers from connecting", "error", err)
	}
}

func (l *listener) Addr() net.Addr { return l.common.Addr() }

func (l *listener) Close() error {
	l.end(net.ErrClosed)
	l.running.Wait()
	return nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.proved:
		return conn, nil
	case <-l.life.Done():
		return nil, context.Cause(l.life)
	}
}

// accept waits for no caller, and being one goroutine, it takes one core at most.
func (l *listener) accept(listener net.Listener) {
	for l.life.Err() == nil {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			l.end(err)
		case err != nil: // The process is short of files or of memory, for now.
			wait.For(l.life, 10*time.Millisecond)
		default:
			first := make([]byte, preauthSize)
			n := lobby.Arrived(conn, first)
			if n == len(first) {
				l.judge(conn, first)
			} else {
				l.awaitPreauth(conn, first, n)
			}
		}
	}
}

// awaitPreauth is for a caller of whose first bytes only n have come. The kernel holds back most of those.
func (l *listener) awaitPreauth(conn net.Conn, first []byte, n int) {
	l.mu.Lock()
	slot := l.next
	oldest := l.silent[slot]
	l.silent[slot], l.next = &conn, (slot+1)%maxSilent
	l.mu.Unlock()
	if oldest != nil {
		reset(*oldest)
	}
	l.running.Go(func() {
		defer context.AfterFunc(l.life, func() { reset(conn) })()
		_, err := io.ReadFull(deadlined(conn, l.transport.patience), first[n:])
		l.mu.Lock()
		waiting := l.silent[slot] == &conn
		if waiting {
			l.silent[slot] = nil
		}
		l.mu.Unlock()
		if err == nil && waiting {
			l.judge(conn, first)
		} else {
			reset(conn)
		}
	})
}

// judge begins a handshake with a caller, or hangs up. It waits for nothing, since a new socket has room for a reply.
func (l *listener) judge(conn net.Conn, first []byte) {
	near := &peerConn{Conn: conn, transport: l.transport}
	k := decodeFixed[preauth](first)
	if k.Mark != preauthMark {
		near.unread = first
	}
	peer, answer := l.transport.answer(k)
	answer.Admitted = l.makeRoom(peer)
	if k.Mark == preauthMark {
		_, _ = conn.Write(encodeFixed(answer)) // The handshake sees any failure.
	}
	if !answer.Admitted {
		reset(conn)
		return
	}
	l.running.Go(func() {
		defer func() { <-l.handshakes[peer] }()
		l.shakeHands(near)
	})
}

// makeRoom takes a token for a handshake, if there is one.
func (l *listener) makeRoom(peer ID) bool {
	if peer == 0 && !l.strangers.Allow() {
		return false
	}
	select {
	case l.handshakes[peer] <- struct{}{}:
		return true
	default:
		return false
	}
}

func (l *listener) shakeHands(near *peerConn) {
	t := l.transport
	ctx, cancel := context.WithTimeout(l.life, t.patience)
	defer cancel()
	_ = near.SetDeadline(time.Time{}) // The handshake sees any failure.
	conn := tls.Server(near, t.tlsConfig(func(id ID) bool { return t.addresses[id] != "" }, l.protocols...))
	err := t.shakeHands(ctx, near, conn)
	if err != nil {
		t.logger.Debug("a caller was refused", "from", near.RemoteAddr(), "error", err)
		return
	}
	select {
	case l.proved <- conn:
	case <-l.life.Done():
		_ = near.Close() // Nothing has been sent on it.
	}
}

// answer judges a preauth. It returns the peer that made it, or zero.
func (t *Transport) answer(k preauth) (peer ID, n preauthReply) {
	n.Certificate = t.own.Certificate
	t.preauth.Lock()
	defer t.preauth.Unlock()
	a := t.preauth.with[ID(k.Place)]
	if k.Mark != preauthMark || a == nil {
		return 0, n
	}
	before := a.current.value
	if a.judge(k, time.Now()) {
		peer = ID(k.Place)
	}
	if a.current.value != before {
		t.steer()
	}
	n.Salt = a.current.value
	return peer, n
}

// reset hangs up in a way that leaves the kernel nothing to remember.
func reset(conn net.Conn) {
	if socket, ok := conn.(*net.TCPConn); ok {
		_ = socket.SetLinger(0) // It fails only on a socket that is closed already.
	}
	_ = conn.Close()
}

func deadlined(conn net.Conn, patience time.Duration) net.Conn {
	_ = conn.SetDeadline(time.Now().Add(patience)) // The next read or write sees any failure.
	return conn
}
