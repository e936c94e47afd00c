// Package consensus keeps one log of opaque entries on several replicas.
//
// It is etcd's Raft behind a boot gate. Raft counts on every voter to remember
// what it acknowledged and whom it voted for, and a replica cannot tell that
// its disk has been wiped or rolled back. So after every boot it assumes the
// worst: it neither votes, acknowledges nor serves until it has learnt from
// the others everything that it could have promised them. See gate.go.
// The gate also keeps out a disk of a history that a restore has lost. See inquiry.go.
// The same gate lets in a replica whose key replaces another's. See roster.go.
//
// Every decision is made by a core that does no I/O. Ticks, messages and
// finished work go in; things to store, send and apply come out. A [Member]
// surrounds the core with a clock, a Pebble store and package peerport, and the
// tests surround the same core with a seeded simulation of all three.
//
// A program supplies a [StateMachine], calls [Open] and then [Member.Run]. It
// watches [Member.View] to learn when it leads, extends the log with
// [Member.Propose], and calls [Member.Barrier] before it answers a read.
package consensus

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// MaxEntry is the size of the largest entry, in bytes.
const MaxEntry = 16 << 20

// DefaultRetainEntries stands in for a Config.RetainEntries of 0.
const DefaultRetainEntries = 4096

// ID names a replica. Zero names none.
type ID = peerport.ID

// Position names an entry of the log. Two logs of one history that hold the same position
// are equal up to it. The zero Position is the start of every log.
type Position struct {
	Term  uint64
	Index uint64
}

// Behind reports whether a log that ends at p would lose an election to one
// that ends at q.
func (p Position) Behind(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// StateMachine is what the log's entries act on.
//
// Apply, Import, Replace, Newest and Has are called one at a time, from a goroutine that nothing else
// waits for. Saved, Export and NameOf may be called at any moment.
type StateMachine interface {
	// Apply applies the next committed entry. Indexes rise, with gaps where
	// the log holds entries of its own. It may keep data but not change it.
	// An error stops the member.
	Apply(at Position, data []byte) error

	// Saved is the position of the last entry whose effect would survive a
	// power cut, or zero. When the member opens, the machine must stand exactly
	// there. Later entries are held in memory as well as on disk, so Saved
	// should trail Apply by no more than some tens of megabytes.
	Saved() Position

	// Export encodes the machine's state, as of one applied position no older than Saved.
	Export() []byte

	// Import replaces the state with one that a peer exported. On success
	// the new state is durable and Saved is its position. After an error or a
	// crash the machine stands where it stood. It may ask [Member.Peers] for more.
	Import(state []byte) error

	// Replace is Import for a state that may be of another history than the machine's own.
	Replace(state []byte) error

	// NameOf names an entry by its data alone. It must be quick.
	NameOf(data []byte) Name

	// Newest is the name of the last entry that has been applied, or zero.
	Newest() Name

	// Has says whether an entry that some replica has applied is in the machine's history. The log no longer reaches back to it.
	Has(at Position, name Name) Standing
}

// A Foreseer is a StateMachine that can begin on an entry before it is committed.
type Foreseer interface {
	// Foresee is told of the newest entry that a follower has been sent, which may never be committed. Nobody else
	// may see any effect of it until Apply. It is called between calls of Apply and Import, and not for every entry.
	Foresee(data []byte)
}

// Config describes one replica.
type Config struct {
	// Credentials say which replica this is, and whom it trusts.
	Credentials place.Credentials
	// Peers holds the address at which this replica dials each other one. It
	// is empty for a ledger of one. An entry for the replica itself is ignored.
	Peers map[ID]string
	// Listener accepts the peers' TCP connections. The member closes it. It may come later, by [Member.ListenOn].
	Listener net.Listener
	// Env is the machine from which it dials.
	Env env.Env
	// Dir holds the log, and nothing else. A damaged log is moved to a name beside it.
	Dir string
	// Handler, if set, serves the requests that peers make through [Member.Peers].
	Handler http.Handler
	// Link, if set, serves a connection that the holder of a place opened with [Member.DialLink].
	// It must return when the context ends.
	Link func(ctx context.Context, from uint8, conn net.Conn)
	// LinksOnly keeps the member out of the log: it neither sends nor takes a message, so its gate never opens, and its peers find it down.
	// It has no stored roster, so it links to nobody until a majority of the places have told it theirs.
	LinksOnly bool

	// Held keeps the gate shut until [Member.Release], for a program that must first
	// fetch something from the peers that the log does not hold. Handler and
	// [Member.Peers] do not wait for that. A ledger of one is never held.
	Held bool
	// Restored says that the disk has been put back to an earlier time. If a majority have forgotten so, a new era begins.
	Restored bool

	// ElectionTimeout is the least silence after which a leader is replaced;
	// each follower waits up to twice as long. Heartbeats go ten times as
	// often. Zero means [DefaultElectionTimeout].
	ElectionTimeout time.Duration
	// Leeway is how long an entry may take from its proposal until it is applied. A leader that keeps taking
	// longer hands over, unless no heir would do better. It is at least 0.4 election timeouts, and zero means 0.6.
	Leeway time.Duration
	// RetainEntries is how many saved entries are kept for peers that lag, so
	// long as they fit in 64 MiB. Zero means 4,096. More are kept while a peer copies a state; see copying.go.
	RetainEntries int
	// Logger defaults to [slog.Default].
	Logger *slog.Logger
	// FS defaults to the operating system's files.
	FS vfs.FS
	// Watchdog, if set, watches FS and the state machine's files. A call that takes
	// five election timeouts is overdue; see [Status.Hang].
	Watchdog *storage.Watchdog
}

// DefaultElectionTimeout replaces a dead leader in about a second.
const DefaultElectionTimeout = 800 * time.Millisecond

// View is what a replica believes about leadership.
type View struct {
	// Open says that the boot gate has opened.
	Open bool
	Term uint64
	// Leader is zero while none is known.
	Leader ID
	// Leading says that this replica leads and has applied every entry of
	// earlier terms, so that its state is the one its next proposal acts on.
	Leading bool
}

// Status describes a replica to its operator.
type Status struct {
	View
	// Waiting says in a sentence why the gate is shut. It is empty once open.
	Waiting string
	// Boot is the nonce by which a [place.Consent] names this process.
	Boot uint64
	// Last is the end of its log.
	Last Position
	// Lost says that the replica started without its log, and has not yet passed the gate.
	Lost bool
	// Hang names a call to the disk that is overdue, or is nil. While there is one,
	// the replica passes no barrier and makes no proposal, and it gives up the lead.
	Hang error
	// Damage is how many damaged logs the member has moved aside.
	Damage uint64
	// Applied and Committed are indexes of the log.
	Applied, Committed uint64
	// Roster holds the highest certificate that the replica has seen for each place.
	Roster place.Roster
	// Peers is in order of ID.
	Peers []PeerStatus
}

// PeerStatus is what one replica knows of another.
type PeerStatus struct {
	ID ID
	// Connected says that a connection to the peer works in both directions.
	Connected bool
}

var (
	// ErrGateShut means that the replica has not yet passed its boot gate.
	ErrGateShut = errors.New("the replica is still recovering")
	// ErrNotLeader means that a proposal did not enter the log.
	ErrNotLeader = errors.New("the replica does not lead")
	// ErrDeposed means that a proposal entered the log but its leader's term ended.
	// It may yet be committed, and then it is applied like any other entry.
	ErrDeposed = errors.New("the replica stopped leading before the entry was applied")
	// ErrTooLarge means that a proposal is larger than [MaxEntry].
	ErrTooLarge = errors.New("the entry is too large")
	// ErrReplaced means that the authority has given this replica's place to another key.
	ErrReplaced = errors.New("this replica's key has been replaced")
	// ErrStopped means that [Member.Run] has ended.
	ErrStopped = errors.New("the replica has stopped")
)
