// Package trace is the format of a history: what its leaves say, how spans
// join, and how a machine's state is laid out under a seal. The interpreter
// writes this format and the judge reads it; they share nothing else.
package trace

import (
	"bytes"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// A frame is FrameSteps steps followed by a seal.
const (
	FrameBits   = 6
	FrameLeaves = 1 << FrameBits
	FrameSteps  = FrameLeaves - 1
)

// Heights of trees of 32-byte chunks. A seal is
// merkle.Pair(registers, memory), with the pc in the place of x0.
const (
	RegistersHeight = 3
	MemoryHeight    = 23
	InboxHeight     = 22
	PageHeight      = 6 // one page of the outbox
)

// Program is what the ledger and its judge must know of a guest besides its state.
type Program struct {
	Entry     uint64 `json:"entry"`      // the pc of an epoch's first step
	DataStart uint64 `json:"data_start"` // instructions come from below it, and stores go at or above it

	Contract uint32 `json:"contract,omitzero"` // what it declares: abi.FirstContract and so on
}

// EpochInputs is everything that decides an epoch's true history.
type EpochInputs struct {
	Program Program
	Start   StateRoot // the state before the epoch
	Inbox   merkle.Hash
	Bits    int         // the history has 2^Bits leaves
	Install merkle.Hash // the root of the Image that the epoch installs, or zero
	Clears  bool        // see Image.Clears

	Streamed bool // see Streams
}

// Steps is how many instructions fit in a history of 2^bits leaves.
func Steps(bits int) uint64 { return FrameSteps << (bits - FrameBits) }

// Join is the span of the 2^height leaves from start, given the spans of its
// halves. It reports false if no history has such halves. A span has at most
// one pair of halves that anyone can find, which the game relies on.
//
// An effect fills half a leaf, so two of them are not hashed but packed side
// by side, which halves the work of committing to a history. Their leaves must
// then be zero in the half that is dropped. Every other span is a hash, and that
// includes a frame's last effect with its seal. Only Fold can make the span of a whole streamed frame.
func Join(start uint64, height int, left, right Span) (Span, bool) {
	if height != 1 || IsSeal(start+1) {
		return Span(merkle.Pair(merkle.Hash(left), merkle.Hash(right))), true
	}
	var unused [len(left) - EffectSize]byte
	if !bytes.Equal(left[EffectSize:], unused[:]) || !bytes.Equal(right[EffectSize:], unused[:]) {
		return Span{}, false
	}
	copy(left[EffectSize:], right[:EffectSize])
	return left, true
}

// Fold is the span of the 2^height leaves from start, given the spans of its
// equal parts from left to right. It reports false if their number is not a power
// of two that fits the height, or if any Join on the way up fails.
// Streams is the epoch's EpochInputs.Streamed. Without it, a frame's mark means nothing.
func Fold(start uint64, height int, spans []Span, streams bool) (Span, bool) {
	if len(spans) == 1 {
		return spans[0], true
	}
	if len(spans) == 0 || len(spans)%2 == 1 || height <= 0 {
		return Span{}, false
	}
	if streams && height == FrameBits && len(spans) == FrameLeaves && spare(spans[lastStep]) == streamMark {
		digest, ok := effectsDigest(spans[:FrameSteps])
		return streamedSpan(digest, spans[FrameSteps]), ok
	}
	half := len(spans) / 2
	left, leftOK := Fold(start, height-1, spans[:half], streams)
	right, rightOK := Fold(start+1<<(height-1), height-1, spans[half:], streams)
	span, ok := Join(start, height, left, right)
	return span, leftOK && rightOK && ok
}

// RightBase is the base of a node's right child.
func RightBase(base Base, left Span) Base {
	return Base(merkle.Pair(merkle.Hash(base), merkle.Hash(left)))
}

// EndsWith reports whether the span of 2^len(path) leaves from start has seal
// as its last leaf. The path is that leaf's siblings, from the bottom up.
func EndsWith(span Span, start uint64, seal StateRoot, path []Span) bool {
	got, ok := SpanEndingWith(start, seal, path)
	return ok && got == span
}

// SpanEndingWith is the span for which EndsWith holds, if there is one.
func SpanEndingWith(start uint64, seal StateRoot, path []Span) (span Span, ok bool) {
	span, end := seal.Seal(), start+1<<len(path)
	for i, left := range path {
		span, ok = Join(end-2<<i, i+1, left, span)
		if !ok {
			return Span{}, false
		}
	}
	return span, true
}

// Page is one page of the outbox as it lies in memory.
type Page [abi.PageRecords * abi.RecordSize]byte

// PagePathLen is the length of the path from a page to a seal.
const PagePathLen = MemoryHeight - PageHeight + 1

// SealWithPage is the seal of a state whose number'th outbox page is page,
// given the page's siblings from the bottom up.
func SealWithPage(number uint32, page *Page, path *[PagePathLen]merkle.Hash) StateRoot {
	var chunks [1 << PageHeight]merkle.Hash
	for i := range chunks {
		chunks[i] = merkle.Hash(page[32*i:])
	}
	const memorySide = 1 << (PagePathLen - 1)
	index := memorySide + abi.Outbox/uint64(len(page)) + uint64(number)
	return StateRoot(merkle.Climb(merkle.Root(chunks[:], PageHeight), index, path[:]))
}
