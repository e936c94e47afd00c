package archive

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// The index is cut into runs. A run has all the keys of a stretch of blocks, behind a prefix of its own, and no
// list of postings is merged with another run's. So a full run is left alone, and pruning deletes it whole.
//
// A lookup may have to ask every run, so the runs grow with the index. One is full when it has passed both
// a least size and a share of the whole, in bytes or in blocks. journal/index-in-runs.md has the figures.
const (
	leastRunBytes, runsByBytes   = 256 << 20, 16
	leastRunBlocks, runsByBlocks = segmentBlocks, 4
)

type run struct {
	Range        // It has no key of any other block, and may lack those of some of these.
	name  uint64 // the first block that it was given
	bytes uint64
}

// key puts one of the keys that index makes into the run. No height is so great that the result sorts after keyContents.
func (r run) key(k []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(k)), r.name), k...)
}

// contents says what the index holds. It is never changed, so it may be shared.
type contents struct {
	covered heights // Each of these blocks has all its keys in one of the runs.
	runs    []run   // They are in order, and do not overlap.

	lists    []list // They have the postings of the runs' blocks, and are in the order of their last blocks.
	nextList uint64 // No list has had this name, or a higher one.
}

func withList(lists []list, l list) []list {
	i, _ := slices.BinarySearchFunc(lists, l, func(p, q list) int { return cmp.Compare(p.Last, q.Last) })
	return slices.Insert(slices.Clip(lists), i, l)
}

// from is the place of the first run that ends at or after a height.
func (c contents) from(height uint64) int {
	i, _ := slices.BinarySearchFunc(c.runs, height, func(r run, height uint64) int {
		if r.Last < height {
			return -1
		}
		return 1
	})
	return i
}

// runsOf is the runs that may have keys of some blocks.
func (c contents) runsOf(blocks Range) []run {
	runs := c.runs[c.from(blocks.First):]
	for len(runs) > 0 && runs[len(runs)-1].First > blocks.Last {
		runs = runs[:len(runs)-1]
	}
	return runs
}

// with adds a block whose keys take some bytes, and names the run that they go to.
func (c contents) with(height, bytes uint64) (contents, run) {
	runs, i := slices.Clone(c.runs), c.from(height)
	switch {
	case i < len(runs) && runs[i].First <= height:
	case i > 0 && c.mayReach(runs[i-1], height):
		i--
	case i < len(runs) && c.mayReach(runs[i], height):
	default:
		runs = slices.Insert(runs, i, run{Range: only(height), name: height})
	}
	r := &runs[i]
	r.First, r.Last, r.bytes = min(r.First, height), max(r.Last, height), r.bytes+bytes
	c.covered, c.runs = c.covered.with(only(height)), runs
	return c, *r
}

// mayReach reports whether a run has the room to grow as far as a height.
func (c contents) mayReach(r run, height uint64) bool {
	var bytes uint64
	for _, r := range c.runs {
		bytes += r.bytes
	}
	return r.bytes < max(leastRunBytes, bytes/runsByBytes) &&
		max(r.Last, height)-min(r.First, height) < max(leastRunBlocks, c.covered.count()/runsByBlocks)
}

// pruned gives up the blocks before a height, and names the runs that are then of no more use.
func (c contents) pruned(before uint64) (_ contents, gone []run) {
	i := c.from(before)
	c.lists = slices.DeleteFunc(slices.Clone(c.lists), func(l list) bool { return c.from(l.First) < i })
	c.covered, c.runs, gone = c.covered.without(Range{0, before - 1}), c.runs[i:], c.runs[:i]
	return c, gone
}

func (c contents) encode() (w wire.Writer) {
	w.U32(indexVersion)
	wire.WriteList(&w, c.covered, Range.write)
	wire.WriteList(&w, c.runs, func(r run, w *wire.Writer) { r.write(w); w.U64(r.name); w.U64(r.bytes) })
	wire.WriteList(&w, c.lists, func(l list, w *wire.Writer) {
		l.write(w)
		*w = appendNumbers(*w, l.name, l.postings, l.keys, l.references)
	})
	w.U64(c.nextList)
	return w
}

func decodeContents(value []byte) (c contents, _ error) {
	r := wire.NewReader(value)
	switch version := r.U32(); {
	case version > indexVersion:
		return c, wire.CheckVersion("the archive's index", version, indexVersion)
	case version < indexVersion:
		return c, errOldIndex
	}
	c.covered = wire.ReadList(r, 16, readRange)
	c.runs = wire.ReadList(r, 32, func(r *wire.Reader) run { return run{readRange(r), r.U64(), r.U64()} })
	c.lists = wire.ReadList(r, 20, func(r *wire.Reader) list {
		return list{readRange(r), readNumber(r), readNumber(r), readNumber(r), readNumber(r)}
	})
	c.nextList = r.U64()
	return c, r.Done()
}

func (r Range) write(w *wire.Writer) { w.U64(r.First); w.U64(r.Last) }

func readRange(r *wire.Reader) Range { return Range{r.U64(), r.U64()} }
