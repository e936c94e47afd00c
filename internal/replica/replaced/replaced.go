// Package replaced keeps a payment's name tied to a replacement that release 3fddd8af made for it.
//
// That release derived the replacement's reference from the id of the rejected move, which is pruned first. The name would then
// look new, and be paid again. So shortly before a block leaves the retention, a replica notes each of its moves that has such
// a replacement. Pruning waits for that only at a start. A replica that has missed a block takes its peers' notes.
package replaced

import (
	"context"
	"encoding/binary"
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

	// A block is searched so many blocks before it leaves the retention, or an eighth of that if it is less. A later replacement gets no note.
	longestLead = 1000
	// backlogBatch is how many blocks are searched at a start before they may be pruned.
	backlogBatch = 1000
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
	mu      sync.Mutex
	notes   notes
	unsaved bool
}

// Open reads the file in a directory. If that is lost, the peers make up for it.
func Open(disk vfs.FS, dir string, id chain.ID, constants chain.Constants, blocks *applied.Chain) *Index {
	path := disk.PathJoin(dir, notesFile)
	x := &Index{chain: id, constants: constants, applied: blocks, notes: notes{}, write: func(data []byte) error { return storage.Write(disk, path, data) }}
	if data, err := storage.Read(disk, path); err == nil {
		for _, n := range decode(data) {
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
		data := x.notes.encode()
		x.mu.Unlock()
		_, _ = w.Write(data) // The peer asks again.
	})
}

// Run keeps the notes until ctx ends.
func (x *Index) Run(ctx context.Context, peers peerport.Peers, log *slog.Logger) error {
	next := uint64(1)                  // the first block that has not been searched
	unasked := slices.Clone(peers.IDs) // those that may have notes of a block which this replica has missed
	span := x.applied.Retention.Span(x.constants)
	age := span - min(span/8, longestLead)
	x.searchBacklog(ctx, age)
	for warned := false; ctx.Err() == nil; wait.For(ctx, time.Duration(x.constants.BlockTime)) {
		if floor := x.applied.Archive.Floor(); next < floor {
			next, unasked = floor, slices.Clone(peers.IDs)
		}
		// This comes first, so that a rebuilt replica has the notes before it has the blocks, without which it calls no name new.
		unasked = slices.DeleteFunc(unasked, func(peer peerport.ID) bool { return peers.Get(ctx, peer, notesPath, peerPatience, x.take) == nil })
		// A block that cannot be searched yet is tried again, until it is pruned.
		for next+age <= x.applied.Height() && x.search(ctx, next) == nil {
			next++
		}
		err := x.save()
		if err != nil && !warned {
			log.Warn("cannot note a payment that an earlier release replaced, and will keep trying", "error", err)
		}
		warned = err != nil
	}
	return nil
}

// searchBacklog searches the blocks that have an age already, which are many if the retention has been
// shortened. Pruning follows it batch by batch. No failure holds that up, since the disk may be full.
func (x *Index) searchBacklog(ctx context.Context, age uint64) {
	allowPruning := func(before uint64) {
		_ = x.save() // Run tries again.
		x.applied.AllowPruningBefore(before)
	}
	for next, head := x.applied.Archive.Floor(), x.applied.Height(); next+age <= head; next++ {
		if next%backlogBatch == 0 {
			allowPruning(next)
		}
		_ = x.search(ctx, next) // A peer may be able to read the block.
		if ctx.Err() != nil {
			return
		}
	}
	allowPruning(math.MaxUint64)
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

// take reads a peer's notes.
func (x *Index) take(from io.Reader) error {
	data, err := io.ReadAll(io.LimitReader(from, int64(mostNotes*binary.Size(note{}))))
	for _, n := range decode(data) {
		x.add(n)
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
	err := x.write(x.notes.encode())
	x.unsaved = err != nil
	return err
}
