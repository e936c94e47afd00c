package archive

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
)

// moveReader reads moves for one query, which holds no view meanwhile. It keeps the last file open, and the last group.
//
// It reads only a move's group, and holds that against the hash which the index has of the block. If anything is
// amiss it reads the whole block as any other reader would, so damage is found, counted and mended in one place.
type moveReader struct {
	a *Archive

	file  vfs.File // It is nil if none is open.
	first uint64   // This is the file's first height.

	summary summary      // The rest is of this block.
	stored  *storedBlock // It is nil until its slot has been read.
	number  int          // This is the number of cut, if that has been read.
	cut     cutGroup
	whole   *chain.Block // It is set once a group could not be read by itself.
}

func (r *moveReader) close() {
	if r.file != nil {
		_ = r.file.Close() // It was only read.
		r.file = nil
	}
}

// move reports that there is none only if the archive has let go of the block.
func (r *moveReader) move(height, place uint64) (Move, bool, error) {
	moves, kept, err := r.from(height, place, 1)
	if !kept {
		return Move{}, false, err
	}
	return moves.describe(r.a.chain), true, nil
}

// from returns at least one move, and at most so many, from a place to the end of its group.
func (r *moveReader) from(height, place uint64, most int) (_ moves, kept bool, _ error) {
	if r.summary.height != height {
		r.summary, r.stored, r.cut, r.whole = r.a.summary(height), nil, cutGroup{}, nil
	}
	skipped := int(place % groupMoves)
	found, err := r.group(int(place/groupMoves), min(skipped+most, groupMoves))
	if _, pruned := errors.AsType[Pruned](err); pruned || err != nil && r.a.unkept().has(height) {
		return moves{}, false, nil
	} else if err != nil {
		return moves{}, false, err
	}
	if found.take(skipped); len(found.Entries) == 0 {
		return moves{}, false, fmt.Errorf("the index names move %d of block %d, which has fewer", place, height)
	}
	return found, true, nil
}

// group returns the first so many moves of one.
func (r *moveReader) group(number, count int) (moves, error) {
	if !r.summary.known {
		return moves{}, ErrIncomplete
	}
	if r.whole == nil {
		found, err := r.groupAlone(number, count)
		if err == nil {
			return found, nil
		}
		if r.whole, err = r.a.Block(r.summary.height); err != nil {
			return moves{}, err
		}
	}
	found := movesOf(r.whole)
	found.take(number * groupMoves)
	found.Entries = found.Entries[:min(count, len(found.Entries))]
	return found, nil
}

func (r *moveReader) groupAlone(number, count int) (moves, error) {
	if r.cut.plain == nil || r.number != number {
		packed, err := r.packedGroup(number)
		if err != nil {
			return moves{}, err
		}
		cut, err := openGroup(r.summary.hash, number, packed)
		if err != nil {
			return moves{}, err
		}
		r.cut, r.number = cut, number
	}
	columns, err := chain.DecodeColumns(r.cut.columns, count)
	return moves{columns, r.cut.counters, r.summary.height}, err
}

func (r *moveReader) packedGroup(number int) (packed []byte, err error) {
	height := r.summary.height
	if r.summary.groupsInIndex {
		_, err = r.a.look(height, func(v *view) { packed = v.get(height, bulkKey(height, bulkGroup, uint64(number))) })
		return packed, err
	}
	if first := height - height%segmentBlocks; r.file == nil || r.first != first {
		r.close()
		path, _ := r.a.blocks.locate(height)
		file, err := r.a.fs.Open(path)
		if err != nil {
			return nil, err
		}
		r.file, r.first = file, first
	}
	if r.stored == nil {
		if r.stored, err = readSlot(r.file, int64(height%segmentBlocks*slotSize)); err != nil {
			return nil, err
		}
	}
	return r.stored.group(number)
}
