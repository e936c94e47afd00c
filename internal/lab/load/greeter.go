package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"net"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// readyGreetings is as many as a replica lets in at once.
const readyGreetings = 4096

// greeter makes the crowd's TLS handshakes. Their first half is dear, and a replica that
// is overloaded takes thousands at once and then none for a while. So they are begun
// beforehand, and one whose hello was never answered is used again. A replica sees no
// difference, since it answers each hello once at most, and makes a whole handshake for each.
type greeter struct {
	ctx               context.Context
	ready, unanswered chan *greeting
	// cores has a place for each handshake that may be worked on at once. A user who waits
	// for one has dialled and is being timed, and the other cores let the next dial on time.
	cores chan struct{}
	// starting has as many places, for users in awaitCore.
	starting chan struct{}
}

func newGreeter(ctx context.Context) *greeter {
	g := &greeter{ctx, make(chan *greeting, readyGreetings), make(chan *greeting, readyGreetings), make(chan struct{}, mostCores()), make(chan struct{}, mostCores())}
	go func() {
		var next *greeting
		for wait.Holding(ctx, g.cores, func() error { next = newGreeting(ctx); return ctx.Err() }) == nil {
			select {
			case g.ready <- next:
			case <-ctx.Done():
			}
		}
	}()
	return g
}

// awaitCore holds a user back while this machine is behind with its handshakes. If it dialled, the replica
// would reset it for its silence, and its next try would put the machine further behind.
func (g *greeter) awaitCore() {
	_ = wait.Holding(g.ctx, g.starting, func() error { return wait.Holding(g.ctx, g.cores, g.ctx.Err) }) // Its call then fails too.
}

// greet makes a handshake on a socket.
func (g *greeter) greet(socket net.Conn) (*tls.Conn, error) {
	next := g.take()
	answer := bufio.NewReaderSize(socket, 16)
	_, err := socket.Write(next.hello)
	if err == nil {
		_, err = answer.Peek(1)
	}
	if err != nil {
		select {
		case g.unanswered <- next:
		default:
			next.resume() // Without a socket, its handshake fails.
		}
		return nil, err
	}
	next.Conn, next.answer = socket, answer
	return next.secured, wait.Holding(g.ctx, g.cores, func() error {
		next.resume()
		return next.secured.Handshake()
	})
}

func (g *greeter) take() *greeting {
	for _, from := range []chan *greeting{g.unanswered, g.ready} {
		select {
		case next := <-from:
			return next
		default:
		}
	}
	return newGreeting(g.ctx)
}

// greeting is a handshake that has stopped in its first write, and the socket on which it goes on.
type greeting struct {
	net.Conn // It and answer are nil until the hello is answered.
	answer   *bufio.Reader
	secured  *tls.Conn

	hello   []byte
	written chan struct{} // It is closed once hello is set.
	resumed chan bool     // It gets one value, which says whether there is a socket.
	over    <-chan struct{}
}

func newGreeting(ctx context.Context) *greeting {
	g := &greeting{written: make(chan struct{}), resumed: make(chan bool, 1), over: ctx.Done()}
	// To check the certificate would cost only the load, and not the replica.
	g.secured = tls.Client(g, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.1"}})
	go g.secured.Handshake() //nolint:errcheck // greet asks again, and gets its error
	<-g.written
	return g
}

func (g *greeting) resume() { g.resumed <- g.Conn != nil }

func (g *greeting) Read(p []byte) (int, error) { return g.answer.Read(p) }

func (g *greeting) Write(p []byte) (int, error) {
	if g.hello != nil {
		return g.Conn.Write(p)
	}
	g.hello = bytes.Clone(p)
	close(g.written)
	select {
	case connected := <-g.resumed:
		if connected {
			return len(p), nil
		}
	case <-g.over:
	}
	return 0, net.ErrClosed
}
