package history

import (
	"iter"
	"math/rand/v2"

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

	// If its last leg stores all over, this is the root of memory after each frame of that. A replay then hashes no tile.
	frameRoots []merkle.Hash
}

type entry[K, V any] struct {
	key   K
	value V
}

// changes is the last value set for each key, in the order of their first setting.
// Every store of an epoch passes through it on one goroutine, where a map took most of the time.
type changes[K ~uint32, V any] struct {
	entries []entry[K, V]
	slots   []int32 // This hash table, with linear probing, holds each entry's index plus one.
}

const leastSlots = 1 << 10

// slot is the key's, or the empty one where it belongs.
func (c *changes[K, V]) slot(key K) *int32 {
	mixed := uint64(key) * multiplier
	for i := (mixed ^ mixed>>32) * multiplier >> 32; ; i++ {
		if slot := &c.slots[i&uint64(len(c.slots)-1)]; *slot == 0 || c.entries[*slot-1].key == key {
			return slot
		}
	}
}

// multiplier is random, so that nobody can choose addresses that collide.
var multiplier = rand.Uint64() | 1

func (c *changes[K, V]) set(key K, value V) {
	if 2*len(c.entries) >= len(c.slots) {
		c.slots = make([]int32, max(2*len(c.slots), leastSlots))
		for i := range c.entries {
			*c.slot(c.entries[i].key) = int32(i + 1)
		}
	}
	if slot := c.slot(key); *slot == 0 {
		c.entries = append(c.entries, entry[K, V]{key, value})
		*slot = int32(len(c.entries))
	} else {
		c.entries[*slot-1].value = value
	}
}

func (c *changes[K, V]) reset() {
	if len(c.slots) > 4*leastSlots {
		*c = changes[K, V]{} // or every later reset would pay for the size of this one
	}
	clear(c.slots)
	c.entries = c.entries[:0]
}

// recorder decides where the checkpoints go, and sums up what lies between them.
type recorder struct {
	timeline  *timeline
	stretches int      // seen so far, the timeline's included
	last      boundary // where those end

	// Since the last checkpoint.
	spans []merkle.Hash
	words changes[trace.Word, uint64]
	roots changes[machine.Node, merkle.Hash]
}

func newRecorder(tl *timeline) *recorder {
	return &recorder{timeline: tl, stretches: len(tl.spans), last: tl.last}
}

// segments takes in the next batch, and yields each segment that ends in it.
// A segment lasts until the next, and must be in the timeline by then.
func (r *recorder) segments(b *batch) iter.Seq[*segment] {
	return func(yield func(*segment) bool) {
		steps, read := r.last.steps, r.last.read
		for i := range b.boundaries {
			r.last = b.boundaries[i]
			r.last.steps, r.last.read = steps+r.last.steps, max(read, r.last.read)
			from, to := i*r.timeline.legStretches, min((i+1)*r.timeline.legStretches, len(b.spans))
			end, rootsBefore := uint32(to*r.timeline.stretchFrames()), len(r.roots.entries)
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
			if !r.checkpointDue(r.last.halted) {
				continue
			}
			s := &segment{end: r.last, spans: r.spans, words: r.words.entries, roots: r.roots.entries}
			if len(s.roots)-rootsBefore >= 2*r.timeline.gapRoots {
				s.frameRoots = b.frameRoots[from*r.timeline.stretchFrames() : end]
			}
			if !yield(s) {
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
	affords := func(perStretch int) bool { return tl.size <= tl.baseBytes+perStretch*r.stretches }
	return last || far && !tl.NoCheckpoints && (affords(tl.bytesPerStretch) || len(r.spans) >= tl.sparseStretches && affords(tl.sparseBytesPerStretch))
}
