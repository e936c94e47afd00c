package archive

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/klauspost/compress/s2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// A block with entries is stored packed: cut into groups of moves, each of which can be read and checked by itself. So the
// index needs no copy of a move, and only says where it is. Packing only moves and compresses the encoding's bytes, and unpacking gives those back.
//
// A packed block is packedForm, the number of groups, the offset of each group and of the rest, the groups, and the rest.
// A group is a checksum and then, compressed as Snappy, its counters and its share of each column. The rest is all that lies between the columns.
// Earlier releases stored each block as it is encoded, which starts with a lower byte. journal/moves-stored-once.md has the options.
const (
	packedForm   = 0x81
	packedHeader = 1 + 4
	groupMoves   = 16
	checksumSize = 8
)

func isPacked(stored []byte) bool { return len(stored) > 0 && stored[0] == packedForm }

func groupsOf(b *chain.Block) int { return (len(b.Entries) + groupMoves - 1) / groupMoves }

// pack returns a block as it is stored, given both its forms.
func pack(b *chain.Block, encoded []byte) []byte {
	if len(b.Entries) == 0 {
		return encoded
	}
	w := append(make(wire.Writer, 0, len(encoded)*3/4), packedForm)
	w.Len(groupsOf(b))
	w = append(w, make([]byte, 4*(groupsOf(b)+1))...)
	noteOffset := func(i int) { binary.LittleEndian.PutUint32(w[packedHeader+4*i:], uint32(len(w))) }
	starts, ends := packGroups(b, encoded, func(i int, group []byte) {
		noteOffset(i)
		w.Raw(group)
	})
	noteOffset(groupsOf(b))
	var rest wire.Writer
	end := 0
	for i, start := range starts {
		rest.Bytes(encoded[end:start])
		rest.Len(ends[i] - start)
		end = ends[i]
	}
	rest.Bytes(encoded[end:])
	return append(w, s2.EncodeSnappy(nil, rest)...)
}

// packGroups hands over each group, which is good only until the next. It returns where the groups' share of each column starts and ends.
func packGroups(b *chain.Block, encoded []byte, take func(number int, group []byte)) (starts, ends [chain.ColumnCount]int) {
	type cut struct {
		counters
		sizes [chain.ColumnCount]int
	}
	cuts, rest, hash := make([]cut, groupsOf(b)), movesOf(b), b.Hash()
	var entryBytes int
	for i := range cuts {
		cuts[i].counters = rest.counters
		cuts[i].sizes = rest.take(groupMoves).Sizes()
		entryBytes += cuts[i].sizes[0]
	}
	others := b.Columns()
	others.Entries = nil // It would take long to measure them again.
	sizes := others.Sizes()
	sizes[0] = entryBytes
	starts = chain.ColumnStarts(sizes)
	ends = starts
	var plain wire.Writer
	var group []byte
	for number, c := range cuts {
		plain = appendNumbers(plain[:0], c.event, c.Epoch, uint64(c.Number), uint64(c.message))
		for i, size := range c.sizes {
			plain.Bytes(encoded[ends[i]:][:size])
			ends[i] += size
		}
		if most := checksumSize + s2.MaxEncodedLen(len(plain)); cap(group) < most {
			group = make([]byte, most)
		}
		compressed := s2.EncodeSnappy(group[checksumSize:cap(group)], plain)
		binary.LittleEndian.PutUint64(group[:checksumSize], checksum(hash, number, compressed))
		take(number, group[:checksumSize+len(compressed)])
	}
	return starts, ends
}

// checksum covers the block's hash and the group's number too, so that a good group in the wrong place, or of another chain, fails it.
func checksum(block chain.Hash, number int, compressed []byte) uint64 {
	h := sha256.New()
	h.Write(block[:])
	h.Write(binary.LittleEndian.AppendUint32(make([]byte, 0, 4), uint32(number)))
	h.Write(compressed)
	return binary.LittleEndian.Uint64(h.Sum(make([]byte, 0, sha256.Size)))
}

// cutGroup is a group's counters, and its share of each column of the encoded block.
type cutGroup struct {
	counters
	columns [chain.ColumnCount][]byte
	plain   []byte // The columns lie in this, which the next group may use again.
}

func (g *cutGroup) inflate(group []byte) (err error) {
	if len(group) < checksumSize {
		return wire.ErrMalformed
	}
	if g.plain, err = s2.Decode(g.plain[:cap(g.plain)], group[checksumSize:]); err != nil {
		return err
	}
	var numbers [4]uint64
	rest := g.plain
	for i := range numbers {
		if len(rest) == 0 || len(rest) <= int(rest[0]) {
			return wire.ErrMalformed
		}
		numbers[i], rest = readNumber(wire.NewReader(rest)), rest[1+rest[0]:]
	}
	g.counters = counters{numbers[0], Serial{numbers[1], uint32(numbers[2])}, uint32(numbers[3])}
	for i := range g.columns {
		if len(rest) < 4 || uint64(len(rest)-4) < uint64(binary.LittleEndian.Uint32(rest)) {
			return wire.ErrMalformed
		}
		end := 4 + binary.LittleEndian.Uint32(rest)
		g.columns[i], rest = rest[4:end], rest[end:]
	}
	return nil
}

// openGroup checks a group that was read by itself.
func openGroup(block chain.Hash, number int, group []byte) (g cutGroup, _ error) {
	if len(group) < checksumSize || binary.LittleEndian.Uint64(group) != checksum(block, number, group[checksumSize:]) {
		return g, storage.ErrDigest
	}
	return g, g.inflate(group)
}

// unpack is the inverse of pack, for bytes that have passed their digest.
func unpack(stored []byte) ([]byte, error) {
	if !isPacked(stored) {
		return stored, nil
	}
	pieces, err := splitPacked(stored)
	if err != nil {
		return nil, err
	}
	rest, err := s2.Decode(nil, pieces[len(pieces)-1])
	if err != nil {
		return nil, err
	}
	r, size := wire.NewReader(rest), 0
	var between [chain.ColumnCount][]byte
	var at, ends [chain.ColumnCount]int
	for i := range between {
		between[i] = r.Bytes()
		at[i] = size + len(between[i])
		ends[i] = at[i] + int(r.U32())
		size = ends[i]
	}
	last := r.Bytes()
	if r.Done() != nil || size > maxBlock {
		return nil, wire.ErrMalformed
	}
	encoded := make([]byte, size, size+len(last))
	for i, bytes := range between {
		copy(encoded[at[i]-len(bytes):], bytes)
	}
	var g cutGroup
	for _, group := range pieces[:len(pieces)-1] {
		if err := g.inflate(group); err != nil {
			return nil, err
		}
		for i, column := range g.columns {
			at[i] += copy(encoded[at[i]:ends[i]], column)
		}
	}
	if at != ends {
		return nil, wire.ErrMalformed
	}
	return append(encoded, last...), nil
}

// splitPacked returns the groups of a packed block, and then the rest.
func splitPacked(stored []byte) ([][]byte, error) {
	r := wire.NewReader(stored[1:])
	pieces, start := make([][]byte, r.Len(4)+1), int(r.U32())
	for i := range pieces {
		end := len(stored)
		if i+1 < len(pieces) {
			end = int(r.U32())
		}
		if start > end || end > len(stored) {
			return nil, wire.ErrMalformed
		}
		pieces[i], start = stored[start:end], end
	}
	return pieces, nil
}
