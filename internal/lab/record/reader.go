package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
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

// Load reads the record in dir. An event cut short at the end of a file is
// left out, since its writer was killed before it could act on it.
func Load(dir string) (*Record, error) {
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
			if err := r.loadFile(filepath.Join(dir, f.Name())); err != nil {
				return nil, err
			}
		}
	}
	slices.SortStableFunc(r.Blocks, func(a, b *chain.Block) int { return cmp.Compare(a.Height, b.Height) })
	r.Blocks = slices.CompactFunc(r.Blocks, func(a, b *chain.Block) bool {
		return a.Header == b.Header && bytes.Equal(a.Encode(), b.Encode())
	})
	return r, nil
}

// fileReader adds one file's events to a record.
type fileReader struct {
	record  *Record
	client  *Client
	waiting map[uint64]int // where each unanswered submission is, by its number
}

func (r *Record) loadFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	f := fileReader{r, new(Client), map[uint64]int{}}
	r.Clients = append(r.Clients, f.client)
	for rest := data; len(rest) >= frameHeader; {
		header := wire.NewReader(rest)
		end := frameHeader + int(header.U32())
		sound := header.U32() == checksum(rest[:4])
		if sound && end > len(rest) {
			break
		}
		err := ErrDamaged
		if sound && header.U32() == checksum(rest[frameHeader:end]) {
			err = f.add(rest[frameHeader:end])
		}
		if errors.Is(err, wire.ErrVersion) {
			return fmt.Errorf("reading %s: %w", path, err)
		} else if err != nil {
			return fmt.Errorf("%w: %s, at byte %d", ErrDamaged, path, len(data)-len(rest))
		}
		rest = rest[end:]
	}
	return nil
}

func (f *fileReader) add(event []byte) (err error) {
	e, c := wire.NewReader(event), f.client
	switch e.U8() {
	case kindClient:
		if err := wire.CheckVersion("the record", e.U8(), version); err != nil {
			return err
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
