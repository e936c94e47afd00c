// Package references finds a payment by its reference, which is the idempotency key that its sender gave it.
//
// The replica that takes a move in looks for its reference in its own index, and each replica has its own retention. So they
// tell each other how many blocks they keep. The ledger remembers a reference for as many as a majority keeps, up to
// DefaultRetention. A replica that keeps fewer answers "pruned", and the client asks another. Some member of any majority keeps enough.
package references

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// Index searches a replica's archive. It is safe for concurrent use.
type Index struct {
	Applied   *applied.Chain
	Constants chain.Constants
	Replicas  int
	Patience  time.Duration // It is how long a call waits for the peers after a start.

	retentions peerRetentions
	impatient  atomic.Bool // A call has waited for the peers in vain.
}

// span is how many blocks up to a height this replica's history spans. That is less than the retention if this has
// just been made longer, or old blocks have been given up. A loss within the history does not shorten it, so until the operator
// gives that up, the replica takes no new reference.
func (x *Index) span(height uint64) uint64 {
	blocks := x.Applied.Retention.Span(x.Constants)
	if oldest := x.Applied.Archive.Begins(); oldest > 1 {
		return min(blocks, height+1-min(oldest, height+1))
	}
	return blocks
}

// memory is for how many blocks the ledger remembers a reference, given what some peers keep, and if the others keep so many.
func (x *Index) memory(height uint64, peers retentions, unheard uint64) uint64 {
	return max(min(peers.ofMajority(x.Replicas, x.span(height), unheard), applied.DefaultRetention.Span(x.Constants)), x.Constants.MoveLifetime)
}

// Remembered is for how many blocks every replica remembers a reference, at least. The ledger's own memory needs no archive.
// After a start it waits until no further peer's word could change that. Peers pass on what they have heard, so that takes
// a round trip even if some are down. If it takes longer than Patience, a majority's word must do.
func (x *Index) Remembered(ctx context.Context) (uint64, error) {
	enough := func(peers retentions) bool {
		height := x.Applied.Height()
		return x.memory(height, peers, 0) == x.memory(height, peers, math.MaxUint64) || x.impatient.Load() && len(peers) >= x.Replicas/2
	}
	peers := x.retentions.reported()
	if !enough(peers) {
		patient, cancel := context.WithTimeout(ctx, x.Patience)
		defer cancel()
		if daemon.Aside(ctx, func() error { return x.retentions.current.Await(patient, enough) }) != nil {
			x.impatient.Store(true)
		}
		if peers = x.retentions.reported(); !enough(peers) {
			return 0, connect.NewError(connect.CodeUnavailable, errors.New("the replica has yet to hear how many blocks its peers keep"))
		}
	}
	return x.memory(x.Applied.Height(), peers, 0), nil
}

// KeepsLess reports whether a majority is known to remember references for longer than this replica does.
func (x *Index) KeepsLess() bool {
	height := x.Applied.Height()
	return x.span(height) < x.memory(height, x.retentions.reported(), 0)
}

// OlderElsewhere reports whether some peer may keep blocks below this replica's floor.
// A peer of which nobody hears can gain no older block, so the last word of it stands.
func (x *Index) OlderElsewhere() bool {
	floor := x.Applied.Archive.Floor()
	own, others := x.Applied.Height()+1-floor, slices.Collect(maps.Values(x.retentions.lastReported()))
	return floor > 1 && (len(others) < x.Replicas-1 || slices.ContainsFunc(others, func(blocks uint64) bool { return blocks > own }))
}

// Searched is how many blocks this replica must search before it says that a reference is new.
func (x *Index) Searched(height uint64) uint64 {
	return x.memory(height, x.mayShorten(height), math.MaxUint64)
}

// mayShorten has the words that may shorten a search: each is a peer's own, and under MoveLifetime blocks old. Every search goes back
// that far, so it finds each payment that was made since such a word was true. Age is counted in blocks, which no pause or wrong clock can hide.
func (x *Index) mayShorten(height uint64) retentions {
	return x.retentions.firstHand(height - min(height, x.Constants.MoveLifetime-1))
}

// Find looks in the blocks for which the ledger remembers references, up to a height that the archive has reached.
func (x *Index) Find(sender chain.Key, reference chain.ReferenceHash, height uint64) (archive.Move, bool, error) {
	peers := x.mayShorten(height)
	heardAll := len(peers) == x.Replicas-1
	m, found, err := x.Applied.Archive.MoveByReference(sender, reference, height+1-min(x.memory(height, peers, math.MaxUint64), height))
	// A client gives up if every replica says "pruned". So that is said only of a retention that is known to be shorter than the majority's.
	if below, ok := errors.AsType[archive.Pruned](err); ok && (below.Gap || !heardAll) {
		err = unsure{below}
	}
	return m, found, err
}

// FindInOwn is Find for a replica that only adds its word to that of one which has used Find. It searches no further than its own history goes.
// The ledger remembers for as long as a majority keeps blocks, so every majority has a member for which that is all of the memory.
func (x *Index) FindInOwn(sender chain.Key, reference chain.ReferenceHash, height uint64) (archive.Move, bool, error) {
	return x.Applied.Archive.MoveByReference(sender, reference, height+1-min(x.span(height), x.Searched(height), height))
}

// unsure is archive.ErrIncomplete with its true cause.
type unsure struct{ below archive.Pruned }

func (unsure) Unwrap() error { return archive.ErrIncomplete }

func (u unsure) Error() string {
	if u.below.Gap {
		return fmt.Sprintf("it cannot tell whether the reference is new, until its operator restores some lost blocks or gives them up (%v)", u.below)
	}
	return fmt.Sprintf("it cannot yet tell whether the reference is new (%v)", u.below)
}

// Blocked reports whether a loss within its history keeps this replica from taking any new reference.
func (x *Index) Blocked() bool {
	floor, height := x.Applied.Archive.Floor(), x.Applied.Height()
	return x.Applied.Archive.Begins() < floor && height+1-floor < x.Searched(height)
}
