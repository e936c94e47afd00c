package history

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The file is a record for each segment: a 4-byte length, the contents, and a
// CRC-32C of both that goes on from the record before. docs/machine.md lists
// the contents. Change fileFormat whenever the same inputs would give other bytes.
const fileFormat = "kestrel history 2"

var (
	errDamaged = errors.New("a record is damaged")
	errStale   = errors.New("a record belongs to another start state or inbox")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// record is a segment as it is on the disk.
type record struct {
	segment
	inputs merkle.Hash // see inputDigest
	next   position
}

// position is a place between two records.
type position struct {
	offset   int64
	checksum uint32 // of the record before
}

// inputDigest is a digest of everything on which the history depends, up to
// some checkpoint: the format, the program, the start state, and the part of
// the inbox that had been read, with the zeros past its end. A record that
// holds the right digest is right however the rest of the inbox turns out.
type inputDigest struct {
	inbox *inbox
	hash  hash.Hash
	read  int
}

func newInputDigest(e *epoch) *inputDigest {
	d := &inputDigest{inbox: e.inbox, hash: sha256.New()}
	fmt.Fprintln(d.hash, fileFormat, e.Bits, e.stretchBits, e.program.Entry, e.program.DataStart, e.start.Root())
	return d
}

// upTo waits for the first `read` messages, which must be no fewer than last time.
func (d *inputDigest) upTo(ctx context.Context, read int) (sum merkle.Hash) {
	messages := d.inbox.await(ctx, read)
	for ; d.read < read; d.read++ {
		sum = machine.Message(messages, uint32(d.read))
		d.hash.Write(sum[:])
	}
	d.hash.Sum(sum[:0])
	return sum
}

// appendRecord encodes a segment, and returns the record's checksum.
func appendRecord(b []byte, s *segment, inputs merkle.Hash, previous uint32) ([]byte, uint32) {
	le, start := binary.LittleEndian, len(b)
	b = le.AppendUint32(b, 0)
	b = append(append(b, inputs[:]...), s.end.seal[:]...)
	for _, value := range &s.end.registers {
		b = le.AppendUint64(b, value)
	}
	b = le.AppendUint64(b, s.end.steps)
	halted := 0
	if s.end.halted {
		halted = 1
	}
	for _, n := range [...]int{s.end.read, halted, len(s.spans), len(s.words), len(s.tiles)} {
		b = le.AppendUint32(b, uint32(n))
	}
	for _, span := range s.spans {
		b = append(b, span[:]...)
	}
	for _, word := range s.words {
		b = le.AppendUint64(le.AppendUint32(b, uint32(word.key)), word.value)
	}
	for _, tile := range s.tiles {
		b = append(le.AppendUint16(b, uint16(tile.key)), tile.value[:]...)
	}
	le.PutUint32(b[start:], uint32(len(b)-start-4))
	checksum := crc32.Update(previous, castagnoli, b[start:])
	return le.AppendUint32(b, checksum), checksum
}

// recordReader reads the records of a file of a known size.
type recordReader struct {
	from io.Reader
	size int64
	at   position
	buf  []byte
}

// next returns io.EOF at the end, and also for a last record that is cut short.
func (r *recordReader) next() (*record, error) {
	var length [4]byte
	if r.size-r.at.offset < 8 {
		return nil, io.EOF
	}
	if _, err := io.ReadFull(r.from, length[:]); err != nil {
		return nil, err
	}
	n := int64(binary.LittleEndian.Uint32(length[:]))
	if n > r.size-r.at.offset-8 {
		return nil, io.EOF
	}
	if int64(cap(r.buf)) < n+4 {
		r.buf = make([]byte, n+4)
	}
	if _, err := io.ReadFull(r.from, r.buf[:n+4]); err != nil {
		return nil, err
	}
	checksum := crc32.Update(crc32.Update(r.at.checksum, castagnoli, length[:]), castagnoli, r.buf[:n])
	if checksum != binary.LittleEndian.Uint32(r.buf[n:n+4]) {
		return nil, errDamaged
	}
	r.at = position{r.at.offset + n + 8, checksum}
	return parseRecord(r.buf[:n], r.at)
}

func parseRecord(b []byte, next position) (*record, error) {
	const fixedSize = 32 + 32 + 8*len(trace.Registers{}) + 8 + 5*4
	if len(b) < fixedSize {
		return nil, errDamaged
	}
	le := binary.LittleEndian
	take := func(n int) (field []byte) {
		field, b = b[:n], b[n:]
		return field
	}
	count := func() int { return int(le.Uint32(take(4))) }

	r := &record{inputs: merkle.Hash(take(32)), next: next}
	r.end.seal = merkle.Hash(take(32))
	for i := range r.end.registers {
		r.end.registers[i] = le.Uint64(take(8))
	}
	r.end.steps, r.end.read, r.end.halted = le.Uint64(take(8)), count(), count() != 0
	spans, words, tiles := count(), count(), count()
	if spans == 0 || len(b) != 32*spans+12*words+34*tiles {
		return nil, errDamaged
	}
	r.spans = make([]merkle.Hash, spans)
	for i := range r.spans {
		r.spans[i] = merkle.Hash(take(32))
	}
	r.words = make([]entry[trace.Word, uint64], words)
	for i := range r.words {
		r.words[i].key, r.words[i].value = trace.Word(le.Uint32(take(4))), le.Uint64(take(8))
		if !r.words[i].key.IsMemory() {
			return nil, errDamaged
		}
	}
	r.tiles = make([]entry[machine.TileID, merkle.Hash], tiles)
	for i := range r.tiles {
		r.tiles[i].key, r.tiles[i].value = machine.TileID(le.Uint16(take(2))), merkle.Hash(take(32))
	}
	return r, nil
}
