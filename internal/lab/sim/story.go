package sim

import (
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// story is a toy history: a blank one, with some leaves changed.
type story struct {
	strategy.History
	bits int
	at   uint64      // the leaf that was changed last
	page *chain.Page // the outbox of its end state
}

func blankStory(bits int, witness []byte) *story {
	return &story{History: blank{witness: witness}, bits: bits}
}

// blank costs nothing, and equal spans turn up at many places in it, as they do
// after a real machine halts.
type blank struct {
	overlay.Blank
	witness []byte
}

func (b blank) Witness(uint64) []byte { return b.witness }

// fork gives the leaf at a position another of its possible values.
func (s *story) fork(at, variant uint64) *story { return s.with(at, toyLeaf(at, variant)) }

// paying ends the story in a state whose outbox holds one record.
func (s *story) paying(epoch uint64, r chain.Record) *story {
	page := new(chain.Page)
	r.Append(page[:0], epoch)
	t := s.with(1<<s.bits-1, trace.SealWithPage(0, page, new([trace.PagePathLen]chain.Hash)).Seal())
	t.page = page
	return t
}

func (s *story) with(at uint64, leaf chain.Span) *story {
	return &story{overlay.Leaf(s.History, s.bits, at, leaf), s.bits, at, s.page}
}

// base is the base of the story's node at a place, in a game from the state first.
func (s *story) base(first chain.StateRoot, start uint64, height int) chain.Base {
	base := first.Base()
	for h := s.bits - 1; h >= height; h-- {
		if start>>h&1 == 1 {
			base = trace.RightBase(base, s.Span(start>>h<<h-1<<h, h))
		}
	}
	return base
}

var errUnproved = errors.New("the toy judge disagrees")

// judge is the toy judge, if s is the truth. In a false context its verdict is
// supposed not to matter, so it takes anything, which gives liars the most.
func (s *story) judge(first chain.StateRoot, at uint64, base chain.Base, leaf chain.Span, witness []byte) error {
	if len(witness) == 0 || base == s.base(first, at, 0) && leaf != s.Span(at, 0) {
		return errUnproved
	}
	return nil
}

func toyLeaf(at, variant uint64) chain.Span {
	leaf := trace.Effect{PC: 0x1000, Word: 1, Value: variant}.Leaf()
	if trace.IsSeal(at) {
		return chain.Span(merkle.Pair(merkle.Hash(leaf), merkle.Hash(leaf)))
	}
	return leaf
}
