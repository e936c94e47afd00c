package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// The label holds the archive's format and the chain's id behind a digest, so that damage is not taken for a newer version.
// Every release reads it first, and stops at a format that it does not know. So the format rises
// just before the first block that earlier releases cannot read, and until then an operator can go back.
const (
	labelFile   = "label"
	holdsFormat = format + uint32(chain.HoldsEncoding) // No label names the encoding before it; see consensus.Fencer.
)

type label struct {
	writing  sync.Mutex
	encoding atomic.Uint32
}

// readLabel returns the chain, and the encoding that the format stands for.
func readLabel(disk vfs.FS, dir string) (id chain.ID, encoding chain.Encoding, err error) {
	data, err := storage.Read(disk, disk.PathJoin(dir, labelFile))
	if err != nil {
		return id, encoding, fmt.Errorf("reading the label of %s: %w", dir, err)
	}
	r := wire.NewReader(data)
	switch version := r.U32(); version {
	case format:
	case holdsFormat:
		encoding = chain.HoldsEncoding
	default:
		return id, encoding, fmt.Errorf("%w: in %s, the archive has format %d, and this release knows only format %d or %d", wire.ErrVersion, dir, version, format, holdsFormat)
	}
	return r.B32(), encoding, r.Done()
}

func writeLabel(disk vfs.FS, dir string, id chain.ID, encoding chain.Encoding) error {
	var data wire.Writer
	if encoding >= chain.HoldsEncoding {
		data.U32(holdsFormat)
	} else {
		data.U32(format)
	}
	data.B32(id)
	return storage.Write(disk, disk.PathJoin(dir, labelFile), data)
}

// Encoding is the highest that the label names, or that a block has had which was stored, replayed or indexed since the archive was opened.
func (a *Archive) Encoding() chain.Encoding { return chain.Encoding(a.label.encoding.Load()) }

// checkLabel refuses an archive of another format or chain, and writes the label if there is no good one.
func (a *Archive) checkLabel() error {
	a.label.writing.Lock()
	defer a.label.writing.Unlock()
	id, encoding, err := readLabel(a.fs, a.dir)
	switch {
	case err == nil && id != a.chain:
		return ErrOtherChain
	case err == nil:
		a.label.encoding.Store(uint32(max(encoding, a.Encoding())))
		return nil
	case !storage.IsDamage(err):
		return err
	case !errors.Is(err, fs.ErrNotExist) || a.Height() > 0:
		a.Found("the archive's label", err)
	}
	return writeLabel(a.fs, a.dir, a.chain, a.Encoding())
}

// labelFor raises the label, durably, if a block needs that.
func (a *Archive) labelFor(b *chain.Block) error { return a.raiseLabel(b.Encoding()) }

// NoteHold raises the label, durably, for a hold whose block the archive may lack.
func (a *Archive) NoteHold() error { return a.raiseLabel(chain.HoldsEncoding) }

func (a *Archive) raiseLabel(needed chain.Encoding) error {
	if needed <= a.Encoding() {
		return nil
	}
	a.label.writing.Lock()
	defer a.label.writing.Unlock()
	if needed >= chain.HoldsEncoding {
		if err := writeLabel(a.fs, a.dir, a.chain, needed); err != nil {
			return fmt.Errorf("raising the archive's format: %w", err)
		}
	}
	a.label.encoding.Store(uint32(max(needed, a.Encoding())))
	return nil
}

// recallHold raises the label if a stored block has a hold. A label that was lost has been written again without it.
func (a *Archive) recallHold(stored Marked) {
	if a.Encoding() >= chain.HoldsEncoding {
		return
	}
	if b, err := chain.DecodeBlock(stored.Encoded); err == nil && b.Encoding() >= chain.HoldsEncoding {
		if err := a.labelFor(b); err != nil {
			a.log.Error("cannot mend the archive's label", "error", err)
		}
	}
}

// store writes a block, given in both its forms.
func (a *Archive) store(b *chain.Block, r Marked) error {
	if err := a.labelFor(b); err != nil {
		return err
	}
	return a.blocks.write(r)
}
