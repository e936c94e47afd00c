package sim

import (
	"errors"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// story is a toy history: another story with one leaf changed. The first, which
// has no parent, repeats one frame. So a story of any length costs one path, and
// equal spans turn up at many places, as they do after a real machine halts.
type story struct {
	parent  *story
	bits    int
	at      uint64
	spans   []chain.Hash // of the nodes that hold that leaf, by height
	page    *chain.Page  // the outbox of its end state
	witness []byte
}

func blankStory(bits int, witness []byte) *story { return &story{bits: bits, witness: witness} }

// Span implements strategy.History.
func (s *story) Span(start uint64, height int) chain.Hash {
	for ; s.parent != nil; s = s.parent {
		if s.at>>height == start>>height {
			return s.spans[height]
		}
	}
	row := blankSpans()[height]
	return row[start>>height%uint64(len(row))]
}

// Witness implements strategy.History.
func (s *story) Witness(uint64) []byte { return s.witness }

// fork gives the leaf at a position another of its possible values. Variant 0
// is the blank story's.
func (s *story) fork(at, variant uint64) *story { return s.with(at, toyLeaf(at, variant)) }

// paying ends the story in a state whose outbox holds one record.
func (s *story) paying(r chain.Record) *story {
	page := new(chain.Page)
	r.Append(page[:0])
	t := s.with(1<<s.bits-1, trace.SealWithPage(0, page, new([trace.PagePathLen]chain.Hash)))
	t.page = page
	return t
}

func (s *story) with(at uint64, leaf chain.Hash) *story {
	t := *s
	t.parent, t.at, t.spans = s, at, append(make([]chain.Hash, 0, s.bits+1), leaf)
	for height := 1; height <= s.bits; height++ {
		start, half := at>>height<<height, height-1
		t.spans = append(t.spans, join(start, height, t.Span(start, half), t.Span(start+1<<half, half)))
	}
	return &t
}

// base is the base of the story's node at a place, in a game from the state first.
func (s *story) base(first chain.Hash, start uint64, height int) chain.Hash {
	for h := s.bits - 1; h >= height; h-- {
		if start>>h&1 == 1 {
			first = trace.RightBase(first, s.Span(start>>h<<h-1<<h, h))
		}
	}
	return first
}

var errUnproved = errors.New("the toy judge disagrees")

// judge is the toy judge, if s is the truth. In a false context its verdict is
// supposed not to matter, so it takes anything, which gives liars the most.
func (s *story) judge(first chain.Hash, at uint64, base, leaf chain.Hash, witness []byte) error {
	if len(witness) == 0 || base == s.base(first, at, 0) && leaf != s.Span(at, 0) {
		return errUnproved
	}
	return nil
}

// blankSpans holds, for each height, the spans within one frame or the one span above it.
var blankSpans = sync.OnceValue(func() (rows [merkle.MaxHeight + 1][]chain.Hash) {
	for at := range uint64(trace.FrameLeaves) {
		rows[0] = append(rows[0], toyLeaf(at, 0))
	}
	for height := 1; height < len(rows); height++ {
		below := rows[height-1]
		for i := 0; i < len(below); i += 2 {
			rows[height] = append(rows[height], join(uint64(i)<<(height-1), height, below[i], below[(i+1)%len(below)]))
		}
	}
	return rows
})

func toyLeaf(at, variant uint64) chain.Hash {
	leaf := trace.Effect{PC: 0x1000, Word: 1, Value: variant}.Leaf()
	if trace.IsSeal(at) {
		return merkle.Pair(leaf, leaf)
	}
	return leaf
}

func join(start uint64, height int, left, right chain.Hash) chain.Hash {
	span, ok := trace.Join(start, height, left, right)
	if !ok {
		panic("sim: a toy history is not well formed")
	}
	return span
}
