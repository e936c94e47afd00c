// Package replaced keeps a payment's name tied to a replacement that release 3fddd8af made for it.
//
// That release derived the replacement's reference from the id of the rejected move, which is pruned first. The name would then
// look new, and be paid again. So as a migration, a replica searches its blocks once, and notes each move that has such a
// replacement. Pruning waits for that. The notes are stored data: backups copy them, and a replica with an empty disk takes its peers'.
package replaced

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	notesFile = "replaced.v1"
	notesPath = "/replaced/1"

	// batchBlocks is how many blocks are searched before they may be pruned.
	batchBlocks = 1000
	// peerPatience is short, since no block is searched meanwhile.
	peerPatience = time.Second
	// searchBytes is about what one search of the index reads.
	searchBytes = 4 << 10
)

// Index is a replica's notes. It is safe for concurrent use.
type Index struct {
	chain     chain.ID
	constants chain.Constants
	applied   *applied.Chain
	write     func([]byte) error

	// Only Run changes these, so it may read them without the lock.
	mu       sync.Mutex
	notes    notes
	searched bool // The migration is over.
	unsaved  bool
}

// Open reads the file in a directory. If that is lost, the peers make up for it.
func Open(disk vfs.FS, dir string, id chain.ID, constants chain.Constants, blocks *applied.Chain) *Index {
	path := disk.PathJoin(dir, notesFile)
	x := &Index{chain: id, constants: constants, applied: blocks, notes: notes{}, write: func(data []byte) error { return storage.Write(disk, path, data) }}
	if data, err := storage.Read(disk, path); err == nil {
		var rows []note
		rows, x.searched = decode(data)
		for _, n := range rows {
			x.notes[n.Of] = n.By
		}
	}
	return x
}

// BackUp copies a replica's file, if it has a good one, to the directory of a backup's draft.
func BackUp(disk vfs.FS, replica, draft string) error {
	data, err := storage.Read(disk, disk.PathJoin(replica, notesFile))
	if storage.IsDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	return storage.Write(disk, disk.PathJoin(draft, notesFile), data)
}

// Find returns the reference of a move that replaced the one under another.
func (x *Index) Find(sender chain.Key, reference chain.ReferenceHash) (chain.ReferenceHash, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	by, ok := x.notes[payment{sender, reference}]
	return by.Reference, ok
}

// Mount has the handler of the peers' port give this replica's notes.
func (x *Index) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET "+notesPath, func(w http.ResponseWriter, _ *http.Request) {
		x.mu.Lock()
		data := x.notes.encode(x.searched)
		x.mu.Unlock()
		_, _ = w.Write(data) // The peer asks again.
	})
}

// Run searches the blocks if that has never been done, and takes the notes of each peer that has searched its own. Then it ends.
func (x *Index) Run(ctx context.Context, peers peerport.Peers, log *slog.Logger) error {
	unasked := slices.Clone(peers.IDs)
	var unread []uint64
	if !x.searched {
		unread = x.searchAll(ctx)
	}
	if ctx.Err() == nil {
		x.applied.AllowPruningBefore(math.MaxUint64)
	}
	for warned := false; ctx.Err() == nil; wait.For(ctx, time.Duration(x.constants.BlockTime)) {
		// A rebuilt replica calls no name new until it has the blocks, so the notes should come first.
		unasked = slices.DeleteFunc(unasked, func(peer peerport.ID) bool { return peers.Get(ctx, peer, notesPath, peerPatience, x.take) == nil })
		// A block that could not be searched is tried again, until it is pruned.
		for len(unread) > 0 && (unread[0] < x.applied.Archive.Floor() || x.search(ctx, unread[0]) == nil) {
			unread = unread[1:]
		}
		if len(unread) == 0 && !x.searched {
			x.mu.Lock()
			x.searched, x.unsaved = true, true
			x.mu.Unlock()
		}
		err := x.save()
		if err == nil && x.searched && len(unasked) == 0 {
			break
		}
		if err != nil && !warned {
			log.Warn("cannot note a payment that an earlier release replaced, and will keep trying", "error", err)
		}
		warned = err != nil
	}
	return nil
}

// searchAll returns the blocks that it could not search. Pruning follows it batch by batch.
// No failure holds that up, since the disk may be full, and a peer may be able to read the block.
func (x *Index) searchAll(ctx context.Context) (unread []uint64) {
	for next, head := x.applied.Archive.Floor(), x.applied.Height(); next <= head && ctx.Err() == nil; next++ {
		if next%batchBlocks == 0 {
			_ = x.save() // Run tries again.
			x.applied.AllowPruningBefore(next)
		}
		if x.search(ctx, next) != nil {
			unread = append(unread, next)
		}
	}
	_ = x.save() // Likewise.
	return unread
}

func (x *Index) search(ctx context.Context, height uint64) error {
	stored, err := x.applied.Archive.Read(height)
	if err != nil {
		return err
	}
	block, err := chain.DecodeBlock(stored.Encoded)
	if err != nil {
		return err
	}
	var pace wait.Pace
	for _, e := range block.Entries {
		if ctx.Err() != nil || !e.Move.Kind().Message() || e.Reference.IsZero() || e.Reference == e.OwnReference(x.chain) {
			continue
		}
		reference := chain.HashReference(e.Sender, "\x00replaces "+e.ID(x.chain).String())
		by, found, err := x.applied.Archive.MoveByReference(e.Sender, reference, height)
		if err != nil {
			return err
		} else if found {
			x.add(note{payment{e.Sender, e.Reference}, replacement{reference, by.Height}})
		}
		pace.Did(searchBytes)
	}
	return ctx.Err()
}

var errSearching = errors.New("the peer has yet to search all its blocks")

// take reads a peer's notes. It fails if more may follow.
func (x *Index) take(from io.Reader) error {
	data, err := io.ReadAll(io.LimitReader(from, int64(mostNotes*binary.Size(note{})+1)))
	rows, searched := decode(data)
	for _, n := range rows {
		x.add(n)
	}
	if err == nil && !searched {
		return errSearching
	}
	return err
}

func (x *Index) add(n note) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.unsaved = x.notes.add(n) || x.unsaved
}

// save writes the notes that are still needed, if they have changed.
func (x *Index) save() error {
	x.mu.Lock()
	x.unsaved = x.notes.prune(x.applied.Archive.KeptFrom()) || x.unsaved
	x.mu.Unlock()
	if !x.unsaved {
		return nil
	}
	err := x.write(x.notes.encode(x.searched))
	x.unsaved = err != nil
	return err
}
