package room

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
)

// measure is how the disk that holds the blocks stood at some time.
type measure struct {
	vfs.DiskUsage      // It is zero if the disk cannot say, which then counts as full.
	inMemory      bool // The files are on no disk, as in a simulation.
	at            time.Time
	compaction    float64
	held          float64 // The archive took so many bytes at heldAt.
	heldAt        time.Time
	others        state // This is the worst among the disks of the other stores, since any may be a mount point or a link.
}

// measureAll returns an error too if some disk cannot say.
func (g *Guard) measureAll() (measure, error) {
	var compaction float64
	if g.Compaction != nil {
		compaction = float64(g.Compaction())
	}
	m, failures := g.measureDir(filepath.Join(datadir.Archive, "blocks"), compaction)
	for dir, compaction := range map[string]float64{filepath.Join(datadir.Archive, "index"): compaction, datadir.Archive: 0, datadir.Log: 0, datadir.States: 0, datadir.Floor: 0, ".": 0} {
		other, err := g.measureDir(dir, compaction)
		m.others, failures = max(m.others, g.stateOf(&other)), errors.Join(failures, err)
	}
	if last := g.own.Load(); last != nil && m.at.Sub(last.heldAt) < time.Minute {
		m.held, m.heldAt = last.held, last.heldAt
	} else if g.Held != nil && !m.inMemory {
		m.held, m.heldAt = float64(g.Held()), m.at
	}
	return m, failures
}

// measureDir takes a path within the data directory. One that is yet to be made will be on its parent's disk.
func (g *Guard) measureDir(dir string, compaction float64) (measure, error) {
	path := filepath.Join(g.Dir, dir)
	usage, err := g.Disk.GetDiskUsage(path)
	if errors.Is(err, fs.ErrNotExist) && dir != "." {
		return g.measureDir(filepath.Dir(dir), compaction)
	}
	m := measure{DiskUsage: usage, inMemory: errors.Is(err, vfs.ErrUnsupported), at: time.Now(), compaction: compaction}
	if m.TotalBytes == 0 && !m.inMemory {
		return m, errors.Join(errors.New(path+" has no size"), err)
	}
	return m, nil
}

func (g *Guard) stateOf(m *measure) state {
	switch {
	case m == nil || time.Since(m.at) > patience:
		return silent
	case m.inMemory:
		return roomy
	case m.TotalBytes == 0, float64(m.AvailBytes) < g.reserve(m, full):
		return full
	case float64(m.AvailBytes) < g.reserve(m, short):
		return max(short, m.others)
	}
	return max(roomy, m.others)
}
