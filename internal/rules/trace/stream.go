package trace

import (
	"crypto/sha256"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A streamed frame takes 23 blocks of SHA-256, where a tree of pairs takes 80. Three things differ:
//
//   - The leaf of its last step has streamMark in place of its zeros.
//   - Its seal is one hash; see SealOf.
//   - Its span is not the Join of its halves, but SHA-256(SHA-256(its 63 effects), its seal, 0x01).
//
// The spans within it are as in any frame. In an epoch that has streams, the leaves alone say how a frame is
// hashed, and only the judge knows which kind is true. The last hash is of 65 bytes and every Join's
// is of 64, so nobody can open one span in both ways.

var streamMark = [EffectSize]byte([]byte("streamed frame 1"))

// lastStep is the place in a frame of the leaf that may have the mark.
const lastStep = FrameSteps - 1

func spare(leaf Span) [EffectSize]byte { return [EffectSize]byte(leaf[EffectSize:]) }

func marked(leaf Span) Span {
	copy(leaf[EffectSize:], streamMark[:])
	return leaf
}

// Streams reports whether the true frame of a position is streamed. The last
// never is, so a history still ends in a StateRoot, and a claim opens it as ever.
func (in EpochInputs) Streams(at uint64) bool {
	return in.Streamed && at < 1<<in.Bits-FrameLeaves
}

// LeafAt is the leaf of a step at a position, in either kind of frame.
func (e Effect) LeafAt(at uint64, streamed bool) Span {
	if streamed && at%FrameLeaves == lastStep {
		return marked(e.Leaf())
	}
	return e.Leaf()
}

// SealOf is the seal of a state, in either kind of frame. A streamed one's is the SHA-256 of the registers and the root of memory.
func SealOf(r *Registers, memory merkle.Hash, streamed bool) Span {
	if !streamed {
		return NewStateRoot(r.Root(), memory).Seal()
	}
	var w wire.Writer
	for _, value := range r {
		w.U64(value)
	}
	w.B32(memory)
	return sha256.Sum256(w)
}

// effectsDigest hashes the steps of a streamed frame. It reports false if that would drop anything but zeros and the mark.
func effectsDigest(steps []Span) (digest Span, ok bool) {
	effects := make([]byte, 0, FrameSteps*EffectSize)
	for i, leaf := range steps {
		if i != lastStep && spare(leaf) != [EffectSize]byte{} {
			return Span{}, false
		}
		effects = append(effects, leaf[:EffectSize]...)
	}
	return sha256.Sum256(effects), true
}

func streamedSpan(digest, seal Span) Span {
	return sha256.Sum256(slices.Concat(digest[:], seal[:], []byte{1}))
}

// streamedPath takes the place of a seal's siblings within a streamed frame, and has their length.
func streamedPath(digest Span) []Span { return []Span{marked(Span{}), digest, FrameBits - 1: {}} }

// Spans gives the span of the 2^height leaves from start, in some history.
type Spans func(start uint64, height int) Span

// streamedSteps is the leaves of the steps of the frame at start, or nil if that is not streamed.
func (span Spans) streamedSteps(start uint64) (steps []Span) {
	if spare(span(start+lastStep, 0)) != streamMark {
		return nil
	}
	for i := range uint64(FrameSteps) {
		steps = append(steps, span(start+i, 0))
	}
	return steps
}

// Join works out a span of a positive height from lower ones, and takes any marked frame for a stream. It reports false as Fold does.
func (span Spans) Join(start uint64, height int) (Span, bool) {
	if height == FrameBits {
		if steps := span.streamedSteps(start); steps != nil {
			return Fold(start, height, append(steps, span(start+FrameSteps, 0)), true)
		}
	}
	return Join(start, height, span(start, height-1), span(start+1<<(height-1), height-1))
}

// PathBefore is the Path of the witnesses in a frame other than the first.
func (span Spans) PathBefore(frame uint64) (path []Span) {
	if steps := span.streamedSteps(frame - FrameLeaves); steps != nil {
		digest, _ := effectsDigest(steps) // A history's own leaves are well formed.
		path = streamedPath(digest)
	}
	for h := len(path); h < SealHeight(frame); h++ {
		path = append(path, span(frame-2<<h, h))
	}
	return path
}

// SpanBefore is the span that w's Path leads to, in a frame other than the first, given the root of its memory. Streams is as in Fold.
func (w *Witness) SpanBefore(frame uint64, memory merkle.Hash, streams bool) (Span, bool) {
	if !streams || !slices.Equal(w.Path[:FrameBits], streamedPath(w.Path[1])) {
		return SpanEndingWith(frame-1<<len(w.Path), NewStateRoot(w.Registers.Root(), memory), w.Path)
	}
	span := merkle.Hash(streamedSpan(w.Path[1], SealOf(&w.Registers, memory, true)))
	for _, left := range w.Path[FrameBits:] {
		span = merkle.Pair(merkle.Hash(left), span)
	}
	return Span(span), true
}
