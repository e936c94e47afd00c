package trace

import (
	"errors"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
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
	var out wire.Writer
	if len(w.Path) > 0 {
		out.B32(w.Base)
		writeHashes(&out, w.Path)
	}
	for _, e := range w.Effects {
		leaf := e.Leaf()
		out.Raw(leaf[:EffectSize])
	}
	for _, value := range w.Registers {
		out.U64(value)
	}
	writeMultiproof(&out, &w.Memory)
	writeMultiproof(&out, &w.Inbox)
	return out
}

func writeHashes[H ~[32]byte](out *wire.Writer, hashes []H) {
	for _, h := range hashes {
		out.B32(h)
	}
}

func writeMultiproof(out *wire.Writer, p *merkle.Multiproof) {
	out.U8(uint8(len(p.Indexes)))
	for i, index := range p.Indexes {
		out.U32(index)
		out.B32(p.Chunks[i])
	}
	out.U16(uint16(len(p.Siblings)))
	writeHashes(out, p.Siblings)
}

// ParseWitness undoes Bytes for the leaf at a position, which fixes the length
// of the path and the number of effects. It checks no hash.
func ParseWitness(at uint64, b []byte) (*Witness, error) {
	r, w := wire.NewReader(b), new(Witness)
	if height := SealHeight(at); height > 0 {
		w.Base = r.B32()
		w.Path = readHashes[Span](r, height)
	}
	w.Effects = make([]Effect, at%FrameLeaves)
	for i := range w.Effects {
		var leaf Span
		r.Raw(leaf[:EffectSize])
		var ok bool
		w.Effects[i], ok = ParseEffect(leaf)
		if !ok {
			r.Fail()
		}
	}
	for i := range w.Registers {
		w.Registers[i] = r.U64()
	}
	w.Memory = readMultiproof(r)
	w.Inbox = readMultiproof(r)
	if r.Done() != nil {
		return nil, ErrEncoding
	}
	return w, nil
}

func readHashes[H ~[32]byte](r *wire.Reader, n int) []H {
	if !r.Holds(32 * n) {
		r.Fail()
		return nil
	}
	hashes := make([]H, n)
	for i := range hashes {
		hashes[i] = r.B32()
	}
	return hashes
}

func readMultiproof(r *wire.Reader) (p merkle.Multiproof) {
	for range r.U8() {
		p.Indexes = append(p.Indexes, r.U32())
		p.Chunks = append(p.Chunks, r.B32())
	}
	p.Siblings = readHashes[merkle.Hash](r, int(r.U16()))
	return p
}
