package cache

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// retryPause is the least time between a read or write of a note that failed and the next.
const retryPause = time.Second

// maxNote is the most bytes of a note that are read.
const maxNote = 1 << 20

// Note is a small file that could not be made again, and so must outlast a power cut.
// Its writes wait behind no other file's, and nobody waits for them. It is safe for concurrent use.
type Note struct {
	cache  *Cache
	name   string
	writes wait.Backlog // It has room for the write that is going on, and one more.

	// The cache's lock guards these.
	wanted   []byte
	unsaved  bool      // The disk may hold something other than wanted.
	failedAt time.Time // It is zero unless the last write failed.
}

// Note does not reach the disk. There may be only one for each name.
func (c *Cache) Note(name string) *Note {
	return &Note{cache: c, name: name, writes: wait.Backlog{Limit: 2}}
}

// Read returns the records up to the first that is damaged. A slow or failing disk must not pass
// for an empty one, so it waits and tries again until ctx ends, and then returns none. It also says whether there is a file at all.
func (n *Note) Read(ctx context.Context) (records [][]byte, exists bool) {
	loaded := make(chan []byte, 1)
	go func() { loaded <- n.load(ctx) }()
	var from *bytes.Reader
	select {
	case data := <-loaded:
		from, exists = bytes.NewReader(data), data != nil
	case <-ctx.Done():
		return nil, false
	}
	for checksum := n.cache.File(n.name).checksum; from.Len() > 0; {
		var record bytes.Buffer
		next, err := readRecord(from, checksum, &record)
		if err != nil {
			n.cache.log.Warn("a file that cannot be made again is damaged", "file", n.name, "good_records", len(records), "error", err)
			break
		}
		records, checksum = append(records, record.Bytes()[4:record.Len()-4]), next
	}
	return records, exists
}

func (n *Note) load(ctx context.Context) []byte {
	buf := make([]byte, maxNote)
	for first := true; ; first = false {
		size, err := n.cache.disk.Read(n.name, 0, buf)
		switch {
		case err == nil:
			return buf[:size]
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case first:
			n.cache.log.Error("cannot read a file that cannot be made again, and will keep trying", "file", n.name, "error", err)
		}
		if !wait.For(ctx, retryPause) {
			return nil
		}
	}
}

// Set replaces all that the file holds.
func (n *Note) Set(records [][]byte) {
	var data []byte
	f := n.cache.File(n.name)
	for _, contents := range records {
		data = f.appendRecord(data, contents)
	}
	n.cache.mu.Lock()
	defer n.cache.mu.Unlock()
	n.wanted, n.unsaved = data, true
	n.writes.Add(1, n.write) // Without room, a write that has yet to begin takes these records.
}

// Retry writes the file again if the last write failed. It may be called as often as one likes.
func (n *Note) Retry() {
	n.cache.mu.Lock()
	defer n.cache.mu.Unlock()
	if !n.failedAt.IsZero() && time.Since(n.failedAt) >= retryPause {
		n.failedAt = time.Now()
		n.writes.Add(1, n.write)
	}
}

// Saved reports whether the disk holds what was last set.
func (n *Note) Saved() bool {
	n.cache.mu.Lock()
	defer n.cache.mu.Unlock()
	return !n.unsaved
}

// Flush gives the disk a moment to finish the writes, and reports whether it did.
func (n *Note) Flush() bool { return n.writes.Flush(patience) }

func (n *Note) write() {
	n.cache.mu.Lock()
	data, unsaved := n.wanted, n.unsaved
	n.cache.mu.Unlock()
	if !unsaved {
		return
	}
	err := n.cache.disk.Replace(n.name, data)

	n.cache.mu.Lock()
	defer n.cache.mu.Unlock()
	if err == nil {
		n.unsaved, n.failedAt = !bytes.Equal(data, n.wanted), time.Time{}
		return
	}
	if n.failedAt.IsZero() {
		n.cache.log.Error("cannot save a file that a restart needs, and will keep trying", "file", n.name, "error", err)
	}
	n.failedAt = time.Now()
}
