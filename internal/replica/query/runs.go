package query

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// The blocks' terms and times show each outage of a majority. The heights that one leaves in doubt can outlast
// those blocks, so a replica also keeps what it has found in a file, and asks its peers for what it has missed.

// run is a stretch of blocks during which a majority was never down, so that no disks can have been put back.
// Files and answers are rows of these, in little-endian order.
type run struct {
	First, Term, Time uint64 // These are of its first block.
	Missed            uint64 // Other histories can have made so many blocks since the run before.
	// Guessed says that the run began below First, among pruned blocks of which the replica has no record.
	Guessed bool
}

func (r run) position() consensus.Position { return consensus.Position{Term: r.Term} }

const (
	runsFile = "runs.v1"
	runsPath = "/runs/1"

	runsPatience  = 5 * time.Second
	mostRunsBytes = 1 << 24
)

func encodeRuns(runs []run) []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, runs) // Only a type with no fixed size fails.
	return data
}

// decodeRuns returns nil unless the heights rise.
func decodeRuns(data []byte) []run {
	runs := make([]run, len(data)/binary.Size(run{}))
	_, _ = binary.Decode(data, binary.LittleEndian, runs) // There are enough bytes.
	if !slices.IsSortedFunc(runs, func(a, b run) int { return cmp.Compare(a.First, b.First) }) {
		return nil
	}
	return runs
}

// knownRuns is what a replica last knew. It is checked once it has been held against the blocks.
type knownRuns struct {
	runs       []run
	checked    bool
	peersAsked bool // None has made up for what is guessed.
}

func (k *knownRuns) endIn(outages uint64) bool {
	return k != nil && k.checked && k.runs[len(k.runs)-1].position().Outages() == outages
}

// keptRuns reads the archive once for each run that the ledger enters.
func (q *Service) keptRuns() (*knownRuns, error) {
	var newest uint64
	q.Applied.Look(func(*ledger.Ledger) { newest = q.Applied.Outages })
	if newest == 0 {
		return &knownRuns{runs: []run{{First: 1}}}, nil
	}
	before := q.runs.Load()
	known := cmp.Or(before, new(knownRuns))
	if known.endIn(newest) {
		return known, nil
	}
	runs, err := q.completeRuns(known.runs)
	if known = (&knownRuns{runs: runs, checked: true}); err == nil {
		q.runs.CompareAndSwap(before, known)
	}
	return known, err
}

// completeRuns is timeline.completed for the archive as it is now.
func (q *Service) completeRuns(known []run) ([]run, error) {
	var head chain.Header
	q.Applied.Look(func(l *ledger.Ledger) { head = l.Head() })
	t := q.blocksUpTo(head, known)
	t.head = min(t.head, q.Applied.Height()) // The ledger may be a block ahead of the archive.
	runs, err := t.completed(func(height uint64) (consensus.Position, error) {
		block, err := q.Applied.Archive.Read(height)
		return block.Position, err
	})
	if err != nil && q.Applied.Archive.Floor() > t.floor {
		return q.completeRuns(known)
	} else if err != nil {
		return nil, err
	}
	return runs, nil
}

// completed returns the timeline's runs, less those that its blocks belie, and with those that they add.
func (t timeline) completed(positionOf func(height uint64) (consensus.Position, error)) (_ []run, failure error) {
	at := func(height uint64) (p consensus.Position) {
		if failure == nil {
			p, failure = positionOf(height)
		}
		return p
	}
	timeOf := func(height uint64) (unixMillis uint64) {
		if failure == nil {
			unixMillis, failure = t.timeOf(height)
		}
		return unixMillis
	}
	var later []run
	for last := t.head; ; last = later[0].First - 1 {
		outages := at(last).Outages()
		if outages == 0 {
			return append([]run{{First: 1}}, later...), failure
		}
		if i := slices.IndexFunc(t.runs, func(r run) bool {
			return r.position().Outages() == outages && r.First <= last && (r.First < t.floor || timeOf(r.First) == r.Time)
		}); i >= 0 {
			return slices.Concat(t.runs[:i+1], later), failure
		}
		// It reads as few old blocks as it can, since those may be lacking.
		span := uint64(1)
		for span <= last-t.floor && at(last-span).Outages() == outages {
			span *= 2
		}
		first := last + 1 - uint64(sort.Search(int(min(span, last+1-t.floor)), func(i int) bool { return at(last-uint64(i)).Outages() != outages }))
		r := run{First: first, Term: at(first).Term, Time: timeOf(first)}
		if first <= t.floor || failure != nil {
			return append([]run{guess(r)}, later...), failure
		}
		r.Missed = t.mostBlocks(timeOf(first-1), r.Time)
		later = append([]run{r}, later...)
	}
}

// guess completes a run that the floor cuts. If a restore is behind it, nothing shows how high the lost blocks reached.
func guess(r run) run {
	if r.Guessed = r.First > 1; r.Guessed && r.position().Era() > 0 {
		r.Missed = 1 << 62
	}
	return r
}

// RecallRuns reads the file in a directory, and must come before KeepRuns. If the file is lost, the peers make up for it.
func (q *Service) RecallRuns(disk vfs.FS, dir string) {
	path := disk.PathJoin(dir, runsFile)
	q.writeRuns = func(data []byte) error { return storage.Write(disk, path, data) }
	if data, err := storage.Read(disk, path); err == nil {
		q.runs.Store(&knownRuns{runs: decodeRuns(data)})
	}
}

// BackUpRuns writes to a backup's draft what the backup and a replica know between them. Each directory is an archive's.
func BackUpRuns(disk vfs.FS, backup, replica, draft string) error {
	var runs []run
	for _, dir := range []string{backup, replica} {
		data, err := storage.Read(disk, disk.PathJoin(dir, runsFile))
		if err == nil {
			runs = joinRuns(runs, decodeRuns(data))
		} else if !storage.IsDamage(err) {
			return err
		}
	}
	if len(runs) == 0 {
		return nil
	}
	return storage.Write(disk, disk.PathJoin(draft, runsFile), encodeRuns(runs))
}

// joinRuns has an older record of a history make up for what a newer one has guessed.
func joinRuns(older, newer []run) []run {
	if len(newer) == 0 {
		return older
	}
	i := slices.IndexFunc(older, func(r run) bool { return r.position().Outages() == newer[0].position().Outages() })
	if i < 0 || older[i].First > newer[0].First {
		return newer
	}
	return slices.Concat(older[:i+1], newer[1:])
}

// KeepRuns writes each run to a file long before its first block is pruned. It returns when ctx ends.
func (q *Service) KeepRuns(ctx context.Context, peers peerport.Peers, log *slog.Logger) error {
	written := encodeRuns([]run{{First: 1}})
	for asked, warned := 0, false; wait.For(ctx, q.BlockTime); {
		known, err := q.keptRuns()
		runs := known.runs
		if err == nil && !runs[0].Guessed {
			asked = 0
		} else if len(peers.IDs) > 0 {
			q.askForRuns(ctx, peers, peers.IDs[asked%len(peers.IDs)], runs)
			asked++
		}
		if asked >= 2*len(peers.IDs) { // A peer that has just started may have no answer the first time.
			q.runs.CompareAndSwap(known, &knownRuns{runs: runs, checked: true, peersAsked: true})
		}
		if data := encodeRuns(runs); err == nil && !bytes.Equal(data, written) {
			if err = q.writeRuns(data); err == nil {
				written = data
			} else if !warned {
				log.Warn("cannot note an outage of the majority, and will keep trying", "error", err)
			}
			warned = err != nil
		}
	}
	return nil
}

// askForRuns takes a peer's runs if they reach further back than its own.
func (q *Service) askForRuns(ctx context.Context, peers peerport.Peers, peer consensus.ID, own []run) {
	_ = peers.Get(ctx, peer, runsPath, runsPatience, func(from io.Reader) error { // The next peer is asked soon.
		data, err := io.ReadAll(io.LimitReader(from, mostRunsBytes))
		theirs := decodeRuns(data)
		older := func(runs []run) bool { return len(runs) > 0 && (len(own) == 0 || runs[0].First < own[0].First) }
		if err != nil || !older(theirs) {
			return err
		}
		if theirs, err = q.completeRuns(theirs); err == nil && older(theirs) {
			q.runs.Store(&knownRuns{runs: theirs, checked: true})
		}
		return err
	})
}

// Mount has the handler of the peers' port give this replica's runs.
func (q *Service) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET "+runsPath, func(w http.ResponseWriter, _ *http.Request) {
		if known := q.runs.Load(); known != nil && known.checked {
			_, _ = w.Write(encodeRuns(known.runs)) // The peer asks again.
		}
	})
}
