package history

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The file only ever saves time, so the history never depends on it. All I/O
// is on goroutines of its own, which are left behind if the disk hangs. Nothing
// is synced: what a power cut damages fails its checksum and is computed again.
const (
	fileName   = "checkpoints"
	readSize   = 256 << 10
	writeEvery = 100 * time.Millisecond
	maxBacklog = 64 << 20 // bytes not yet written, beyond which the file is given up

	// A reader may keep the history waiting for patience, and for about as long
	// as the leaves that it has delivered would have taken to compute.
	patience        = 2 * time.Second
	patiencePerLeaf = 2 * time.Nanosecond
)

var errSlow = errors.New("the disk is too slow")

// restore returns an archive of as much as the file holds and can vouch for,
// the state at its last checkpoint, and the file, ready to take the rest.
func (h *History) restore(ctx context.Context) (*archive, *machine.State, *file) {
	e := h.epoch
	a := newArchive(e)
	if e.Dir == "" {
		return a, a.lastState(), nil
	}
	end, err := h.load(ctx, a)
	if ctx.Err() != nil {
		return a, e.start, nil
	}
	state := a.lastState()
	if len(a.spans) > 0 && state.Root() != trace.StateRoot(a.last.seal) {
		a, end, err = newArchive(e), position{}, errDamaged
		state = a.lastState()
		h.report(0, &a.last)
	}
	if err != nil {
		e.Log.Warn("computing what the history's file cannot supply", "dir", e.Dir, "good_bytes", end.offset, "error", err)
	}
	return a, state, newFile(e, end)
}

// load adds the file's records to the archive up to the first that is wrong,
// and returns where they end. It goes no faster than the inbox arrives.
func (h *History) load(ctx context.Context, a *archive) (end position, err error) {
	inputs := newInputDigest(a.epoch)
	for r, err := range readAhead(ctx, a.epoch) {
		switch {
		case err != nil:
			return end, err
		case a.complete() || len(r.spans) > a.stretches()-len(a.spans) || r.end.read < a.last.read || r.end.read > abi.MaxMessages:
			return end, errDamaged
		case r.inputs != inputs.upTo(ctx, r.end.read):
			return end, errStale
		}
		a.add(&r.segment)
		h.report(len(a.spans), &a.last)
		end = r.next
	}
	return end, nil
}

// readAhead yields the file's records, until ctx ends or patience runs out.
func readAhead(ctx context.Context, e *epoch) iter.Seq2[*record, error] {
	return func(yield func(*record, error) bool) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		groups := make(chan []*record, 4)
		var err error
		go func() {
			defer close(groups)
			err = readFile(ctx, filepath.Join(e.Dir, fileName), groups)
		}()
		// Each wait is charged at most one slice, so that being paused costs nothing.
		const slice = patience / 20
		for credit := patience; credit > 0; {
			began := time.Now()
			var group []*record
			open := true
			select {
			case <-ctx.Done():
				return
			case <-time.After(slice):
			case group, open = <-groups:
			}
			if !open {
				if err != nil {
					yield(nil, err)
				}
				return
			}
			credit -= min(time.Since(began), slice)
			for _, r := range group {
				if !yield(r, nil) {
					return
				}
				credit += time.Duration(len(r.spans)) << e.stretchBits * patiencePerLeaf
			}
		}
		yield(nil, errSlow)
	}
}

func readFile(ctx context.Context, path string, groups chan<- []*record) error {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	reader := recordReader{from: bufio.NewReaderSize(f, readSize), size: info.Size()}
	for err == nil {
		var group []*record
		for until := reader.at.offset + readSize; err == nil && reader.at.offset < until; {
			var r *record
			if r, err = reader.next(); err == nil {
				group = append(group, r)
			}
		}
		select {
		case groups <- group:
		case <-ctx.Done():
			return nil
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// file writes records behind the history's back. A nil *file discards them.
type file struct {
	*epoch
	inputs   *inputDigest
	checksum uint32
	ended    chan struct{} // closed after the last append
	written  chan struct{} // closed when the writer has returned

	mu      sync.Mutex
	backlog []byte
	givenUp bool
}

// newFile drops whatever follows from, and appends there.
func newFile(e *epoch, from position) *file {
	f := &file{
		epoch: e, inputs: newInputDigest(e), checksum: from.checksum,
		ended: make(chan struct{}), written: make(chan struct{}),
	}
	go func() {
		defer close(f.written)
		if err := f.write(from.offset); err != nil {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.giveUp(err)
		}
	}()
	return f
}

func (f *file) append(ctx context.Context, s *segment) {
	if f == nil {
		return
	}
	inputs := f.inputs.upTo(ctx, s.end.read)
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.backlog) > maxBacklog {
		f.giveUp(errSlow)
	}
	if !f.givenUp {
		f.backlog, f.checksum = appendRecord(f.backlog, s, inputs, f.checksum)
	}
}

func (f *file) giveUp(err error) {
	f.givenUp, f.backlog = true, nil
	f.Log.Warn("the rest of this history will not be saved, so a restart would compute it again", "dir", f.Dir, "error", err)
}

func (f *file) write(offset int64) (err error) {
	if err := os.MkdirAll(f.Dir, 0o700); err != nil {
		return err
	}
	out, err := os.OpenFile(filepath.Join(f.Dir, fileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	if err := out.Truncate(offset); err != nil {
		return err
	}
	ticker := time.NewTicker(writeEvery)
	defer ticker.Stop()
	var buf []byte
	for last := false; !last; {
		select {
		case <-ticker.C:
		case <-f.ended:
			last = true
		}
		f.mu.Lock()
		buf, f.backlog = f.backlog, buf[:0]
		f.mu.Unlock()
		if _, err := out.WriteAt(buf, offset); err != nil {
			return err
		}
		offset += int64(len(buf))
	}
	return nil
}

// flush says that nothing more will be appended.
func (f *file) flush() {
	if f != nil {
		close(f.ended)
	}
}

// close waits, within reason, until what flush left is written.
func (f *file) close() {
	if f == nil {
		return
	}
	select {
	case <-f.written:
	case <-time.After(patience):
	}
}
