package cache

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"time"
)

// A record is a 4-byte length, the contents, and a CRC-32C of both. The checksum goes
// on from that of the record before, and the first from the owner and the file's name.
// So no record is good in another place.

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("a record is damaged")
)

// File is one file of a cache, and a place in it, which is at first its start.
// Only one goroutine may use it. A nil *File is empty, and keeps nothing.
type File struct {
	cache *Cache
	name  string

	// The next record is read from this place, or appended there.
	offset   int64
	checksum uint32

	// The cache's lock guards these.
	pending *[]byte // These records are in the queue, and may still be added to.
	givenUp bool    // A record was lost, so none after it could be read.
}

// File does not reach the disk.
func (c *Cache) File(name string) *File {
	f := &File{cache: c, name: name}
	f.Rewind()
	return f
}

// Rewind goes back to the start, so that the next record replaces them all.
func (f *File) Rewind() {
	if f != nil {
		f.offset, f.checksum = 0, crc32.Update(f.cache.owner, castagnoli, []byte(f.name))
	}
}

// Records yields the file's records up to the first that is damaged or late. Each is
// good only until the next. If the caller stops at one, Append will replace that one.
func (f *File) Records(ctx context.Context) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if f == nil || !slices.Contains(f.cache.Found(ctx), f.name) {
			return
		}
		from := &reader{ctx: ctx, disk: f.cache.disk, name: f.name, offset: f.offset, credit: patience}
		var record bytes.Buffer
		for {
			checksum, err := readRecord(from, f.checksum, &record)
			if err != nil && !errors.Is(err, io.EOF) && ctx.Err() == nil {
				f.cache.log.Warn("cannot read all of a file, so the rest is fetched or computed", "file", f.name, "good_bytes", f.offset, "error", err)
			}
			if err != nil || !yield(record.Bytes()[4:record.Len()-4]) {
				return
			}
			f.offset, f.checksum = f.offset+int64(record.Len()), checksum
		}
	}
}

// readRecord returns io.EOF at the end, and also for a last record that is cut short.
// The buffer grows only as bytes come, so a damaged length costs no more than the file's size.
func readRecord(from io.Reader, previous uint32, into *bytes.Buffer) (checksum uint32, _ error) {
	into.Reset()
	if _, err := io.CopyN(into, from, 4); err != nil {
		return 0, err
	}
	if _, err := io.CopyN(into, from, int64(binary.LittleEndian.Uint32(into.Bytes()))+4); err != nil {
		return 0, err
	}
	covered := into.Bytes()[:into.Len()-4]
	checksum = crc32.Update(previous, castagnoli, covered)
	if checksum != binary.LittleEndian.Uint32(into.Bytes()[len(covered):]) {
		return 0, errDamaged
	}
	return checksum, nil
}

// appendRecord appends a record to b, and moves on past it.
func (f *File) appendRecord(b, contents []byte) []byte {
	start := len(b)
	b = append(binary.LittleEndian.AppendUint32(b, uint32(len(contents))), contents...)
	f.checksum = crc32.Update(f.checksum, castagnoli, b[start:])
	b = binary.LittleEndian.AppendUint32(b, f.checksum)
	f.offset += int64(len(b) - start)
	return b
}

// Append copies a record into the queue. If there is no room, the rest of the file is given up.
func (f *File) Append(contents []byte) {
	if f == nil {
		return
	}
	c := f.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.givenUp {
		return
	}
	// Each record has a job, and the first of those that gather writes them all.
	if f.pending == nil {
		f.pending = new([]byte)
	}
	records, offset := f.pending, f.offset-int64(len(*f.pending))
	const overhead = 128
	if !c.writes.Add(overhead+len(contents), func() { f.writeGathered(offset, records) }) {
		f.giveUp(errSlow)
		return
	}
	*records = f.appendRecord(*records, contents)
}

func (f *File) writeGathered(offset int64, records *[]byte) {
	if data := f.take(records); len(data) > 0 {
		f.write(offset, data)
		time.Sleep(writePause)
	}
}

func (f *File) take(records *[]byte) (data []byte) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if f.pending == records {
		f.pending = nil
	}
	data, *records = *records, nil
	return data
}

// Save writes a whole file, and the File may not be used again. The records are made only
// as the disk takes them, so they may be larger than the queue.
func (f *File) Save(records iter.Seq[[]byte]) {
	f.Rewind()
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	const cost = maxBacklog / 4 // A disk that hangs must not keep many of them in memory.
	queued := f.cache.writes.Add(cost, func() {
		var record []byte
		for contents := range records {
			offset := f.offset
			record = f.appendRecord(record[:0], contents)
			if !f.write(offset, record) {
				return
			}
		}
	})
	if !queued {
		f.giveUp(errSlow)
	}
}

func (f *File) write(offset int64, data []byte) bool {
	err := f.cache.disk.Write(f.name, offset, data)
	if err != nil {
		f.cache.mu.Lock()
		defer f.cache.mu.Unlock()
		f.giveUp(err)
	}
	return err == nil
}

func (f *File) giveUp(err error) {
	if !f.givenUp {
		f.givenUp = true
		f.cache.log.Warn("the rest of a file will not be saved, so a restart would take longer", "file", f.name, "error", err)
	}
}

const (
	readSize = 1 << 20
	// readTime is the wait that each read earns. A disk that gives less than 10 MB a
	// second is left behind, since the replicas and the cores are then about as quick.
	readTime = 100 * time.Millisecond
)

// reader reads a file for as long as the disk keeps up. It leaves a call that hangs behind.
type reader struct {
	ctx    context.Context
	disk   Disk
	name   string
	offset int64
	credit time.Duration // It may wait this much longer, which is at most patience.

	buf, unread []byte
}

func (r *reader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *reader) fill() error {
	if r.buf == nil {
		r.buf = make([]byte, readSize)
	}
	var n int
	done := make(chan error, 1)
	go func() {
		var err error
		n, err = r.disk.Read(r.name, r.offset, r.buf)
		done <- err
	}()
	// The wait is charged in slices, so that a process which was paused loses only one.
	const slice = patience / 20
	for r.credit > 0 {
		began := time.Now()
		select {
		case <-r.ctx.Done():
			return r.ctx.Err()
		case <-time.After(slice):
			r.credit -= slice
		case err := <-done:
			r.credit = min(r.credit-min(time.Since(began), slice)+readTime, patience)
			r.unread, r.offset = r.buf[:n], r.offset+int64(n)
			if n == 0 && err == nil {
				return io.EOF
			}
			return err
		}
	}
	return errSlow
}
