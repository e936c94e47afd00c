// Package door is what a seat and a replica say to each other on the seats'
// port, and how each proves who it is. It holds formats only.
//
// The port speaks TLS 1.3. The replica shows a certificate signed by the
// authority in the genesis, and the seat proves its Ed25519 key, so nothing that
// it sends needs a signature. The seat's first message holds a [Knock], which takes
// it past any crowd of strangers. The handshake chooses one of two protocols. On
// [ProtocolHTTP] a seat makes the calls of the Ledger service. On [Protocol] the
// two ends exchange frames:
//
//	seat                     replica
//	                 <-      Status      at once, and several times a block
//	Join             ->                  once a Status says Leading
//	                 <-      Block       every block, from the one asked for
//	Seen             ->                  for each block, as soon as it has arrived
//	Offer            ->                  the names of moves, at any time
//	                 <-      Request     those that are still due, a few at a time
//	Body             ->                  one for each that was requested
//	                 <-      Receipts    for every offer read before the block was built
//	                 <-      Block       that block
//
// A seat should keep a connection open to every replica, so that a new leader
// hears it without a handshake. It should not hang up on a leader that is merely
// slow: the leader waits for the seats that are connected, and for no others. A
// leader whose term ends hangs up on those that joined it. Their unanswered
// offers may or may not be in a block, and it is safe to make them again.
//
// The offers of a connection are numbered from 0, one number for each name. At
// most [MaxOffers] may be without a receipt. An offer lasts for one block: if
// its receipt says busy, the move is still wanted, and must be offered again.
// Once an offer has its receipt, a body that was requested need not be sent. A
// body that is refused while its name is due ends the connection's turn, and its
// other moves get busy for that block.
//
// A seat may have [MaxConnections] connections of this protocol to one replica.
// Another replaces the one that has been silent for longest. In each block the
// leader reads only [MaxTurns] of them, those that it heard from last. A key
// without a seat is sent a [Refusal].
//
// A seat that cannot reach the leader sends [Pass] to a follower, in place of
// Join. When the follower has echoed it, the connection carries the bytes of a
// new one to the leader, starting with its own TLS handshake.
package door

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The protocols of the port, by their names in the TLS handshake. The first
// carries the version of the frames, so two ends that differ fail to connect.
const (
	Protocol     = "kestrel-door/1"
	ProtocolHTTP = "h2"
)

// What one seat may ask of one replica.
const (
	// MaxOffers bounds a connection's offers that have no receipt yet.
	MaxOffers = chain.MaxOffers
	// MaxTurns in one block lets two validators share a key.
	MaxTurns = 2
	// MaxConnections of [Protocol] lets each of them try a second way to the leader.
	MaxConnections = 2 * MaxTurns
	// MaxHTTPConnections leaves each of them one for queries and one for uploads.
	// Another replaces the one that has been silent for longest.
	MaxHTTPConnections = 4
)

// DefaultMbit is the rate that the seats share at each replica, unless its
// operator sets another. A validator counts on its share to be back in time.
const DefaultMbit = 1000

type seatKey struct{}

// WithSeat marks the context of a call that came by the seats' port.
func WithSeat(ctx context.Context, seat chain.Key) context.Context {
	return context.WithValue(ctx, seatKey{}, seat)
}

// SeatOf is the key that a caller has proved, if it came by the seats' port.
func SeatOf(ctx context.Context) (seat chain.Key, ok bool) {
	seat, ok = ctx.Value(seatKey{}).(chain.Key)
	return seat, ok
}
