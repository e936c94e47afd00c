package history

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// timeline is what a history keeps: the span of each stretch, and the machine
// at each checkpoint. It holds memory and its tree as changes, not as copies, at up to
// 90 bytes for each store to a tile that has had none since the last checkpoint.
type timeline struct {
	*epoch
	spans       []merkle.Hash
	top         pyramid      // It grows over the spans as they come, so that little is left for the close.
	checkpoints []checkpoint // The first is the epoch's start.
	last        boundary     // This is of the last checkpoint.
	words       [machine.Tiles]tileLog[word]
	roots       [upperTiles]tileLog[merkle.Hash]
	size        int      // The logs take this many bytes.
	counts      []uint16 // These are by tile, and zero outside addWords.
}

type checkpoint struct {
	registers trace.Registers
	stretch   int // This is the first after it.
	read      int // This is as in boundary.

	frameRoots []merkle.Hash // These are of the frames just before it, as in segment.
}

func newTimeline(e *epoch) *timeline {
	tl := &timeline{epoch: e}
	tl.last.registers = e.start.Registers()
	tl.last.registers[0] = e.program.Entry
	tl.checkpoints = []checkpoint{{registers: tl.last.registers}}
	return tl
}

// complete reports whether every stretch is either here or idle.
func (tl *timeline) complete() bool { return tl.last.halted || len(tl.spans) == tl.stretches() }

func (tl *timeline) add(s *segment) {
	next := len(tl.checkpoints)
	copied := machine.TileSize / writesPerSlab / tl.copySlabs
	tl.addWords(next, s.words, bytesPerWord+copied)
	for _, root := range s.roots {
		name := root.key / machine.TileChunks
		tl.roots[name].append(tl.epoch, name, newWriteKey(next, uint32(root.key%machine.TileChunks)), root.value)
	}
	tl.size += (bytesPerRoot+copied)*len(s.roots) + len(merkle.Hash{})*len(s.frameRoots)
	had := len(tl.spans)
	tl.spans, tl.last = resize(tl.spans, had+len(s.spans)), s.end
	copy(tl.spans[had:], s.spans)
	tl.checkpoints = resize(tl.checkpoints, next+1)
	tl.checkpoints[next] = checkpoint{registers: s.end.registers, stretch: len(tl.spans), read: s.end.read, frameRoots: slices.Clone(s.frameRoots)}
}

// addWords logs each word, but keeps a copy of any tile for which that is smaller.
func (tl *timeline) addWords(checkpoint int, words []entry[trace.Word, uint64], bytesEach int) {
	if len(words)*bytesEach > machine.TileSize {
		tl.counts = resize(tl.counts, machine.Tiles)
		for _, w := range words {
			tl.counts[w.key/tileWords]++
		}
		for _, w := range words {
			id := machine.Node(w.key / tileWords)
			if int(tl.counts[id])*bytesEach > machine.TileSize {
				tl.words[id].copyAt(tl.epoch, machine.Tiles+id, checkpoint)
				tl.words[id].wholeAt = checkpoint
				tl.size += machine.TileSize
			}
			tl.counts[id] = 0
		}
	}
	for _, w := range words {
		var value word
		binary.LittleEndian.PutUint64(value[:], w.value)
		id, place := machine.Node(w.key/tileWords), uint32(w.key%tileWords)
		if l := &tl.words[id]; l.wholeAt == checkpoint {
			valuesOf[word](l.copies[len(l.copies)-1].tile)[place] = value
		} else {
			l.append(tl.epoch, machine.Tiles+id, newWriteKey(checkpoint, place), value)
			tl.size += bytesEach
		}
	}
}

// checkpointBefore is the number of the last checkpoint at or before a stretch's start.
func (tl *timeline) checkpointBefore(stretch int) int {
	return sort.Search(len(tl.checkpoints), func(i int) bool { return tl.checkpoints[i].stretch > stretch }) - 1
}

// frameRoots is the root of memory after each frame of a stretch, or nil if those were not kept.
func (tl *timeline) frameRoots(stretch int) []merkle.Hash {
	next := tl.checkpointBefore(stretch) + 1
	if next == len(tl.checkpoints) {
		return nil
	}
	c := &tl.checkpoints[next]
	if first := len(c.frameRoots) - (c.stretch-stretch)*tl.stretchFrames(); first >= 0 {
		return c.frameRoots[first:][:tl.stretchFrames()]
	}
	return nil
}

// readTile is a tile of any tier as it was at a checkpoint.
func (tl *timeline) readTile(checkpoint int, name machine.Node, into *machine.Tile) {
	if name >= machine.Tiles {
		tl.words[name-machine.Tiles].read(tl.epoch, name, checkpoint, into)
	} else {
		tl.roots[name].read(tl.epoch, name, checkpoint, into)
	}
}

// lastState is the machine at the last checkpoint, hashed afresh from its contents.
func (tl *timeline) lastState() *machine.State {
	var written []machine.TileID
	for id := range tl.words {
		if tl.words[id].len() > 0 || tl.words[id].wholeAt > 0 {
			written = append(written, machine.TileID(id))
		}
	}
	state := tl.start.Clone()
	state.SetRegisters(tl.last.registers)
	state.SetTiles(written, func(id machine.TileID) *machine.Tile {
		tile := new(machine.Tile)
		tl.readTile(len(tl.checkpoints)-1, machine.Tiles+machine.Node(id), tile)
		return tile
	})
	return state
}

// tileLog is the writes to one tile, in order. It also keeps a copy of the tile after
// every few slabs of them, which bounds the work of reading it. Its methods
// are told the tile's name, and the epoch in which the writes were made.
type tileLog[V word | merkle.Hash] struct {
	wholeAt int                        // The writes of this checkpoint went straight into a copy.
	slabs   []*[writesPerSlab]write[V] // Each is full.
	tail    []write[V]                 // These follow the slabs. The first tail grows as it fills, since most tiles get few writes.
	copies  []tileCopy
}

type write[V any] struct {
	writeKey writeKey
	value    V
}

type tileCopy struct {
	last writeKey // This has the checkpoint of the last write that it shows.
	next int      // This is the place in the log of the first that it does not.
	tile *machine.Tile
}

const (
	writesPerSlab = 64
	bytesPerWord  = 4 + 8
	bytesPerRoot  = 4 + 32
)

func (l *tileLog[V]) len() int { return len(l.slabs)*writesPerSlab + len(l.tail) }

func (l *tileLog[V]) append(e *epoch, name machine.Node, at writeKey, value V) {
	if l.tail == nil && len(l.slabs) > 0 {
		l.tail = make([]write[V], 0, writesPerSlab)
	} else if len(l.tail) == cap(l.tail) {
		l.tail = append(make([]write[V], 0, max(2*len(l.tail), 4)), l.tail...)
	}
	if l.tail = append(l.tail, write[V]{at, value}); len(l.tail) < writesPerSlab {
		return
	}
	l.slabs, l.tail = append(l.slabs, (*[writesPerSlab]write[V])(l.tail)), nil
	if len(l.slabs)%e.copySlabs == 0 {
		l.copyAt(e, name, int(at/tileWords))
	}
}

func (l *tileLog[V]) copyAt(e *epoch, name machine.Node, checkpoint int) {
	tile := new(machine.Tile)
	l.read(e, name, checkpoint, tile)
	l.copies = append(l.copies, tileCopy{newWriteKey(checkpoint, 0), l.len(), tile})
}

func (l *tileLog[V]) read(e *epoch, name machine.Node, checkpoint int, into *machine.Tile) {
	later := newWriteKey(checkpoint+1, 0)
	copies := sort.Search(len(l.copies), func(i int) bool { return l.copies[i].last >= later })
	next := 0
	if copies == 0 {
		readStateTile(e.start, name, into)
	} else {
		*into, next = *l.copies[copies-1].tile, l.copies[copies-1].next
	}
	values := valuesOf[V](into)
	for i := next - next%writesPerSlab; i < l.len(); i += writesPerSlab {
		slab := l.tail
		if i/writesPerSlab < len(l.slabs) {
			slab = l.slabs[i/writesPerSlab][:]
		}
		for j := max(next-i, 0); j < len(slab); j++ {
			if slab[j].writeKey >= later {
				return
			}
			values[slab[j].writeKey%tileWords] = slab[j].value
		}
	}
}

// writeKey is the first checkpoint that shows a write, and then the value's place
// in its tile. That leaves room for 2^23 checkpoints; there are at most 2^20 + 1.
type writeKey uint32

const tileWords = machine.TileSize / 8

func newWriteKey(checkpoint int, place uint32) writeKey {
	return writeKey(checkpoint*tileWords) + writeKey(place)
}
