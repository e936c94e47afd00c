package archive

import (
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
)

// moveReader reads moves for one query, which holds no view meanwhile. It keeps open the block that it last read from.
//
// It reads only a move's group, and holds that against the hash which the index has of the block. If anything is
// amiss it reads the whole block as any other reader would, so damage is found, counted and mended in one place.
type moveReader struct {
	a       *Archive
	height  uint64
	summary summary
	stored  *storedBlock // It is nil if it is not open.
	whole   *chain.Block // It is set once a group could not be read by itself.
}

func (r *moveReader) close() {
	if r.stored != nil {
		_ = r.stored.file.Close() // It was only read.
	}
	*r = moveReader{a: r.a}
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
	if r.height != height {
		r.close()
		r.height, r.summary = height, r.a.summary(height)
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
		if r.whole, err = r.a.Block(r.height); err != nil {
			return moves{}, err
		}
	}
	found := movesOf(r.whole)
	found.take(number * groupMoves)
	found.Entries = found.Entries[:min(count, len(found.Entries))]
	return found, nil
}

func (r *moveReader) groupAlone(number, count int) (moves, error) {
	packed, err := r.packedGroup(number)
	if err != nil {
		return moves{}, err
	}
	g, err := openGroup(r.summary.hash, number, packed)
	if err != nil {
		return moves{}, err
	}
	columns, err := chain.DecodeColumns(g.columns, count)
	return moves{columns, g.counters, r.height}, err
}

func (r *moveReader) packedGroup(number int) (packed []byte, err error) {
	if r.summary.groupsInIndex {
		_, err = r.a.look(r.height, func(v *view) { packed = v.get(r.height, bulkKey(r.height, bulkGroup, uint64(number))) })
		return packed, err
	}
	if r.stored == nil {
		if r.stored, err = r.a.blocks.open(r.height); err != nil {
			return nil, err
		}
	}
	return r.stored.group(number)
}
