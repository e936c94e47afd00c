package provider

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// checkpointFile holds the last state that the audit has reached. A crash leaves the old file or the new.
//
//	version (1) | chain (32) | epoch (8) | the epoch taken on trust (8) | root (32) | the index and then each part, packed, after its length (4) | digest (32)
type checkpointFile struct {
	path  string
	chain chain.ID
}

const (
	checkpointName    = "checked-state"
	checkpointVersion = 2
)

func (f checkpointFile) write(e epoch, trusted uint64) error {
	root, index := e.end.Root(), e.end.Index()
	w := wire.Writer{checkpointVersion}
	w.B32(f.chain)
	w.U64(e.number)
	w.U64(trusted)
	w.B32(root)
	add := func(id parts.ID, data []byte) {
		packed := partclient.Pack(id, data)
		w.U32(uint32(len(packed)))
		w.Raw(packed)
	}
	add(parts.IndexOf(root), index.Encode())
	for _, entry := range index.Entries {
		add(entry.ID(), e.end.Part(entry.Place))
	}
	return storage.Write(vfs.Default, f.path, w)
}

// open takes what storage.Read gives of the file, and reads as far as its epochs.
func (f checkpointFile) open(data []byte) (number, trusted uint64, rest *wire.Reader, err error) {
	if err := wire.CheckFirstByte(f.path, data, checkpointVersion); err != nil {
		return 0, 0, nil, err
	}
	r := wire.NewReader(data[1:])
	if r.B32() != f.chain {
		return 0, 0, nil, errors.New("it is of another chain")
	}
	return r.U64(), r.U64(), r, nil
}

// decode takes what storage.Read gives of the file.
func (f checkpointFile) decode(data []byte) (e epoch, err error) {
	number, _, r, err := f.open(data)
	if err != nil {
		return e, err
	}
	root := chain.StateRoot(r.B32())
	next := func(id parts.ID) ([]byte, error) {
		packed := make([]byte, min(int(r.U32()), len(data)))
		r.Raw(packed)
		return partclient.Unpack(id, packed)
	}
	encoded, err := next(parts.IndexOf(root))
	if err != nil {
		return e, err
	}
	index, err := parts.DecodeIndex(root, encoded)
	if err != nil {
		return e, fmt.Errorf("reading its index: %w", err)
	}
	got := map[parts.ID][]byte{}
	for _, entry := range index.Entries {
		got[entry.ID()], err = next(entry.ID())
		if err != nil {
			return e, err
		}
	}
	end, err := machine.Assemble(index, func(id parts.ID) []byte { return got[id] })
	if err != nil {
		return e, fmt.Errorf("putting its state together: %w", err)
	}
	return epoch{number: number, end: end}, nil
}

// readPatience is how long a start waits for a disk that hangs or refuses, before it serves on the ledger's word.
const readPatience = 2 * time.Second

// readCheckpoint tries until the disk gives the file, or shows that it is lost.
func (p *provider) readCheckpoint(ctx context.Context) ([]byte, error) {
	fired := make(chan struct{})
	late := time.AfterFunc(readPatience, func() {
		p.audit.stalled.Store(true)
		close(fired)
		p.log.Warn("the disk has yet to give the last state that it checked, so it serves on the ledger's word meanwhile")
	})
	defer func() {
		if !late.Stop() {
			<-fired
		}
	}()
	data, err := storage.Read(vfs.Default, p.audit.file.path)
	for err != nil && !storage.IsDamage(err) && wait.For(ctx, restartPause) {
		p.log.Warn("cannot read the last state that it checked, and will try again", "error", err)
		data, err = storage.Read(vfs.Default, p.audit.file.path)
	}
	return data, err
}

// recallCheckpoint returns what an earlier process had checked. Its end is nil if there is none.
func (p *provider) recallCheckpoint(ctx context.Context) (last epoch) {
	defer p.audit.stalled.Store(false)
	data, err := p.readCheckpoint(ctx)
	var trusted uint64
	if err == nil {
		last.number, trusted, _, err = p.audit.file.open(data)
	}
	if err == nil {
		// Putting a state together must not slow the first session's start, which needs only to know if there is a gap.
		p.audit.owed.Store(last.number + 1)
		err = p.view.Await(ctx, func(v view) bool { return v.confirmed.end != nil })
	}
	if err == nil {
		last, err = p.audit.file.decode(data)
	}
	if err == nil {
		p.audit.takeOnTrust(min(trusted, last.number))
		return last
	}
	if !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
		p.log.Warn("has lost the last state that it checked, so it takes the recorded one on the ledger's word", "error", err)
	}
	p.audit.lost.Store(true)
	p.audit.owed.Store(1)
	return epoch{}
}

// keepCheckpoint writes each state that the audit reaches, but only after the verdicts up to there.
// So whichever of those a crash loses, the next start works out again.
func (p *provider) keepCheckpoint(ctx context.Context) {
	type contents struct {
		end     chain.StateRoot
		trusted uint64
	}
	var written contents
	for warned := false; ctx.Err() == nil && !p.audit.over.Load(); {
		e, reached := p.audit.checked.Get()
		var wanted contents
		if e.end != nil {
			wanted = contents{e.end.Root(), p.audit.trusted.Load().upTo()}
		}
		if wanted == written {
			select {
			case <-time.After(max(p.blockTime(), restartPause)): // A replay may have ended.
			case <-reached:
			case <-ctx.Done():
			}
			continue
		}
		if p.held.anyUpTo(e.number) {
			wait.For(ctx, p.blockTime()/4)
			continue
		}
		err := p.audit.file.write(e, wanted.trusted)
		if err == nil {
			written, warned = wanted, false
			continue
		}
		if !warned {
			p.log.Warn("cannot write the last state that it checked, and will keep trying", "error", err)
		}
		warned = true
		_ = os.Remove(p.audit.file.path + ".new") // The verdicts need the room more.
		wait.For(ctx, 5*max(p.blockTime(), restartPause))
	}
	if p.audit.over.Load() {
		p.dropCheckpoint() // A write may have been under way.
	}
}

// dropCheckpoint follows an alarm that is safe on the disk. An operator who deletes that means to go on from the ledger's state.
func (p *provider) dropCheckpoint() {
	p.audit.over.Store(true)
	if err := os.Remove(p.audit.file.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.log.Warn("cannot delete the last state that it checked, so the alarm will come back once it is cleared", "error", err)
	}
}
