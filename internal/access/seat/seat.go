// Package seat is a seat's end of the port that package door describes.
//
// A Client keeps a connection open to every replica, and joins whichever says
// that it leads. So a change of leader costs no handshake, and the client never
// has to find out that the old leader has failed. If the way to the leader
// stalls, it opens a second one through a follower, and gives up the first only
// when the second has brought a block: a leader that is merely slow waits for
// the seats that are connected, so hanging up on it could cost a tick.
//
// Every joined connection offers every move that is waiting. Requests are served
// from memory by the connection's own goroutines, so they never wait for the caller.
//
// The decisions are pure: which connections to open, join and close (routes.go),
// and what to offer on each (offers.go). The sockets are in connection.go.
package seat

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// ErrClosed ends the calls of a Client that has been closed.
var ErrClosed = errors.New("the seat's client is closed")

// Config says who a seat is, and where the replicas are.
type Config struct {
	Secret  ed25519.PrivateKey
	Genesis *genesis.Genesis // the manifest is enough
	Doors   []string         // the seats' port of each replica, in any order
	Log     *slog.Logger     // may be nil

	// SubmitOnly is for a process that plays many seats. Such a client is sent no
	// blocks, and once it has found the leader it keeps no other connection.
	SubmitOnly bool
}

// Client is one seat's connections to the ledger. It is safe for concurrent use.
type Client struct {
	config Config
	chain  chain.ID

	ctx     context.Context // ends with Close
	cancel  context.CancelFunc
	running sync.WaitGroup
	wake    chan struct{} // has keepLinks look at the routes again

	// mu guards the rest, and every link. It is never held during I/O.
	mu         sync.Mutex
	routes     routes
	waiting    waiting
	subscriber *subscriber // nil while nobody follows the blocks
	head       uint64
	failures   []error // for each door, why its last connection ended; nil while one is open
}

// Dial returns a client that connects in the background, and again whenever it
// must, until it is closed.
func Dial(config Config) (*Client, error) {
	if len(config.Doors) == 0 {
		return nil, errors.New("no address of a seats' port was given")
	}
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	c := &Client{
		config: config, chain: config.Genesis.ID(), wake: make(chan struct{}, 1),
		routes:   newRoutes(len(config.Doors), time.Duration(config.Genesis.Constants.BlockTime), config.SubmitOnly),
		failures: make([]error, len(config.Doors)),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.running.Go(c.keepLinks)
	return c, nil
}

// Close hangs up, and ends every call.
func (c *Client) Close() {
	c.cancel()
	c.running.Wait()
}

// Owe replaces the moves that the seat owes, the most urgent first, with those
// that are due after the block at a height. It does not wait. Each move is
// offered to every leader until one answers it. It is offered again only if it
// is still owed after the block that answered it, so call Owe after every block.
func (c *Client) Owe(after uint64, moves []chain.Move) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting.owe(after, moves)
	c.offer()
}

// Answer is what the ledger made of the moves of one Submit.
type Answer struct {
	Receipts []chain.Receipt
	Replica  uint64 // that gave the last of them
	// Lost counts the offers that were never answered. Unless it is 0, a move
	// that was refused may have been applied all the same.
	Lost int
}

// Submit offers the game moves of an envelope, and returns once each is applied
// or refused. A move for which a block had no room is offered again until it
// expires. The signature is not needed. If the key has no seat, the error is
// chain.Unbonded.
func (c *Client) Submit(ctx context.Context, e chain.Envelope) (Answer, error) {
	e.Sender = chain.KeyOf(c.config.Secret)
	for _, m := range e.Moves {
		if !m.Kind().Game() {
			return Answer{}, fmt.Errorf("a %s goes to the public port, and not to the seats'", m.Kind())
		}
	}
	s := newSubmission(e, time.Now())
	c.locked(func() {
		c.waiting.submit(s)
		c.offer()
	})
	wait.Wake(c.wake)
	var err error
	select {
	case <-s.done:
	case <-ctx.Done():
		err = ctx.Err()
	case <-c.ctx.Done():
		err = ErrClosed
	}
	var answer Answer
	c.locked(func() { answer, err = c.waiting.withdraw(s), cmp.Or(err, s.err) })
	if err != nil {
		return Answer{Lost: answer.Lost}, err
	}
	for i, entry := range e.Entries() {
		answer.Receipts[i].ID = entry.ID(c.chain)
	}
	return answer, nil
}

// Height is the highest block that a replica has shown to be committed.
func (c *Client) Height() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.head
}

// Err is nil while the client is joined to a leader, and otherwise says why it
// is not. It is chain.Unbonded if the key has no seat.
func (c *Client) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.routes.refusedSince(time.Time{}):
		return chain.Unbonded
	case c.routes.anyJoined():
		return nil
	case c.routes.anyOpen():
		return errors.New("no replica that can be reached leads the ledger")
	}
	return cmp.Or(cmp.Or(c.failures...), errors.New("no replica has answered on its seats' port"))
}

func (c *Client) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

// offer has every joined connection offer what it has not yet. The caller holds mu.
func (c *Client) offer() {
	for _, l := range c.routes.links {
		if l.joined {
			l.offerMore = true
			wait.Wake(l.wake)
		}
	}
}

// NewHTTPClient returns a client for calls to seats' ports, at URLs of the form
// https://host:port. It keeps one connection to each, since a seat may have few.
func NewHTTPClient(secret ed25519.PrivateKey, authority chain.Key) (*http.Client, error) {
	transport := client.NewTransport()
	transport.MaxConnsPerHost = 1
	transport.DialTLSContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		identity, err := door.SeatTLS(secret, authority, door.ProtocolHTTP)
		if err != nil {
			return nil, err
		}
		raw, err := transport.DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, handshakeTime)
		defer cancel()
		conn := tls.Client(raw, identity)
		if err := conn.HandshakeContext(ctx); err != nil {
			_ = raw.Close() // the first error says more
			return nil, err
		}
		return conn, nil
	}
	transport.HTTP2.StrictMaxConcurrentRequests = true
	return &http.Client{Transport: transport}, nil
}

// DialCalls returns a client of the Ledger and States services at some seats' ports.
func DialCalls(secret ed25519.PrivateKey, authority chain.Key, doors []string) (*client.Client, error) {
	web, err := NewHTTPClient(secret, authority)
	if err != nil {
		return nil, err
	}
	return client.Dial(URLs(doors), client.InOrder(), client.WithHTTPClient(web))
}

// URLs gives the base URL of each seats' port.
func URLs(doors []string) []string {
	urls := make([]string, len(doors))
	for i, addr := range doors {
		urls[i] = "https://" + addr
	}
	return urls
}

// PortOffset is how far above a replica's public port its seats' port lies, by default.
const PortOffset = 300

// DefaultDoors gives the seats' ports of the replicas at some public addresses,
// if they lie where they do by default.
func DefaultDoors(replicas []string) ([]string, error) {
	var doors []string
	for _, addr := range replicas {
		u, err := url.Parse(client.URL(addr))
		if err != nil {
			return nil, err
		}
		port, err := strconv.Atoi(u.Port())
		if err != nil {
			return nil, fmt.Errorf("%s names no port, so its seats' port cannot be worked out", addr)
		}
		doors = append(doors, net.JoinHostPort(u.Hostname(), strconv.Itoa(port+PortOffset)))
	}
	return doors, nil
}
