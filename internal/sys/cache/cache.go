// Package cache keeps files that only save time after a restart, on a disk that is
// trusted neither to be right nor to answer.
//
// A file is a list of records, each with a checksum. Reading gives the records up to
// the first that is damaged or late, and the caller fetches or computes the rest.
// Writing leaves them in one bounded queue, or drops them. So no caller ever waits
// for the disk for long, and whatever the disk does costs no more than an empty one.
//
// A Note is the exception: a small file that cannot be made again, and is synced.
package cache

import (
	"context"
	"errors"
	"hash/crc32"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// patience is the longest that anyone waits for the disk at a stretch.
	patience = 2 * time.Second
	// maxBacklog bounds the bytes that wait to be written. It holds the longest inbox twice.
	maxBacklog = 128 << 20
	// writePause lets records gather, so that small ones do not cost a call each.
	writePause = 10 * time.Millisecond
)

var errSlow = errors.New("the disk is too slow")

// Cache is a directory of files. It is safe for concurrent use.
type Cache struct {
	disk  Disk
	owner uint32 // This seeds every checksum.
	log   *slog.Logger

	writes wait.Backlog // It makes every call that changes the disk.

	listed chan struct{} // It is closed once found is known, or that has taken too long.

	// mu guards found, and the fields of each File that say so. It is never held during a call to the disk.
	mu sync.Mutex
	// found names the files that were there at the start. No others are ever read,
	// since this process has whatever it wrote. That bounds the reads that can hang.
	found []string
}

// Open returns at once. A file that was written for another owner reads as empty,
// so the owner should name the chain and the format.
func Open(disk Disk, owner string, log *slog.Logger) *Cache {
	c := &Cache{
		disk: disk, owner: crc32.Checksum([]byte(owner), castagnoli), log: log,
		writes: wait.Backlog{Limit: maxBacklog}, listed: make(chan struct{}),
	}
	listed := sync.OnceFunc(func() { close(c.listed) })
	late := time.AfterFunc(patience, listed)
	go func() {
		defer listed()
		defer late.Stop()
		names, err := disk.List()
		if err != nil {
			log.Warn("cannot list the data directory", "error", err)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.found = names
	}()
	return c
}

// Found names the files that were there at the start, and have not been pruned. The caller must not change the list.
func (c *Cache) Found(ctx context.Context) []string {
	select {
	case <-c.listed:
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.found
}

// Prune deletes the files that are obsolete, unless the queue is full.
func (c *Cache) Prune(obsolete func(name string) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.found = slices.DeleteFunc(slices.Clone(c.found), obsolete)
	const cost = 1 << 10
	c.writes.Add(cost, func() {
		names, err := c.disk.List()
		for _, name := range names {
			if obsolete(name) {
				err = errors.Join(err, c.disk.Remove(name))
			}
		}
		if err != nil {
			c.log.Warn("cannot prune the data directory", "error", err)
		}
	})
}

// Flush gives the disk a moment to take what is in the queue, and reports whether it did.
func (c *Cache) Flush() bool { return c.writes.Flush(patience) }
