package record

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// ErrDamaged marks a file of events that is not as it was written.
var ErrDamaged = errors.New("damaged record")

// Load reads the whole record in dir. An event cut short at the end of a file is
// left out, since its writer was killed before it could act on it.
func Load(dir string) (*Record, error) {
	r, err := Scan(dir)
	if err != nil {
		return nil, err
	}
	for _, read := range r.storedBlocks {
		b, err := read()
		if err != nil {
			return nil, err
		}
		r.Blocks = append(r.Blocks, b)
	}
	r.storedBlocks = nil
	for _, c := range r.Clients {
		for _, b := range c.batches {
			submissions, err := b.read()
			if err != nil {
				return nil, err
			}
			c.Submissions = append(c.Submissions, submissions...)
		}
		c.batches = nil
	}
	slices.SortStableFunc(r.Blocks, func(a, b *chain.Block) int { return cmp.Compare(a.Height, b.Height) })
	r.Blocks = slices.CompactFunc(r.Blocks, func(a, b *chain.Block) bool {
		return a.Header == b.Header && bytes.Equal(a.Encode(), b.Encode())
	})
	return r, nil
}

// Scan is Load for a record of any size. It leaves the blocks and the batches on disk, where only AllBlocks and AllSubmissions find them.
func Scan(dir string) (*Record, error) {
	g, err := genesisdir.Read(genesisDir(dir))
	if err != nil {
		return nil, fmt.Errorf("%s is not a record: %w", dir, err)
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	r := &Record{Genesis: g}
	for _, f := range files {
		if strings.HasSuffix(f.Name(), eventsSuffix) {
			if err := r.scanFile(filepath.Join(dir, f.Name())); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}

// fileReader adds one file's events to a record.
type fileReader struct {
	record  *Record
	client  *Client
	waiting map[uint64]int    // where each unanswered submission is, by its number
	batches map[uint64]*batch // likewise, by the number of the first
	at      extent            // the event that is being added
}

func (r *Record) scanFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	f := fileReader{record: r, client: new(Client), waiting: map[uint64]int{}, batches: map[uint64]*batch{}, at: extent{path: path}}
	r.Clients = append(r.Clients, f.client)
	return f.addFrames(bufio.NewReaderSize(file, 1<<20))
}

func (f *fileReader) addFrames(frames io.Reader) error {
	for {
		event, err := readFrame(frames)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		if f.at.size = frameHeader + len(event); err == nil {
			err = f.add(event)
		}
		if errors.Is(err, wire.ErrVersion) {
			return fmt.Errorf("reading %s: %w", f.at.path, err)
		} else if err != nil {
			return f.at.damaged()
		}
		f.at.start += int64(f.at.size)
	}
}

// readFrame returns the next frame's event.
func readFrame(frames io.Reader) ([]byte, error) {
	var start [frameHeader]byte
	if _, err := io.ReadFull(frames, start[:]); err != nil {
		return nil, err
	}
	header := wire.NewReader(start[:])
	size := header.U32()
	if header.U32() != checksum(start[:4]) {
		return nil, ErrDamaged
	}
	event := make([]byte, size)
	if _, err := io.ReadFull(frames, event); err != nil {
		return nil, err
	}
	if header.U32() != checksum(event) {
		return nil, ErrDamaged
	}
	return event, nil
}

func (f *fileReader) add(event []byte) (err error) {
	e, c := wire.NewReader(event), f.client
	switch e.U8() {
	case kindClient:
		if found := e.U8(); found != version && found != version-1 { // Version 4 only adds kinds of event.
			return wire.CheckVersion("the record", found, version)
		}
		c.Name, c.Host = string(e.Bytes()), string(e.Bytes())
	case kindSent:
		f.waiting[e.U64()] = len(c.Submissions)
		c.Submissions = append(c.Submissions, Submission{Sent: readTime(e), Envelope: e.Bytes()})
	case kindAnswered:
		f.addAnswer(e)
	case kindGiven:
		c.Given = append(c.Given, Given{e.B32(), e.B32()})
	case kindRead:
		var read Read
		err = json.Unmarshal(e.Bytes(), &read)
		c.Reads = append(c.Reads, read)
	case kindFastExit:
		var exit FastExit
		err = json.Unmarshal(e.Bytes(), &exit)
		c.FastExits = append(c.FastExits, exit)
	case kindServed:
		c.Served = append(c.Served, Served{string(e.Bytes()), readTime(e), e.U64(), e.B32()})
	case kindBlock:
		var b *chain.Block
		b, err = chain.DecodeBlock(e.Bytes())
		f.record.Blocks = append(f.record.Blocks, b)
	case kindPackedBlock:
		f.record.storedBlocks = append(f.record.storedBlocks, f.at.readBlock)
		e.Bytes()
	case kindBatchSent:
		c.batches = append(c.batches, &batch{sent: f.at})
		f.batches[e.U64()] = c.batches[len(c.batches)-1]
		e.Bytes()
	case kindBatchAnswered:
		err = f.addBatchAnswer(e.U64())
		e.Bytes()
	case kindNote:
		var note Note
		err = json.Unmarshal(e.Bytes(), &note)
		f.record.Note.add(note)
	default:
		e.Fail()
	}
	return errors.Join(err, e.Done())
}

func (f *fileReader) addAnswer(e *wire.Reader) {
	number := e.U64()
	i, ok := f.waiting[number]
	if !ok {
		e.Fail()
		return
	}
	delete(f.waiting, number)
	s := &f.client.Submissions[i]
	s.Answered, s.Attempts, s.Replica, s.Refusal = readTime(e), int(e.U32()), string(e.Bytes()), chain.Reason(e.U8())
	s.Receipts = wire.ReadList(e, 32+1+8, func(e *wire.Reader) chain.Receipt {
		return chain.Receipt{ID: e.B32(), Reason: chain.Reason(e.U8()), Height: e.U64()}
	})
	if len(s.Receipts) == 1 && e.Holds(1) {
		s.Receipts[0].Salt = e.U64()
	}
}

func readTime(e *wire.Reader) time.Time { return time.Unix(0, int64(e.U64())) }
