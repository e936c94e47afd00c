package archive

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// Without an index, only the files can tell a block that was lost from one that was never held.
// A lost block leaves one of two traces: a slot that leads to no good block, or bytes that no slot names.

// headerRoom is more than the size of a block's version and header.
const headerRoom = 256

// showsLoss reports whether the error from reading a block is the first kind of trace.
// An empty file is none, since a power cut or a full disk leaves one where nothing was ever stored.
func (s *segments) showsLoss(height uint64, err error) bool {
	if !storage.IsDamage(err) || errors.Is(err, fs.ErrNotExist) {
		return false
	}
	size, err := s.size(height)
	return err != nil || size > 0
}

// doubtBackedUp doubts those of some lacking blocks that a backup once held, if the archive
// was restored from one and has not pruned them since. They are lost, though they may have left no trace.
func (a *Archive) doubtBackedUp(lacking heights) {
	notes := Files{fs: a.fs, dir: a.dir}
	first, last := notes.First(), notes.noted(lastFile)
	if first == 0 {
		return
	}
	first = max(first, a.notes.pruned.Load(), a.unnotedFloor.Load())
	for _, r := range lacking {
		lost := Range{max(r.First, first), min(r.Last, last)}
		if lost.First > lost.Last {
			continue
		}
		if _, err := a.blocks.decode(lost.Last); err == nil {
			continue // It is sound, but not tied to this chain. So no older one can be.
		}
		if a.doubtAnew(lost.Last) {
			a.Found(fmt.Sprint("block ", lost.Last, ", which the backup once held"), fs.ErrNotExist)
		}
		a.doubt(lost)
	}
}

// doubtSlotless doubts those of some lacking blocks that have left the second kind of trace.
func (a *Archive) doubtSlotless(lacking heights) error {
	for first := lacking[0].First / segmentBlocks * segmentBlocks; first <= lacking[len(lacking)-1].Last; first += segmentBlocks {
		found, err := a.blocks.slotless(first)
		if err != nil && !storage.IsDamage(err) {
			return fmt.Errorf("searching the file that starts at block %d: %w", first, err)
		}
		for _, height := range found {
			if lacking.covers(only(height)) && a.doubtAnew(height) {
				a.Found(fmt.Sprint("the slot of block ", height, ", unless a power cut tore it"), fs.ErrNotExist)
			}
		}
	}
	return nil
}

// slotless lists, in order, the blocks of a segment whose headers lie in bytes that no slot names.
func (s *segments) slotless(first uint64) (found []uint64, err error) {
	path, _ := s.locate(first)
	f, err := s.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	table := make([]byte, segmentBlocks*slotSize)
	if _, err := io.ReadFull(io.NewSectionReader(f, 0, int64(len(table))), table); err != nil {
		return nil, err
	}
	type extent struct{ offset, size int64 }
	named := []extent{{info.Size(), 0}}
	for slot := range slices.Chunk(table, slotSize) {
		fields := wire.NewReader(slot[16:])
		if offset := fields.U64(); offset < uint64(info.Size()) {
			named = append(named, extent{int64(offset), int64(fields.U32())})
		}
	}
	slices.SortFunc(named, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
	at := int64(len(table))
	for _, next := range named {
		if next.offset > at {
			more, failure := headersIn(io.NewSectionReader(f, at, next.offset-at), first)
			found, err = append(found, more...), cmp.Or(err, failure)
		}
		at = max(at, next.offset+next.size)
	}
	slices.Sort(found)
	return found, err
}

// headersIn lists the blocks of a segment that begin in a stretch of its bytes. A move can hold what looks
// like a height, so a header counts only if it starts the stretch, or is the parent or the child of another.
func headersIn(stretch io.Reader, first uint64) (found []uint64, err error) {
	seen, parents := map[chain.Hash]chain.Header{}, map[chain.Hash]bool{}
	r := bufio.NewReader(stretch)
	for at := 0; ; at++ {
		var data []byte
		data, err = r.Peek(headerRoom)
		if len(data) < 1+8 || err != nil && !errors.Is(err, io.EOF) {
			break
		}
		if height := binary.LittleEndian.Uint64(data[1:]); height > 0 && height-first < segmentBlocks {
			header := chain.EncodedHeader(data)
			seen[header.Hash()], parents[header.Parent] = header, true
			if at == 0 {
				found = append(found, height)
			}
		}
		_, _ = r.Discard(1) // The byte is in the buffer.
	}
	for hash, header := range seen {
		if _, isChild := seen[header.Parent]; isChild || parents[hash] {
			found = append(found, header.Height)
		}
	}
	if errors.Is(err, io.EOF) {
		return found, nil
	}
	return found, err
}
