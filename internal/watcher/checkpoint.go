package watcher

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
// A second file has a copy of its head, so that damage to the large one does not make the watcher forget what it had checked.
//
//	head: version (1) | chain (32) | epoch (8) | the epoch taken on trust (8) | root (32) | replaying (1) | the newest epoch with a loss (8)
//	then: the index and then each part, packed, after its length (4) | digest (32)
type checkpointFile struct {
	env   env.Env
	path  string
	chain chain.ID
}

const (
	checkpointName    = "checked-state"
	checkpointVersion = 3
)

// checkpointHead is all of a checkpoint but the state.
type checkpointHead struct {
	reached
	replaying bool   // It was serving on the ledger's word, so a restart does not make the rest of the replay keep it unready.
	lastLoss  uint64 // See losses.go.
}

func (f checkpointFile) headPath() string { return f.path + ".head" }

func (f checkpointFile) write(a progress, lastLoss uint64) error {
	end := a.cursor.End
	root, index := end.Root(), end.Index()
	w := wire.Writer{checkpointVersion}
	w.B32(f.chain)
	w.U64(a.cursor.Epoch)
	w.U64(a.trusted)
	w.B32(root)
	w.Bool(a.phase == replaying)
	w.U64(lastLoss)
	headSize := len(w)
	add := func(id parts.ID, data []byte) {
		packed := partclient.PackStored(id, data)
		w.U32(uint32(len(packed)))
		w.Raw(packed)
	}
	add(parts.IndexOf(root), index.Encode())
	for _, entry := range index.Entries {
		add(entry.ID(), end.Part(entry.Place))
	}
	if err := storage.Write(f.env.Disk(), f.path, w); err != nil {
		return err
	}
	return storage.Write(f.env.Disk(), f.headPath(), w[:headSize])
}

// removeSpares deletes the two older checkpoints that release fb3032d8 kept.
func (f checkpointFile) removeSpares() {
	for _, suffix := range []string{".0", ".1"} {
		_ = f.env.Disk().Remove(f.path + suffix) // One that stays only takes room.
	}
}

// readHead takes what storage.Read gives of either file.
func (f checkpointFile) readHead(data []byte) (h checkpointHead, rest *wire.Reader, err error) {
	r := wire.NewReader(data)
	version := r.U8()
	if version != 2 {
		if err := wire.CheckFirstByte(f.path, data, checkpointVersion); err != nil {
			return h, nil, err
		}
	}
	if r.B32() != f.chain {
		return h, nil, errors.New("it is of another chain")
	}
	h.epoch, h.trusted, h.end, h.hashed = r.U64(), r.U64(), r.B32(), true
	if version == checkpointVersion {
		h.replaying, h.lastLoss = r.Bool(), r.U64()
	} else if h.trusted == math.MaxUint64 { // So version 2 marked a replay, which always began at the genesis.
		h.replaying, h.trusted = true, 0
	}
	h.trusted = min(h.trusted, h.epoch)
	return h, r, nil
}

// progress lacks the cursor's state.
func (h checkpointHead) progress() progress {
	a := progress{phase: checking, cursor: audit.Cursor{Epoch: h.epoch}, trusted: h.trusted}
	if h.replaying {
		a.phase = replaying
	}
	return a
}

// decode takes what storage.Read gives of the file.
func (f checkpointFile) decode(data []byte) (progress, error) {
	head, r, err := f.readHead(data)
	a, root := head.progress(), head.end
	if err != nil {
		return a, err
	}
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

// storedCheckpoint is the file's contents and its head. If the file is lost, the head is the copy, or else zero.
type storedCheckpoint struct {
	data []byte
	head checkpointHead
	err  error
}

// readCheckpoint tries until the disk gives the file, or shows that it is lost.
func (p *process) readCheckpoint(ctx context.Context) (s storedCheckpoint) {
	s.data, s.err = storage.Read(p.env.Disk(), p.checkpoint.path)
	for s.err != nil && !storage.IsDamage(s.err) && wait.For(ctx, restartPause) {
		p.log.Warn("cannot read the last state that it checked, and will try again", "error", s.err)
		s.data, s.err = storage.Read(p.env.Disk(), p.checkpoint.path)
	}
	if s.err == nil {
		s.head, _, s.err = p.checkpoint.readHead(s.data)
	}
	if s.err != nil {
		if copied, err := storage.Read(p.env.Disk(), p.checkpoint.headPath()); err == nil {
			s.head, _, _ = p.checkpoint.readHead(copied) // It is zero after an error.
		}
	}
	return s
}

// isDue reports whether a cursor should replace the one that was written. Where the ledger records only now and then, so does the watcher.
func (p *process) isDue(now, written audit.Cursor) bool {
	v, _ := p.view.Get()
	passedARecord := written.Epoch < v.recorded && v.recorded <= now.Epoch
	return now != written && (passedARecord || written.End == nil || now.Epoch <= written.Epoch || now.Epoch >= written.Epoch+2*p.played().RecordEpochs)
}

// awaitUnwritten returns a state that is due, or after two windows any new one. A quiet chain may record
// nothing for longer than the retention, and its next record then has all those blocks pruned at once.
func (p *process) awaitUnwritten(ctx context.Context, written progress) (now progress, _ error) {
	patient, cancel := context.WithTimeout(ctx, 2*time.Duration(p.played().Window)*p.blockTime())
	defer cancel()
	wanted := func(next progress) bool {
		now = next
		overdue := patient.Err() != nil && now.cursor != written.cursor
		otherTrust := now.trusted != written.trusted || (now.phase == replaying) != (written.phase == replaying)
		return now.mayWrite && now.cursor.End != nil && (overdue || otherTrust || p.isDue(now.cursor, written.cursor))
	}
	err := p.audited.Await(patient, wanted)
	if err != nil {
		err = cmp.Or(ctx.Err(), p.audited.Await(ctx, wanted))
	}
	return now, err
}

// keepCheckpoint writes the states that the audit reaches, but only after the verdicts and the check of the histories up to there.
// So whichever of those a crash loses, the next start works out again.
func (p *process) keepCheckpoint(ctx context.Context) {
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
		lost, _ := p.lastLoss.Get()
		stored := now
		stored.trusted = max(now.trusted, checked.skipped.upTo)
		if err = p.checkpoint.writeWinners(checked.winners); err == nil {
			err = p.checkpoint.write(stored, lost)
		}
		if err == nil && written.cursor.End == nil {
			p.checkpoint.removeSpares()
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
