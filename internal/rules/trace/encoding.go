package trace

import (
	"encoding/binary"
	"errors"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// ErrEncoding is the error for bytes that are not the encoding of a witness.
var ErrEncoding = errors.New("not the encoding of a witness")

// MaxWitnessSize bounds a witness that the judge accepts in a history of 2^32
// leaves. It is that of a seal at 2^31+63 whose frame wrote 63 chunks that lie
// evenly apart: each then has its own siblings below the tree's top six levels.
const MaxWitnessSize = (1+31)*32 + FrameSteps*EffectSize + 32*8 +
	3 + FrameSteps*(4+32) + (FrameSteps*(MemoryHeight-FrameBits)+1)*32 +
	3 + 32

// Bytes is the one encoding of w. Integers are little-endian.
//
//	base and path   32 bytes each; absent in the first frame
//	effects         16 bytes each
//	registers       8 bytes each
//	memory, inbox   a 1-byte count of chunks; each one's 4-byte index and 32
//	                bytes; a 2-byte count of siblings; 32 bytes each
func (w *Witness) Bytes() []byte {
	var b []byte
	if len(w.Path) > 0 {
		b = appendHashes(append(b, w.Base[:]...), w.Path)
	}
	for _, e := range w.Effects {
		leaf := e.Leaf()
		b = append(b, leaf[:EffectSize]...)
	}
	for _, value := range w.Registers {
		b = binary.LittleEndian.AppendUint64(b, value)
	}
	return appendMultiproof(appendMultiproof(b, &w.Memory), &w.Inbox)
}

func appendHashes(b []byte, hashes []merkle.Hash) []byte {
	for _, h := range hashes {
		b = append(b, h[:]...)
	}
	return b
}

func appendMultiproof(b []byte, p *merkle.Multiproof) []byte {
	b = append(b, byte(len(p.Indexes)))
	for i, index := range p.Indexes {
		b = append(binary.LittleEndian.AppendUint32(b, index), p.Chunks[i][:]...)
	}
	return appendHashes(binary.LittleEndian.AppendUint16(b, uint16(len(p.Siblings))), p.Siblings)
}

// ParseWitness undoes Bytes for the leaf at a position, which fixes the length
// of the path and the number of effects. It checks no hash.
func ParseWitness(at uint64, b []byte) (*Witness, error) {
	d, w := decoder{rest: b}, new(Witness)
	if height := SealHeight(at); height > 0 {
		w.Base = merkle.Hash(d.take(32))
		w.Path = d.hashes(height)
	}
	w.Effects = make([]Effect, at%FrameLeaves)
	for i := range w.Effects {
		var leaf merkle.Hash
		copy(leaf[:], d.take(EffectSize))
		e, ok := ParseEffect(leaf)
		w.Effects[i], d.failed = e, d.failed || !ok
	}
	for i := range w.Registers {
		w.Registers[i] = binary.LittleEndian.Uint64(d.take(8))
	}
	w.Memory = d.multiproof()
	w.Inbox = d.multiproof()
	if d.failed || len(d.rest) > 0 {
		return nil, ErrEncoding
	}
	return w, nil
}

// decoder reads zeros once it has run out of bytes, and remembers that it did.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) take(n int) (field []byte) {
	if len(d.rest) < n {
		d.failed = true
		return make([]byte, n)
	}
	field, d.rest = d.rest[:n], d.rest[n:]
	return field
}

func (d *decoder) hashes(n int) []merkle.Hash {
	if len(d.rest) < 32*n {
		d.failed = true
		return nil
	}
	hashes := make([]merkle.Hash, n)
	for i := range hashes {
		hashes[i] = merkle.Hash(d.take(32))
	}
	return hashes
}

func (d *decoder) multiproof() (p merkle.Multiproof) {
	for range d.take(1)[0] {
		p.Indexes = append(p.Indexes, binary.LittleEndian.Uint32(d.take(4)))
		p.Chunks = append(p.Chunks, merkle.Hash(d.take(32)))
	}
	p.Siblings = d.hashes(int(binary.LittleEndian.Uint16(d.take(2))))
	return p
}
