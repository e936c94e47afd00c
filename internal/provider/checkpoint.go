package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// checkpointFile holds the last state that the audit has reached. A crash leaves the old file or the new.
//
//	version (1) | chain (32) | epoch (8) | the epoch taken on trust (8) | root (32) | the index and then each part, packed, after its length (4) | digest (32)
type checkpointFile struct {
	env   env.Env
	path  string
	chain chain.ID
}

const (
	checkpointName    = "checked-state"
	checkpointVersion = 2
)

// whileReplaying takes the place of the epoch taken on trust, so that a restart does not make a replay keep the watcher unready.
const whileReplaying = math.MaxUint64

func (a progress) storedTrust() uint64 {
	if a.phase == replaying {
		return whileReplaying
	}
	return a.trusted
}

func (f checkpointFile) write(a progress) error {
	end := a.cursor.End
	root, index := end.Root(), end.Index()
	w := wire.Writer{checkpointVersion}
	w.B32(f.chain)
	w.U64(a.cursor.Epoch)
	w.U64(a.storedTrust())
	w.B32(root)
	add := func(id parts.ID, data []byte) {
		packed := partclient.PackStored(id, data)
		w.U32(uint32(len(packed)))
		w.Raw(packed)
	}
	add(parts.IndexOf(root), index.Encode())
	for _, entry := range index.Entries {
		add(entry.ID(), end.Part(entry.Place))
	}
	return storage.Write(f.env.Disk(), f.path, w)
}

// open takes what storage.Read gives of the file, and reads as far as its epochs.
func (f checkpointFile) open(data []byte) (a progress, rest *wire.Reader, err error) {
	if err := wire.CheckFirstByte(f.path, data, checkpointVersion); err != nil {
		return a, nil, err
	}
	r := wire.NewReader(data[1:])
	if r.B32() != f.chain {
		return a, nil, errors.New("it is of another chain")
	}
	a.phase, a.cursor.Epoch, a.trusted = checking, r.U64(), r.U64()
	if a.trusted == whileReplaying {
		a.phase, a.trusted = replaying, 0
	}
	a.trusted = min(a.trusted, a.cursor.Epoch)
	return a, r, nil
}

// decode takes what storage.Read gives of the file.
func (f checkpointFile) decode(data []byte) (progress, error) {
	a, r, err := f.open(data)
	if err != nil {
		return a, err
	}
	root := chain.StateRoot(r.B32())
	next := func(id parts.ID) ([]byte, error) {
		packed := make([]byte, min(int(r.U32()), len(data)))
		r.Raw(packed)
		return partclient.Unpack(id, packed)
	}
	encoded, err := next(parts.IndexOf(root))
	if err != nil {
		return a, err
	}
	index, err := parts.DecodeIndex(root, encoded)
	if err != nil {
		return a, fmt.Errorf("reading its index: %w", err)
	}
	got := map[parts.ID][]byte{}
	for _, entry := range index.Entries {
		got[entry.ID()], err = next(entry.ID())
		if err != nil {
			return a, err
		}
	}
	a.cursor.End, err = machine.Assemble(index, func(id parts.ID) []byte { return got[id] })
	if err != nil {
		return a, fmt.Errorf("putting its state together: %w", err)
	}
	return a, nil
}

// readPatience is how long a start waits for a disk that hangs or refuses, before it serves on the ledger's word.
const readPatience = 2 * time.Second

// storedCheckpoint is the file's contents, and its progress as far as open reads that.
type storedCheckpoint struct {
	data     []byte
	progress progress
	err      error
}

// readCheckpoint tries until the disk gives the file, or shows that it is lost.
func (p *provider) readCheckpoint(ctx context.Context) (s storedCheckpoint) {
	s.data, s.err = storage.Read(p.env.Disk(), p.checkpoint.path)
	for s.err != nil && !storage.IsDamage(s.err) && wait.For(ctx, restartPause) {
		p.log.Warn("cannot read the last state that it checked, and will try again", "error", s.err)
		s.data, s.err = storage.Read(p.env.Disk(), p.checkpoint.path)
	}
	if s.err == nil {
		s.progress, _, s.err = p.checkpoint.open(s.data)
	}
	return s
}

// isDue reports whether a cursor should replace the one that was written. Where the ledger records only now and then, so does the watcher.
func (p *provider) isDue(now, written audit.Cursor) bool {
	v, _ := p.view.Get()
	passedARecord := written.Epoch < v.recorded && v.recorded <= now.Epoch
	return now != written && (passedARecord || written.End == nil || now.Epoch <= written.Epoch || now.Epoch >= written.Epoch+2*p.played().RecordEpochs)
}

// awaitUnwritten returns a state that is due, or after two windows any new one. A quiet chain may record
// nothing for longer than the retention, and its next record then has all those blocks pruned at once.
func (p *provider) awaitUnwritten(ctx context.Context, written progress) (now progress, _ error) {
	patient, cancel := context.WithTimeout(ctx, 2*time.Duration(p.played().Window)*p.blockTime())
	defer cancel()
	wanted := func(next progress) bool {
		now = next
		overdue := patient.Err() != nil && now.cursor != written.cursor
		return now.mayWrite && now.cursor.End != nil && (overdue || p.isDue(now.cursor, written.cursor) || now.storedTrust() != written.storedTrust())
	}
	err := p.audited.Await(patient, wanted)
	if err != nil {
		err = cmp.Or(ctx.Err(), p.audited.Await(ctx, wanted))
	}
	return now, err
}

// keepCheckpoint writes the states that the audit reaches, but only after the verdicts and the check of the histories up to there.
// So whichever of those a crash loses, the next start works out again.
func (p *provider) keepCheckpoint(ctx context.Context) {
	var written progress
	for warned := false; ctx.Err() == nil; {
		now, err := p.awaitUnwritten(ctx, written)
		if err != nil || p.awaitHistories(ctx, now.cursor.Epoch) != nil {
			return
		}
		if p.held.anyUpTo(now.cursor.Epoch) {
			wait.For(ctx, p.blockTime()/4)
			continue
		}
		checked, _ := p.histories.Get()
		stored := now
		stored.trusted = max(now.trusted, checked.skipped.upTo)
		if err = p.checkpoint.writeWinners(checked.winners); err == nil {
			err = p.checkpoint.write(stored)
		}
		if err == nil {
			written, warned = now, false
			continue
		}
		if !warned {
			p.log.Warn("cannot write the last state that it checked, and will keep trying", "error", err)
		}
		warned = true
		_ = p.env.Disk().Remove(p.checkpoint.path + ".new") // The verdicts need the room more.
		wait.For(ctx, 5*max(p.blockTime(), restartPause))
	}
}
