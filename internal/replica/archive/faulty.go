package archive

import (
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// This file bounds what the archive does about a disk that fails in the same way again and again.

const (
	// Each try at a file that cannot be read adds a block to it, so the pause between tries doubles.
	firstRewritePause, lastRewritePause = time.Second, 10 * time.Minute
	// indexPatience is how long Pebble's background work may keep failing. It retries with no pause, and in the end holds up new blocks.
	indexPatience = 5 * time.Second
)

// unreadableFile is a file of blocks that did not give back the last block that was mended in it.
type unreadableFile struct {
	why   error
	pause time.Duration
	until time.Time
}

// rewrite stores a peer's block and reads it back, or a disk that takes every write and fails every read would count as a copy.
// The caller holds tying.
func (a *Archive) rewrite(b *chain.Block, r Positioned) error {
	path, _ := a.blocks.locate(r.Height)
	last := a.unreadable[path]
	if time.Now().Before(last.until) {
		return last.why
	}
	if err := a.blocks.write(b, r); err != nil {
		return err
	}
	if _, err := a.blocks.read(r.Height); err != nil {
		pause := min(max(2*last.pause, firstRewritePause), lastRewritePause)
		a.unreadable[path] = unreadableFile{fmt.Errorf("this replica's disk does not give it back: %w", err), pause, time.Now().Add(pause)}
		return a.unreadable[path].why
	}
	delete(a.unreadable, path)
	return nil
}

// indexFailures is the latest run of failures in Pebble's background work, other than damage.
type indexFailures struct {
	mu          sync.Mutex
	first, last time.Time
	lasting     error // It is set once a run has outlasted indexPatience.
}

func (a *Archive) backgroundFailed(d *database, err error) {
	a.indexFailed(d, err)
	if storage.IsDamage(err) {
		return
	}
	f, now := &a.index.failures, time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.last) > indexPatience/2 {
		f.first = now
	}
	f.last = now
	if now.Sub(f.first) > indexPatience {
		f.lasting = err
		a.poke()
	}
}

func (f *indexFailures) err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lasting
}
