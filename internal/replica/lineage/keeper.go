package lineage

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// The file, and a peer's answer, is a row of api.Run in little-endian order.
	fileName = "runs.v2"
	peerPath = "/runs/2"

	peerPatience = 5 * time.Second
	mostBytes    = 1 << 24
	// step is how many blocks are added at once, and so how far behind the head a call may find the record.
	step = 1 << 13
	// writeEvery is how many blocks the file may lack at most. A restart must still find its last block in the archive.
	writeEvery = 64
)

var errBehind = connect.NewError(connect.CodeUnavailable, errors.New("the replica is still listing the outages in its history"))

// Keeper has the lineage of one replica. It is safe for concurrent use.
type Keeper struct {
	disk      vfs.FS
	path      string
	constants chain.Constants
	applied   *applied.Chain
	// known is never nil. It is held against the blocks at each use, since an accepted loss can replace those.
	known atomic.Pointer[api.Lineage]
}

// Open reads the file in an archive's directory. If that is lost, the blocks and the peers make up for it.
func Open(disk vfs.FS, dir string, constants chain.Constants, ledger *applied.Chain) *Keeper {
	k := &Keeper{disk: disk, path: disk.PathJoin(dir, fileName), constants: constants, applied: ledger}
	data, _ := storage.Read(disk, k.path)
	k.known.Store(new(decode(data)))
	ledger.Archive.SetRuns(nil, false)
	ledger.Runs = func() api.Lineage {
		l, _, _ := k.advance() // It is empty after an error.
		return l
	}
	return k
}

// Through returns the lineage up to a block that has been applied.
func (k *Keeper) Through(height uint64) (api.Lineage, error) {
	l, b, err := k.advance()
	switch {
	case err != nil || height == 0:
		return nil, err
	case last(l).Last < height || l[0].First > height:
		return nil, errBehind
	case last(l).Last == height:
		return l, nil
	}
	at, err := b.timeOf(height)
	return cut(l, height, at), err
}

// advance takes the record one step towards the head.
func (k *Keeper) advance() (api.Lineage, blocks, error) {
	before, b := k.known.Load(), k.blocks()
	l, err := b.confirmed(*before)
	if err == nil {
		l, err = b.extended(l, step)
	}
	switch {
	case err != nil && k.applied.Archive.Floor() > b.floor:
		return k.advance()
	case err != nil:
		return nil, b, err
	case len(l) > 0: // A replica that has no block yet knows nothing against its file.
		k.known.CompareAndSwap(before, &l)
	}
	return l, b, nil
}

func (k *Keeper) blocks() blocks {
	var head chain.Header
	var outages uint64
	k.applied.Look(func(l *ledger.Ledger) { head, outages = l.Head(), k.applied.Outages })
	return blocks{
		floor: k.applied.Archive.Floor(), head: head.Height, blockTime: time.Duration(k.constants.BlockTime),
		// The ledger may be a block ahead of the archive, so it answers for its own head.
		timeOf: func(height uint64) (uint64, error) {
			if height == head.Height {
				return uint64(head.Time), nil
			}
			at, err := k.applied.Archive.Time(height)
			return uint64(at.UnixMilli()), err
		},
		positionOf: func(height uint64) (consensus.Position, error) {
			if height == head.Height {
				return consensus.StartOfRun(outages), nil
			}
			block, err := k.applied.Archive.Read(height)
			return block.Position, err
		},
	}
}

// Run writes each block into the file long before it is pruned. It returns when ctx ends.
func (k *Keeper) Run(ctx context.Context, peers peerport.Peers, log *slog.Logger) error {
	var written api.Lineage
	var start uint64                 // The record has begun at this block
	heard := map[consensus.ID]bool{} // since before these peers answered.
	for asked, warned := 0, false; ctx.Err() == nil; {
		l, b, err := k.advance()
		if len(l) > 0 {
			if l[0].First != start {
				start = l[0].First
				clear(heard)
			}
			k.applied.Archive.SetRuns(l, 2*len(heard) >= len(peers.IDs))
		}
		if (err != nil || len(l) > 0 && l[0].First > 1) && len(peers.IDs) > 0 {
			if peer := peers.IDs[asked%len(peers.IDs)]; k.ask(ctx, peers, peer, l) == nil {
				heard[peer] = true
			}
			asked++
		}
		// Every replica keeps two lifetimes of a move, whatever its retention.
		due := last(l).Last >= last(written).Last+min(writeEvery, k.constants.MoveLifetime)
		if len(l) > 0 && (due || len(l) != len(written) || l[0].First != written[0].First || last(l).Began != last(written).Began) {
			if err = storage.Write(k.disk, k.path, encode(l)); err == nil {
				written = l
			} else if !warned {
				log.Warn("cannot write the record of its history, and will keep trying", "error", err)
			}
			warned = err != nil
		}
		if err != nil || last(l).Last >= b.head {
			wait.For(ctx, b.blockTime)
		}
	}
	return nil
}

// ask takes a peer's record if that reaches further back than its own, and the blocks confirm it.
func (k *Keeper) ask(ctx context.Context, peers peerport.Peers, peer consensus.ID, own api.Lineage) error {
	return peers.Get(ctx, peer, peerPath, peerPatience, func(from io.Reader) error {
		data, err := io.ReadAll(io.LimitReader(from, mostBytes))
		if err != nil {
			return err
		}
		theirs, err := k.blocks().confirmed(decode(data))
		if err == nil && len(theirs) > 0 && (len(own) == 0 || theirs[0].First < own[0].First) {
			k.known.Store(&theirs)
		}
		return err
	})
}

// Mount has the handler of the peers' port give this replica's record.
func (k *Keeper) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET "+peerPath, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(encode(*k.known.Load())) // The peer asks again.
	})
}

// BackUp writes to a backup's draft what the backup and a replica know between them. Each directory is an archive's.
func BackUp(disk vfs.FS, backup, replica, draft string) error {
	var l api.Lineage
	for _, dir := range []string{backup, replica} {
		data, err := storage.Read(disk, disk.PathJoin(dir, fileName))
		if err == nil {
			l = joined(l, decode(data))
		} else if !storage.IsDamage(err) {
			return err
		}
	}
	if len(l) == 0 {
		return nil
	}
	return storage.Write(disk, disk.PathJoin(draft, fileName), encode(l))
}

// Reached is a block that the archive in a directory has held, by its record. It is 0 if there is no good record.
func Reached(disk vfs.FS, dir string) uint64 {
	data, _ := storage.Read(disk, disk.PathJoin(dir, fileName))
	return max(last(decode(data)).Last, 1) - 1 // The ledger may have been a block ahead of the archive.
}

func encode(l api.Lineage) []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, l) // Only a type with no fixed size fails.
	return data
}

// decode returns nil unless each run begins where the one before it ends.
func decode(data []byte) api.Lineage {
	l := make(api.Lineage, len(data)/binary.Size(api.Run{}))
	_, _ = binary.Decode(data, binary.LittleEndian, l) // There are enough bytes.
	for i, r := range l {
		if r.First == 0 || r.Last < r.First || i > 0 && r.First != l[i-1].Last+1 {
			return nil
		}
	}
	return l
}
