package applied

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// A replica that the log has left behind is sent the ledger's snapshot, which
// the sender takes from memory and so cannot be damaged. Before it votes, it
// fetches the blocks that a validator could need, from any peer. It fetches the
// older ones afterwards, so the time that it takes does not grow with the chain.
//
// Blocks are served even before the boot gate opens, since any block in an archive was committed.
// One that an accepted loss has given up since is refused by whoever fetches it.
const (
	BlocksPath = "/blocks/3"
	// blocksPatience is how long a peer may be silent before another is asked.
	blocksPatience = 5 * time.Second
)

// Export implements consensus.StateMachine.
func (a *Chain) Export() []byte {
	logPosition, frozen := a.freeze()
	return archive.Positioned{LogPosition: logPosition, Encoded: frozen.Snapshot()}.Encode()
}

// Import implements consensus.StateMachine.
func (a *Chain) Import(exported []byte) error { return a.moveTo(exported, true) }

// Replace implements consensus.StateMachine.
func (a *Chain) Replace(exported []byte) error { return a.moveTo(exported, false) }

// moveTo takes a peer's snapshot. The caller says whether that is known to descend from this replica's newest block.
func (a *Chain) moveTo(exported []byte, extends bool) error {
	snapshot, err := archive.DecodePositioned(exported)
	var next *ledger.Ledger
	if err == nil {
		next, err = a.Ledger.Load(snapshot.Encoded)
	}
	if err != nil {
		return fmt.Errorf("reading the peer's snapshot: %w", err)
	}
	if snapshot.Height < a.Height() || snapshot.Height != next.Height() {
		return fmt.Errorf("the peer's snapshot of block %d does not extend this replica's chain", snapshot.Height)
	}
	// After an accepted loss, even a disk whose newest block stands may have files of others that do not.
	acrossLoss := !extends || snapshot.Era() != a.Saved().Era()
	if acrossLoss {
		if err := a.Archive.Untie(next.Head()); err != nil {
			return fmt.Errorf("setting aside what this replica held before a restore: %w", err)
		}
	}
	a.Archive.Expect(next.Head(), snapshot.LogPosition)
	needed := NeededBlocks(next)
	a.log.Info("fetching blocks from the peers", "from", needed.First, "to", snapshot.Height)
	if err := a.Fetch(needed); err != nil {
		return fmt.Errorf("fetching the blocks before the peer's snapshot: %w", err)
	}
	if err := a.Archive.SaveSnapshot(snapshot); err != nil {
		return fmt.Errorf("saving the peer's snapshot: %w", err)
	}
	if acrossLoss {
		a.filling.Lock()
		defer a.filling.Unlock()
		a.forgetBlocks()
	}
	a.adopt(next, snapshot.LogPosition)
	return nil
}

// NeededBlocks are those that must come with a ledger's snapshot. A validator that has lost its disk needs no message from before the oldest state that is kept.
func NeededBlocks(l *ledger.Ledger) archive.Range {
	recorded, _ := l.Epoch(l.OldestKept()) // The genesis has no epoch, and closed at height 0.
	return archive.Range{First: recorded.ClosedAt + 1, Last: l.Height()}
}

// forgetBlocks drops all that is kept in memory of the blocks so far. Its caller holds filling.
func (a *Chain) forgetBlocks() {
	a.Inboxes.Clear()
	a.unread = nil
	a.Blocks.applied.clear()
	a.Blocks.loaded.clear()
}

// adopt replaces the ledger with one whose snapshot is durable.
func (a *Chain) adopt(next *ledger.Ledger, logPosition archive.LogPosition) {
	a.advancing.Lock()
	defer a.advancing.Unlock()
	a.Lock()
	*a.Ledger, a.Era, a.Outages = *next, logPosition.Era(), logPosition.Outages()
	a.Unlock()
	a.logPosition, a.newest = logPosition, next.Head()
	a.Archive.Reach(logPosition.Height)
	a.markSaved(logPosition.Position)
	a.SnapshotSoon() // The other snapshot is old, or missing.
	a.Head.Set(LastBlock{Height: logPosition.Height, AppliedAt: time.Now()})
}

// ServeBlocks answers a peer at [BlocksPath].
func (a *Chain) ServeBlocks(w http.ResponseWriter, request *http.Request) {
	first, err1 := strconv.ParseUint(request.FormValue("first"), 10, 64)
	last, err2 := strconv.ParseUint(request.FormValue("last"), 10, 64)
	if err := errors.Join(err1, err2); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if a.Archive.Send(request.Context(), w, archive.Range{First: first, Last: last}) != nil {
		// A clean end would say that this replica lacks the rest, and the peer might then forgo it.
		panic(http.ErrAbortHandler)
	}
}

// ArchivePeers reaches the [Chain.ServeBlocks] of each peer.
func ArchivePeers(peers peerport.Peers) (all []archive.Peer) {
	for _, id := range peers.IDs {
		all = append(all, func(ctx context.Context, want archive.Range, take func(archive.Positioned) error) error {
			path := fmt.Sprintf("%s?first=%d&last=%d", BlocksPath, want.First, want.Last)
			return peers.Get(ctx, id, path, blocksPatience, func(from io.Reader) error { return archive.Receive(from, want, take) })
		})
	}
	return all
}
