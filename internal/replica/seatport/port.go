// Package seatport is a replica's port for validators that hold seats. Package
// door has its formats, and package pull the leader's decisions; this is the
// shell of sockets, clocks and goroutines around them.
//
// A caller first proves its key (handshake.go). From then on, everything that it
// costs is counted against its seat. There are only so many seats, so the sum is
// bounded, and no seat can take what belongs to another. A connection then
// becomes one of three things:
//
//   - a line, which carries blocks one way and moves the other (line.go, term.go, link.go);
//   - a connection for queries and states, in HTTP/2 (http.go);
//   - a connection that a follower passes on to the leader (pass.go).
//
// The port shares no queue, quota or table with the public one.
package seatport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Config is what the port needs of its replica. It calls the functions from
// many goroutines at once.
type Config struct {
	TLS       *tls.Config // from door.ReplicaTLS
	Authority chain.Key   // that signed its certificate
	Constants chain.Constants
	// Rate is the bytes a second that the replica's link has for seats, each way.
	Rate int
	Log  *slog.Logger

	// Status describes the replica. The port fills in Leading.
	Status func() door.Status
	// Seated says whether a key holds a seat in the replica's newest block, and gives its height.
	Seated func(chain.Key) (height uint64, seated bool)
	// Barrier returns once the replica holds every block that was committed before the call.
	Barrier func(context.Context) error
	// Part reads a block as seats are sent it, from an offset on, and says how
	// many bytes follow. It returns a bounded part, however large the block is.
	Part func(height uint64, offset int) (part []byte, rest uint32, err error)
	// Dial opens a connection that another replica will hand to its port's ServePassed.
	Dial func(ctx context.Context, replica uint64) (net.Conn, error)
}

// Port serves the seats. Each connection has goroutines of its own, and mu
// guards all that they share: the seats, their lines, and the leader's round.
type Port struct {
	Config
	blockTime time.Duration

	strangers    *handshakes
	greetings    *limiter // for the handshakes of seats
	in, out, cpu *limiter // for all but the lines' moves, and the answers to them
	cores        chan struct{}
	queries      *queryListener
	running      sync.WaitGroup

	mu    sync.Mutex
	seats map[chain.Key]*seat
	term  *Term // nil unless the replica leads
}

// seat is the account of a key that holds a seat and has called.
type seat struct {
	key          chain.Key
	in, out, cpu *share
	greetings    *share
	calls        callPlaces

	// Port.mu guards these.
	knocks                  knocks
	lines                   []*line
	framed, passed, queries table
	leaving, dismissed      bool
	excusedFor              uint64        // the newest block that it has begun to be written
	excusedUntil            time.Duration // by what out has been given; see excuse
}

// table holds a seat's connections of one kind.
type table []*tableEntry

type tableEntry struct {
	hangUp func()
	heard  atomic.Int64 // when, in Unix nanoseconds
}

func (m *tableEntry) hear() { m.heard.Store(time.Now().UnixNano()) }

func compareHeard(a, b *tableEntry) int { return cmp.Compare(a.heard.Load(), b.heard.Load()) }

// add makes room by hanging up on the connection that has been silent for
// longest. Refusing the new one would lock out a validator whose machine has
// restarted, for as long as its old connections linger.
func (t *table) add(hangUp func(), limit int) *tableEntry {
	if len(*t) == limit {
		victim := slices.MinFunc(*t, compareHeard)
		victim.hangUp()
		t.remove(victim)
	}
	m := &tableEntry{hangUp: hangUp}
	m.hear()
	*t = append(*t, m)
	return m
}

func (t *table) remove(m *tableEntry) {
	*t = slices.DeleteFunc(*t, func(other *tableEntry) bool { return other == m })
}

// New returns a port that is not yet serving.
func New(c Config) *Port {
	return &Port{
		Config: c, blockTime: time.Duration(c.Constants.BlockTime),
		strangers: newHandshakes(maxHandshakes), greetings: newLimiter(),
		in: newLimiter(), out: newLimiter(), cpu: newLimiter(),
		cores: make(chan struct{}, workCores), queries: newQueryListener(),
		seats: map[chain.Key]*seat{},
	}
}

func (p *Port) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

// onLink is how long some bytes take on the replica's link.
func (p *Port) onLink(bytes int) time.Duration {
	return time.Duration(float64(bytes) / float64(p.Rate) * float64(time.Second))
}

// OnShare is how long some bytes take at one seat's share of the link, if every seat is using its own.
func (p *Port) OnShare(bytes int) time.Duration { return p.onLink(bytes * int(p.Constants.Seats)) }

// Serve serves the TCP connections of a listener until ctx ends. The handler
// gets the seats' calls in HTTP/2, and door.SeatOf says whose each is.
func (p *Port) Serve(ctx context.Context, l net.Listener, handler http.Handler) error {
	defer p.running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = l.Close() })
	p.running.Go(func() { p.serveQueries(ctx, handler) })
	p.running.Go(func() { p.keepSeats(ctx) })
	for {
		conn, err := l.Accept()
		switch {
		case ctx.Err() != nil:
			if err == nil {
				_ = conn.Close() // nothing was said on it
			}
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accepting seats: %w", err)
		case err != nil:
			p.Log.Warn("could not accept a seat's connection", "error", err)
			wait.For(ctx, 100*time.Millisecond)
			continue
		}
		// It enters the table here, so that no more goroutines start than that holds.
		c := newConnection(ctx, conn.(*net.TCPConn))
		h := p.strangers.begin(hostOf(conn.RemoteAddr()), c.hangUp)
		p.running.Go(func() { p.serve(c, h) })
	}
}

// ServePassed serves a seat's connection that another replica has passed on,
// until it closes or ctx ends. That replica bounds how many there are.
func (p *Port) ServePassed(ctx context.Context, conn *net.TCPConn) {
	p.serve(newConnection(ctx, conn), nil)
}

// serve is given the connection's place among the strangers, unless it was passed on.
func (p *Port) serve(c *connection, h *handshake) {
	defer c.hangUp()
	direct := h != nil
	conn, key, err := p.authenticate(c, h)
	if direct {
		p.strangers.end(h)
	}
	if err != nil {
		return // and is not logged, since a flood of handshakes would fill the disk
	}
	s := p.seatOf(key)
	if conn.ConnectionState().NegotiatedProtocol == door.ProtocolHTTP {
		p.handOver(s, c, conn)
		return
	}
	to, err := p.serveLine(s, c, conn)
	if err == nil && direct {
		err = p.pass(s, c, conn, to)
	}
	p.Log.Debug("a seat's connection closed", "seat", key, "error", err)
}

// authenticate makes the handshake, and turns away a key that holds no seat.
func (p *Port) authenticate(c *connection, h *handshake) (*tls.Conn, chain.Key, error) {
	ctx, cancel := context.WithTimeout(c.open, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, c.hangUp)()
	// A caller waits for a turn only once it has sent its greeting.
	k := &knocked{hangUp: c.hangUp}
	conn := tls.Server(c, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		s := p.answerKnock(hello, k)
		switch {
		case s == nil && h == nil:
			return nil, errors.New("a connection that was passed on did not knock")
		case s == nil:
			return p.TLS, h.cpu.pay(ctx, handshakePrice)
		case h != nil:
			p.strangers.end(h)
		}
		context.AfterFunc(ctx, func() { p.locked(func() { s.knocks.remove(k) }) })
		return p.TLS, s.greetings.buy(ctx, handshakePrice)
	}})
	if err := conn.Handshake(); err != nil {
		return nil, chain.Key{}, err
	}
	state := conn.ConnectionState()
	key := door.KeyOf(state)
	if state.NegotiatedProtocol == "" {
		return nil, key, errors.New("the caller named no protocol")
	}
	if _, seated := p.Seated(key); seated {
		return conn, key, nil
	}
	// The key may have staked in a block that this replica has yet to apply.
	if err := p.Barrier(ctx); err != nil {
		return nil, key, err
	}
	height, seated := p.Seated(key)
	if seated {
		return conn, key, nil
	}
	if state.NegotiatedProtocol == door.Protocol {
		_ = door.Write(conn, door.Refusal{Reason: chain.Unbonded, Height: height}) // the connection ends anyway
	}
	return nil, key, chain.Unbonded
}

// answerKnock gives k a place among the handshakes of the seat that signed a
// greeting's knock, and returns that seat. It returns nil for a stranger.
func (p *Port) answerKnock(hello *tls.ClientHelloInfo, k *knocked) *seat {
	knock, ok := door.FindKnock(hello.SupportedProtos)
	if !ok {
		return nil
	}
	if _, seated := p.Seated(knock.Key); !seated || !knock.Signed(p.Authority) {
		return nil
	}
	s := p.seatOf(knock.Key)
	k.time = knock.Time
	p.locked(func() { s.knocks.add(k) })
	return s
}

// seatOf finds or opens a seat's account.
func (p *Port) seatOf(key chain.Key) *seat {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.seats[key]
	if s == nil {
		s = &seat{key: key, in: p.in.share(), out: p.out.share(), cpu: p.cpu.share(), greetings: p.greetings.share()}
		p.seats[key] = s
	}
	return s
}

// keepSeats sends the heartbeats, and hangs up on keys that have left their seats.
func (p *Port) keepSeats(ctx context.Context) {
	for wait.For(ctx, min(max(p.blockTime/8, 100*time.Millisecond), time.Second)) {
		var keys []chain.Key
		p.locked(func() { keys = slices.Collect(maps.Keys(p.seats)) })
		keys = slices.DeleteFunc(keys, func(key chain.Key) bool {
			_, seated := p.Seated(key)
			return seated
		})
		p.locked(func() {
			for _, key := range keys {
				p.dismiss(p.seats[key])
			}
			for l := range p.lines {
				l.beat = true
				wait.Wake(l.wake)
			}
		})
	}
}

// dismiss closes a former seat's account. If it calls again, it is told why.
func (p *Port) dismiss(s *seat) {
	if !s.leaving {
		s.leaving = true // it has one more heartbeat in which to read its last receipts
		return
	}
	for _, m := range slices.Concat(s.framed, s.passed, s.queries) {
		m.hangUp()
	}
	s.dismissed = true
	delete(p.seats, s.key)
}

// enter adds a connection to one of a seat's tables, and returns the function that takes it out.
func (p *Port) enter(s *seat, t *table, c *connection, limit int) (m *tableEntry, leave func()) {
	p.locked(func() {
		if m = t.add(c.hangUp, limit); s.dismissed {
			c.hangUp()
		}
	})
	return m, func() { p.locked(func() { t.remove(m) }) }
}

// lines yields every line. The caller holds mu.
func (p *Port) lines(yield func(*line) bool) {
	for _, s := range p.seats {
		for _, l := range s.lines {
			if !yield(l) {
				return
			}
		}
	}
}

// Connected is how many seats have a line to this replica.
func (p *Port) Connected() (seats int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.seats {
		seats += min(len(s.lines), 1)
	}
	return seats
}
