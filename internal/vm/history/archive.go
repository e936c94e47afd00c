package history

import (
	"encoding/binary"
	"sort"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// archive is what a history keeps: the span of each stretch, and the machine
// at each checkpoint. It holds memory as changes, not as copies, at about 50
// bytes for each store to a tile that has had none since the last checkpoint.
type archive struct {
	*epoch
	spans       []merkle.Hash
	checkpoints []checkpoint // the first is the epoch's start
	last        mark         // of the last checkpoint
	logs        [machine.Tiles]tileLog
	roots       rootLog
	size        int // of the changes, in bytes
}

type checkpoint struct {
	registers trace.Registers
	stretch   int     // the first after it
	read      int     // as in mark
	roots     version // the last before it
}

func newArchive(e *epoch) *archive {
	a := &archive{epoch: e}
	a.last.registers = e.start.Registers()
	a.last.registers[0] = e.program.Entry
	for id, root := range e.start.TileRoots() {
		a.roots.append(id, root)
	}
	a.checkpoints = []checkpoint{{registers: a.last.registers, roots: a.roots.last}}
	return a
}

// complete reports whether every stretch is either here or idle.
func (a *archive) complete() bool { return a.last.halted || len(a.spans) == a.stretches() }

func (a *archive) add(s *segment) {
	for _, word := range s.words {
		address := uint64(word.key) * 8
		id := machine.TileOf(address)
		log := &a.logs[id]
		log.append(newStamp(len(a.checkpoints), address), word.value)
		if log.len%writesPerCopy == 0 {
			tile := new(machine.Tile)
			a.readTile(len(a.checkpoints), id, tile)
			log.copies = append(log.copies, tile)
		}
	}
	for _, tile := range s.tiles {
		a.roots.append(tile.key, tile.value)
	}
	a.size += bytesPerWrite*len(s.words) + bytesPerRoot*len(s.tiles)
	a.spans, a.last = append(a.spans, s.spans...), s.end
	a.checkpoints = append(a.checkpoints, checkpoint{
		registers: s.end.registers, stretch: len(a.spans), read: s.end.read, roots: a.roots.last,
	})
}

// checkpointBefore is the number of the last checkpoint at or before a stretch's start.
func (a *archive) checkpointBefore(stretch int) int {
	return sort.Search(len(a.checkpoints), func(i int) bool { return a.checkpoints[i].stretch > stretch }) - 1
}

// readTile is a tile as it was at a checkpoint.
func (a *archive) readTile(checkpoint int, id machine.TileID, into *machine.Tile) {
	log := &a.logs[id]
	later := newStamp(checkpoint+1, 0)
	copies := sort.Search(len(log.copies), func(i int) bool {
		return log.pages[(i+1)*writesPerCopy/writesPerPage-1][writesPerPage-1].stamp >= later
	})
	if copies == 0 {
		a.start.ReadTile(id, into)
	} else {
		*into = *log.copies[copies-1]
	}
	for i := copies * writesPerCopy; i < log.len; i += writesPerPage {
		page := log.pages[i/writesPerPage]
		for j := range min(writesPerPage, log.len-i) {
			if page[j].stamp >= later {
				return
			}
			*(*[8]byte)(into[page[j].stamp.offset():]) = page[j].value
		}
	}
}

// lastState is the machine at the last checkpoint, hashed afresh from its contents.
func (a *archive) lastState() *machine.State {
	state := a.start.Clone()
	state.SetRegisters(a.last.registers)
	var tile machine.Tile
	for i := range a.logs {
		if id := machine.TileID(i); a.logs[id].len > 0 {
			a.readTile(len(a.checkpoints)-1, id, &tile)
			state.Write(id.Address(), tile[:])
		}
	}
	return state
}

// tileLog is the writes to one tile, in order. It also keeps a copy of the tile
// after every writesPerCopy of them, which bounds the work of readTile.
type tileLog struct {
	len    int
	tail   *logPage // the last of pages; appends are scattered, and this saves each a cache miss
	pages  []*logPage
	copies []*machine.Tile
}

const (
	writesPerPage = 64
	writesPerCopy = 32 * writesPerPage
	bytesPerWrite = 12 + machine.TileSize/writesPerCopy
)

type logPage [writesPerPage]struct {
	stamp stamp
	value [8]byte
}

func (l *tileLog) append(at stamp, value uint64) {
	i := l.len % writesPerPage
	if i == 0 {
		l.tail = new(logPage)
		l.pages = append(l.pages, l.tail)
	}
	l.tail[i].stamp = at
	binary.LittleEndian.PutUint64(l.tail[i].value[:], value)
	l.len++
}

// stamp is the first checkpoint that shows a write, and then the word's place
// in its tile. That leaves room for 2^23 checkpoints; there are at most 2^20 + 1.
type stamp uint32

const tileWords = machine.TileSize / 8

func newStamp(checkpoint int, address uint64) stamp {
	return stamp(checkpoint*tileWords) + stamp(address/8%tileWords)
}

func (s stamp) offset() uint32 { return uint32(s % tileWords * 8) }

// version numbers the entries of a rootLog from 1. Version 0 is a tile of zeros.
type version uint32

// versions is the version of every tile's root at some moment.
type versions [machine.Tiles]version

// rootLog is each root that a tile had at a checkpoint, in order of time. Each
// volume opens with a table of the versions then current, which bounds the work of at.
type rootLog struct {
	volumes []*volume
	last    version
}

const (
	rootsPerVolume = 1 << 16
	bytesPerRoot   = 32 + 2 + 4*machine.Tiles/rootsPerVolume
)

type volume struct {
	before versions
	tiles  []machine.TileID
	roots  []merkle.Hash
}

func (l *rootLog) append(id machine.TileID, root merkle.Hash) {
	if l.last%rootsPerVolume == 0 {
		v := new(volume)
		if l.last > 0 {
			l.at(l.last, &v.before)
			v.tiles, v.roots = make([]machine.TileID, 0, rootsPerVolume), make([]merkle.Hash, 0, rootsPerVolume)
		}
		l.volumes = append(l.volumes, v)
	}
	v := l.volumes[len(l.volumes)-1]
	v.tiles, v.roots = append(v.tiles, id), append(v.roots, root)
	l.last++
}

// at is the versions that were current just after last.
func (l *rootLog) at(last version, into *versions) {
	if last == 0 {
		*into = versions{}
		return
	}
	n := (last - 1) / rootsPerVolume
	*into = l.volumes[n].before
	for i, id := range l.volumes[n].tiles[:last-n*rootsPerVolume] {
		into[id] = n*rootsPerVolume + version(i) + 1
	}
}

func (l *rootLog) root(v version) merkle.Hash {
	if v == 0 {
		return merkle.Zero(machine.TileHeight)
	}
	return l.volumes[(v-1)/rootsPerVolume].roots[(v-1)%rootsPerVolume]
}
