// Package links joins each pair of replicas apart from Raft, and floods heads, calls, reports and moves between them.
//
// Both ends of a pair dial, and either connection carries both ways. So a replica that can only call, or only be
// called, is as well linked as any. Nothing here waits for a disk, the boot gate or the ledger.
//
// There are no queues to fall behind in. A [Mesh] holds the newest statement of each signer on each topic, and a pool of
// moves. A connection remembers what it has carried, and sends the most urgent thing that it has not. A new connection
// has carried nothing, so it begins with all of that, and a lost message needs no other repair.
//
// These are the classes, most urgent first, and all that can wait in each:
//
//	control     a pulse, the roster, and MaxWants requests for parts for each peer
//	statements  one for each place and topic, of up to MaxStatement bytes
//	moves       MaxPool bytes to be sent, and maxInbox that have arrived and were not yet taken
//	parts       the names of mostToServe for each peer, and one part for each connection
package links

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// MaxRate is the most that a replica sends to one peer, in bytes a second.
const MaxRate = 12_500_000

// Config is what a replica gives its mesh. None of the functions but Dial may wait.
type Config struct {
	Chain       chain.ID
	Credentials place.Credentials
	// Dial connects to the holder of a place, which hands its end to [Mesh.Serve]. It authenticates
	// both ends, and the connection must fail when either's key is replaced.
	Dial func(ctx context.Context, peer uint8) (net.Conn, error)
	// Roster returns the replica's roster, and Learn tells it of a certificate that has not been checked.
	Roster func() place.Roster
	Learn  func(place.Certificate)
	// ReadPart returns a part for a peer, packed.
	ReadPart func(parts.ID) (packed []byte, ok bool)
	// Rate is the most that is sent to one peer, in bytes a second.
	Rate int
	Log  *slog.Logger
}

// Kind says what a [Message] holds.
type Kind uint8

// The kinds. All but Move are statements.
const (
	Seats       = Kind(place.OfSeats)
	Head        = Kind(place.OfHead)
	Call        = Kind(place.OfCall)
	Report      = Kind(place.OfReport)
	Offer       = Kind(place.OfOffer)
	Move   Kind = 64
)

// Message is something that has been flooded. Its body is shared, and must not be changed.
type Message struct {
	Kind Kind
	// From is the peer that passed it on, or 0 if it is this replica's own.
	From uint8
	// At is when it was made, by this replica's clock. That leaves out its time on the wire, but not the time that peers held it.
	At time.Time
	// A statement is genuine, and its signer is not known to have been replaced. A move has only a Body.
	place.Statement
}

// Mesh is one replica's links. It is safe for concurrent use, and only Run and Serve wait.
type Mesh struct {
	config Config
	room   *semaphore.Weighted // It counts the bytes of the inbox.

	floodBytes, partBytes atomic.Uint64
	headsChanged          wait.Latest[struct{}]

	// mu guards the rest, and what each peer and connection has to send. It is never held across I/O.
	mu     sync.Mutex
	peers  map[uint8]*peer // The map itself never changes.
	opened uint64          // This counts the connections.
	board  board
	pool   pool
	inbox  []Message
}

// New returns a mesh that is linked to nobody until it is run.
func New(c Config) *Mesh {
	m := &Mesh{config: c, room: semaphore.NewWeighted(maxInbox), peers: map[uint8]*peer{}}
	m.board = board{held: map[slot]*posted{}, serial: uint64(max(time.Now().UnixNano(), 0))}
	m.pool.byKey = map[string]*pooled{}
	for i := range c.Credentials.Replicas {
		if other := i + 1; other != c.Credentials.Place {
			m.peers[other] = &peer{place: other, awaited: map[parts.ID][]chan<- []byte{}}
		}
	}
	return m
}

// Run keeps a connection dialled to each peer until ctx ends.
func (m *Mesh) Run(ctx context.Context) error {
	var dialling sync.WaitGroup
	for _, p := range m.peers {
		dialling.Go(func() {
			for ; ctx.Err() == nil; wait.For(ctx, redialPause) {
				conn, err := m.config.Dial(ctx, p.place)
				if err == nil { // Package consensus logs a peer that cannot be reached.
					m.carry(ctx, p, dialled, conn)
				}
			}
		})
	}
	dialling.Wait()
	return nil
}

// Serve carries a connection that a peer has dialled, until that fails or ctx ends. It closes the connection.
func (m *Mesh) Serve(ctx context.Context, from uint8, conn net.Conn) {
	defer conn.Close()
	if p := m.peers[from]; p != nil {
		m.carry(ctx, p, accepted, conn)
	}
}

// Take returns the calls, the reports, the offers and the moves that have come since it was last called, in that order.
// Those include this replica's own calls and reports. Of each signer's it has only the newest.
func (m *Mesh) Take() []Message {
	roster := m.config.Roster()
	m.mu.Lock()
	defer m.mu.Unlock()
	var taken []Message
	for _, p := range m.board.inOrder(roster) {
		if !p.taken && (p.Kind == Call || p.Kind == Report || p.Kind == Offer) {
			taken, p.taken = append(taken, p.Message), true
		}
	}
	for _, move := range m.inbox {
		m.room.Release(costOf(move.Body))
	}
	taken, m.inbox = append(taken, m.inbox...), nil
	return taken
}

// Refuses reports whether a signer's key is known to have been replaced.
func (m *Mesh) Refuses(signer place.Certificate) bool { return m.config.Roster().Refuses(signer) }

// Received counts the bytes that peers have flooded to this replica. It leaves out parts.
func (m *Mesh) Received() uint64 { return m.floodBytes.Load() }

// Fetched counts the bytes of the parts that peers have sent.
func (m *Mesh) Fetched() uint64 { return m.partBytes.Load() }

// Linked counts the peers to which a connection is open.
func (m *Mesh) Linked() (peers int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.peers {
		if p.active != nil {
			peers++
		}
	}
	return peers
}

// wakeAll tells each peer's active connection that there is something new. The caller holds the lock.
func (m *Mesh) wakeAll() {
	for _, p := range m.peers {
		p.wake()
	}
}
