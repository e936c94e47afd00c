package history

import (
	"iter"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// boundary is the machine between two stretches, but for its memory.
type boundary struct {
	registers trace.Registers
	seal      merkle.Hash
	steps     uint64
	read      int // every load from the inbox so far was from its first `read` messages
	halted    bool
}

// segment is everything that is kept of the way from one checkpoint to the next.
type segment struct {
	end   boundary
	spans []merkle.Hash // of each stretch
	words []entry[trace.Word, uint64]
	roots []entry[machine.Node, merkle.Hash] // of tiles, in every tier
}

type entry[K, V any] struct {
	key   K
	value V
}

// changes is the last value set for each key, in the order of their first setting.
type changes[K comparable, V any] struct {
	entries []entry[K, V]
	index   map[K]int32
}

func (c *changes[K, V]) set(key K, value V) {
	if i, ok := c.index[key]; ok {
		c.entries[i].value = value
		return
	}
	if c.index == nil {
		c.index = make(map[K]int32)
	}
	c.index[key] = int32(len(c.entries))
	c.entries = append(c.entries, entry[K, V]{key, value})
}

func (c *changes[K, V]) reset() {
	if len(c.entries) > 1<<10 {
		*c = changes[K, V]{} // or every later reset would pay for the size of this one
	}
	clear(c.index)
	c.entries = c.entries[:0]
}

// recorder decides where the checkpoints go, and sums up what lies between them.
type recorder struct {
	timeline  *timeline
	stretches int // seen so far, the timeline's included

	// Since the last checkpoint.
	spans []merkle.Hash
	words changes[trace.Word, uint64]
	roots changes[machine.Node, merkle.Hash]
}

func newRecorder(tl *timeline) *recorder { return &recorder{timeline: tl, stretches: len(tl.spans)} }

// segments takes in the next batch, and yields each segment that ends in it.
// A segment lasts until the next, and must be in the timeline by then.
func (r *recorder) segments(b *batch) iter.Seq[*segment] {
	return func(yield func(*segment) bool) {
		for i := range b.boundaries {
			from, to := i*r.timeline.legStretches, min((i+1)*r.timeline.legStretches, len(b.spans))
			end := uint32(to * r.timeline.stretchFrames())
			for ; len(b.stores) > 0 && b.stores[0].Frame < end; b.stores = b.stores[1:] {
				r.words.set(b.stores[0].Word, b.stores[0].Value)
			}
			for tier := range b.roots {
				for c := &b.roots[tier]; len(c.changes) > 0 && c.changes[0].frame < end; c.changes, c.hashes = c.changes[1:], c.hashes[1:] {
					r.roots.set(c.changes[0].node, c.hashes[0])
				}
			}
			r.spans = append(r.spans, b.spans[from:to]...)
			r.stretches += to - from
			if !r.checkpointDue(b.boundaries[i].halted) {
				continue
			}
			if !yield(&segment{end: b.boundaries[i], spans: r.spans, words: r.words.entries, roots: r.roots.entries}) {
				return
			}
			r.spans = r.spans[:0]
			r.words.reset()
			r.roots.reset()
		}
	}
}

func (r *recorder) checkpointDue(halted bool) bool {
	tl := r.timeline
	last := halted || r.stretches == tl.stretches()
	far := len(r.spans) >= tl.gapStretches || len(r.roots.entries) >= tl.gapRoots
	affordable := tl.size <= tl.baseBytes+tl.bytesPerStretch*r.stretches
	return last || far && affordable
}
