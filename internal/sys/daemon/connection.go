package daemon

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// Each of these costs about a turn. One read can bring 75 of TLS's key updates.
	maxRead  = 2 << 10
	maxWrite = 8 << 10

	// The kernel doubles these. Left alone, it would give each socket megabytes,
	// out of an allowance that the replicas' own links need too.
	socketReadBuffer  = 32 << 10
	socketWriteBuffer = 64 << 10

	// patience is how long a peer may take over a whole request, and over each write of an answer.
	patience = 30 * time.Second
)

var errPutOut = connect.NewError(connect.CodeUnavailable, errors.New("the server is overloaded, and has dropped this connection"))

// connection is a stranger's socket, and the one goroutine that serves it. That
// goroutine runs only while it holds a turn. Read and Write give the turn up
// whenever the socket is not ready, so TLS and HTTP above them need know nothing of turns.
type connection struct {
	net.Conn // the socket, without its shortcuts for io.Copy, which would get round the turns
	socket   socket
	port     *Port
	caller   caller // guarded by port.mu

	// granted gets one value for each turn that is asked for, and is closed when the caller is put out.
	granted chan struct{}
	hangUp  context.CancelFunc // resets the socket and ends its call, without blocking

	// Only the connection's goroutine uses these.
	turnBegan time.Time // zero unless it holds a turn
	bytes     int       // read and written in this turn

	requestBytes int  // read since the last answer
	held         bool // Its call has called Hold.
	corked       bool // Its call has called Last, so nothing more is sent until the handler returns.
}

type connectionKey struct{}

// Aside gives up the turn of the call that ctx belongs to, waits, and takes
// another. A handler must wait in this way for anything but a disk or a brief
// lock. It must do so on its own goroutine, and hold no lock, since the next
// turn may be long in coming. Outside a stranger's call, Aside only calls wait.
func Aside(ctx context.Context, wait func() error) error {
	if t, ok := ctx.Value(connectionKey{}).(*task); ok {
		return t.aside(wait)
	}
	c, ok := ctx.Value(connectionKey{}).(*connection)
	if !ok || c.turnBegan.IsZero() {
		return wait()
	}
	c.rest(aside)
	err := wait()
	if !c.run() {
		return errPutOut
	}
	return err
}

type coresKey struct{}

// Compute runs work that needs only a core. A stranger has its turn for that. Exempt callers queue for half of the
// cores, so that more of them than the machine can serve do not starve the daemon, and one that has hung up costs nothing.
func Compute(ctx context.Context, work func() error) error {
	if cores, ok := ctx.Value(coresKey{}).(chan struct{}); ok {
		return wait.Holding(ctx, cores, work)
	}
	return work()
}

// Yield lets others run if the call's turn is over. A handler calls it between the pieces of long work. It fails once the call has ended.
func Yield(ctx context.Context) error {
	if c, ok := ctx.Value(connectionKey{}).(*connection); ok && !c.turnBegan.IsZero() && !c.run() {
		return errPutOut
	}
	return ctx.Err()
}

// Dear says that after its next Aside a call may work for milliseconds without a break. A turn
// is paid for only when it ends, so thousands of fresh hosts could each take such a one ahead of the users.
func Dear(ctx context.Context) {
	if c, ok := ctx.Value(connectionKey{}).(*connection); ok {
		c.port.update(func(*schedule, time.Duration) { c.caller.dear = true })
	}
}

func (c *connection) used() usage { return usage{time.Since(c.turnBegan), c.bytes} }

// rest gives up the turn, if the connection holds one.
func (c *connection) rest(next activity) {
	if c.turnBegan.IsZero() {
		return
	}
	used := c.used()
	c.turnBegan, c.bytes = time.Time{}, 0
	c.port.update(func(s *schedule, now time.Duration) { s.rest(now, &c.caller, used, next) })
}

// run returns once the connection holds a turn that has time left. It reports false if the caller is out.
func (c *connection) run() bool {
	holding, used := !c.turnBegan.IsZero(), c.used()
	if holding && used.cost() < turnLength {
		return true
	}
	c.turnBegan, c.bytes = time.Time{}, 0
	c.port.update(func(s *schedule, now time.Duration) {
		if holding {
			s.rest(now, &c.caller, used, aside)
		}
		s.ask(now, &c.caller)
	})
	return c.awaitTurn()
}

func (c *connection) awaitTurn() bool {
	_, in := <-c.granted
	if in {
		c.turnBegan = time.Now()
	}
	return in
}

// transfer reads or writes inside a turn, and waits for the socket outside one.
func (c *connection) transfer(when func(try func(attempt) bool) error, p []byte) (n int, err error) {
	failure := when(func(call attempt) (done bool) {
		if !c.run() {
			err = errPutOut
			return true
		}
		var overhead int
		n, overhead, err = call(p)
		c.bytes += overhead
		if errors.Is(err, syscall.EAGAIN) {
			c.rest(silent)
			return false
		}
		return true
	})
	if failure != nil {
		return 0, failure
	}
	if err != nil {
		return 0, err
	}
	c.bytes += n
	return n, nil
}

func (c *connection) Read(p []byte) (int, error) {
	n, err := c.transfer(c.socket.reading, p[:min(len(p), maxRead)])
	c.requestBytes += n
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

// reset closes the socket. A caller cannot escape the cost of its last packets by hanging up.
func (c *connection) reset() {
	last := usage{bytes: c.socket.overhead()}
	_ = c.Close()
	c.port.update(func(s *schedule, now time.Duration) {
		c.caller.host.charge(now, last.cost())
		s.carry(now, last)
	})
}

func (c *connection) Write(p []byte) (sent int, err error) {
	for sent < len(p) {
		if err := c.SetWriteDeadline(time.Now().Add(patience)); err != nil {
			return sent, err
		}
		n, err := c.transfer(c.socket.writing, p[sent:min(len(p), sent+maxWrite)])
		if err != nil {
			return sent, err
		}
		sent += n
	}
	return sent, nil
}
