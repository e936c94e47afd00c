package ledger

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// window is a set of keys, each added by one of the last blocks and forgotten with it. It may hold millions,
// so it keeps each key once, in the order of a snapshot, where a map would take twice as much again.
type window[K comparable] struct {
	blocks []windowBlock[K] // Oldest first, and none is empty. Only the draft's list ever changes.
	next   uint32           // Keys are numbered as they come. The numbers wrap around.

	// The index is in shards, each of which grows and shrinks by itself, so that no block has to move every slot.
	seed   maphash.Seed
	shards [windowShards]windowShard
}

const windowShards = 256

type windowBlock[K comparable] struct {
	height uint64
	first  uint32 // the number of its first key
	keys   []K
}

// windowShard is probed linearly, and is at most three quarters full.
type windowShard struct {
	slots []windowSlot
	used  int
}

// windowSlot has a part of a key's hash, which is zero only if the slot is empty, and the key's number.
type windowSlot struct{ hash, number uint32 }

func newWindow[K comparable]() *window[K] { return &window[K]{seed: maphash.MakeSeed()} }

func (w *window[K]) hash(key K) (shard uint64, hash uint32) {
	h := maphash.Comparable(w.seed, key)
	return h >> 32 % windowShards, uint32(h) | 1<<31
}

func (w *window[K]) locate(key K) (*windowShard, uint32) {
	shard, hash := w.hash(key)
	return &w.shards[shard], hash
}

// home is the first slot that the search for a key reads, or nil if it reads none.
func (w *window[K]) home(key K) *windowSlot {
	if s, hash := w.locate(key); s.used > 0 {
		return s.at(hash)
	}
	return nil
}

// heightOf is the height of the block that added a key, or 0.
func (w *window[K]) heightOf(key K) uint64 {
	s, hash := w.locate(key)
	for i := hash; s.used > 0 && s.at(i).hash != 0; i++ {
		if s.at(i).hash != hash {
			continue
		}
		number, oldest := s.at(i).number, w.blocks[0].first
		j, _ := slices.BinarySearchFunc(w.blocks, number-oldest, func(b windowBlock[K], place uint32) int {
			return cmp.Compare(b.first-oldest+uint32(len(b.keys))-1, place)
		})
		b := w.blocks[j]
		if b.keys[number-b.first] == key {
			return b.height
		}
	}
	return 0
}

// add puts a key in the newest block, or in a later one.
func (w *window[K]) add(key K, height uint64) {
	if len(w.blocks) == 0 || w.blocks[len(w.blocks)-1].height != height {
		w.blocks = append(w.blocks, windowBlock[K]{height: height, first: w.next})
	}
	b := &w.blocks[len(w.blocks)-1]
	b.keys = append(b.keys, key)
	s, hash := w.locate(key)
	s.insert(windowSlot{hash, w.next})
	w.next++
}

// forget removes the keys of one block, which is the oldest or the newest if it has any.
func (w *window[K]) forget(height uint64) {
	var b windowBlock[K]
	switch last := len(w.blocks) - 1; {
	case last >= 0 && w.blocks[0].height == height:
		b = w.blocks[0]
		w.blocks = slices.Delete(w.blocks, 0, 1)
	case last >= 0 && w.blocks[last].height == height:
		b = w.blocks[last]
		w.blocks = slices.Delete(w.blocks, last, last+1)
		w.next = b.first
	}
	for i, key := range b.keys {
		s, hash := w.locate(key)
		s.remove(windowSlot{hash, b.first + uint32(i)})
	}
}

func (s *windowShard) at(i uint32) *windowSlot { return &s.slots[i&uint32(len(s.slots)-1)] }

func (s *windowShard) insert(slot windowSlot) {
	if 4*s.used >= 3*len(s.slots) {
		s.resize(max(8, 2*len(s.slots)))
	}
	i := slot.hash
	for s.at(i).hash != 0 {
		i++
	}
	*s.at(i) = slot
	s.used++
}

func (s *windowShard) remove(slot windowSlot) {
	hole, mask := slot.hash, uint32(len(s.slots)-1)
	for *s.at(hole) != slot {
		hole++
	}
	// Each later slot whose probe passes through the hole moves into it.
	for i := hole + 1; s.at(i).hash != 0; i++ {
		if (i-s.at(i).hash)&mask >= i-hole {
			*s.at(hole), hole = *s.at(i), i
		}
	}
	*s.at(hole) = windowSlot{}
	s.used--
	if len(s.slots) > 1024 && 8*s.used < len(s.slots) {
		s.resize(len(s.slots) / 2)
	}
}

func (s *windowShard) resize(size int) {
	old := s.slots
	*s = windowShard{slots: make([]windowSlot, size)}
	for _, slot := range old {
		if slot.hash != 0 {
			s.insert(slot)
		}
	}
}

// freeze returns a copy that can only be written out, and that later changes do not reach.
func (w *window[K]) freeze() *window[K] { return &window[K]{blocks: slices.Clone(w.blocks)} }

// size is the length of what write writes.
func (w *window[K]) size(keySize int) int {
	size := 4
	for _, b := range w.blocks {
		size += 8 + 4 + keySize*len(b.keys)
	}
	return size
}

func (w *window[K]) write(to *wire.Writer, key func(K, *wire.Writer)) {
	wire.WriteList(to, w.blocks, func(b windowBlock[K], to *wire.Writer) {
		to.U64(b.height)
		wire.WriteList(to, b.keys, key)
	})
}

// read fills an empty window. It builds one shard at a time, which then fits in the processor's cache.
func (w *window[K]) read(r *wire.Reader, keySize int, key func(*wire.Reader) K) {
	var byShard [windowShards][]windowSlot
	for range r.Len(8 + 4) {
		b := windowBlock[K]{r.U64(), w.next, wire.ReadList(r, keySize, key)}
		if len(b.keys) > 0 {
			w.blocks = append(w.blocks, b)
		}
		for _, key := range b.keys {
			shard, hash := w.hash(key)
			byShard[shard] = append(byShard[shard], windowSlot{hash, w.next})
			w.next++
		}
	}
	for shard, slots := range byShard {
		w.shards[shard].slots = slots
		w.shards[shard].resize(max(8, 1<<bits.Len(uint(len(slots)*4/3))))
	}
}
