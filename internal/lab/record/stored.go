package record

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/snappy"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Stored reads a part of a record. It may be called again and again, and from several goroutines.
type Stored[T any] func() (T, error)

func inMemory[T any](part T) Stored[T] { return func() (T, error) { return part, nil } }

// AllBlocks lists every block that was served, in no order. Some may be the same.
func (r *Record) AllBlocks() []Stored[*chain.Block] {
	var all []Stored[*chain.Block]
	for _, b := range r.Blocks {
		all = append(all, inMemory(b))
	}
	return append(all, r.storedBlocks...)
}

// AllSubmissions lists a client's submissions, a few hundred at a time.
func (c *Client) AllSubmissions() []Stored[[]Submission] {
	var all []Stored[[]Submission]
	for some := range slices.Chunk(c.Submissions, 256) {
		all = append(all, inMemory(some))
	}
	for _, b := range c.batches {
		all = append(all, b.read)
	}
	return all
}

// extent is where a frame lies.
type extent struct {
	path  string
	start int64
	size  int
}

func (x extent) damaged() error { return fmt.Errorf("%w: %s, at byte %d", ErrDamaged, x.path, x.start) }

// unpack returns what is compressed in an event.
func (x extent) unpack() ([]byte, error) {
	file, err := os.Open(x.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	event, err := readFrame(io.NewSectionReader(file, x.start, int64(x.size)))
	if err != nil {
		return nil, errors.Join(x.damaged(), err)
	}
	e := wire.NewReader(event)
	if e.U8() != kindPackedBlock {
		e.U64()
	}
	data, err := snappy.Decode(nil, e.Bytes())
	if err != nil || e.Done() != nil {
		return nil, x.damaged()
	}
	return data, nil
}

func (x extent) readBlock() (*chain.Block, error) {
	data, err := x.unpack()
	if err != nil {
		return nil, err
	}
	b, err := chain.DecodeBlock(data)
	if errors.Is(err, wire.ErrVersion) {
		return nil, fmt.Errorf("reading %s: %w", x.path, err)
	} else if err != nil {
		return nil, x.damaged()
	}
	return b, nil
}

// batch is the submissions of one call. Its second extent is zero if the call never returned.
type batch struct{ sent, answered extent }

func (f *fileReader) addBatchAnswer(first uint64) error {
	b := f.batches[first]
	if b == nil {
		return ErrDamaged
	}
	delete(f.batches, first)
	b.answered = f.at
	return nil
}

func (b *batch) read() ([]Submission, error) {
	f := fileReader{record: new(Record), client: new(Client), waiting: map[uint64]int{}, batches: map[uint64]*batch{}}
	for _, f.at = range []extent{b.sent, b.answered} {
		if f.at.size == 0 {
			break
		}
		frames, err := f.at.unpack()
		if err == nil {
			err = f.addFrames(bytes.NewReader(frames))
		}
		if err != nil {
			return nil, err
		}
	}
	return f.client.Submissions, nil
}
