package main

import (
	"context"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/history"
	"github.com/kestrel-bridge/kestrel/internal/judge"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
	"github.com/kestrel-bridge/kestrel/internal/strategy"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// proof shows one step from the state before it, which is the last leaf under
// its node's base. Prove holds that state's opening.
type proof struct {
	chain.Prove
	effect       trace.Effect
	base, before chain.Hash
	path         []chain.Hash
}

// judge has the bridge's own judge check the step, as the first of an epoch.
func (d *twoLevels) judge(p proof) bool {
	n, ctx := p.Node, d.judged
	w, err := trace.ParseWitness(0, p.Witness[:len(p.Witness)-p.extra()])
	switch {
	case err != nil:
		return false
	case n.Start > 0:
		if _, _, height := d.previous(n.Start); len(p.path) != height || trace.RightBase(p.base, endingWith(p.before, p.path)) != n.Base {
			return false
		}
		ctx.Start, ctx.Program.Entry = p.before, w.Registers[0]
	}
	if trace.IsSeal(n.Start) {
		return n.Span == p.before
	}
	return judge.Check(ctx, 0, ctx.Start, p.effect.Leaf(), p.Witness[:len(p.Witness)-p.extra()]) == nil && history.After(w, p.effect) == n.Span
}

// extra is the size of what a proof holds besides Prove. The witness is padded
// by as much, so that the lane is charged for it.
func (p proof) extra() int { return trace.EffectSize + 32*(2+len(p.path)) }

// previous finds the largest span that ends just before a step.
func (d *twoLevels) previous(at uint64) (level, end uint64, height int) {
	if at%(1<<d.bits[lower]) == 0 {
		level, at = upper, at>>d.bits[lower]
	}
	return level, at, bits.TrailingZeros64(at)
}

type twoPlayer struct {
	*twoLevels
	truth  *history.TwoLevel
	levels [2]strategy.History
}

// spans is one level of a history.
type spans func(start uint64, height int) chain.Hash

func (s spans) Span(start uint64, height int) chain.Hash { return s(start, height) }
func (spans) Witness(uint64) []byte                      { return nil }

func (d *twoLevels) commit(ctx context.Context, cores int) (player, error) {
	h, err := history.NewTwoLevel(ctx, d.epoch, d.bits[lower], cores)
	return twoPlayer{d, h, [2]strategy.History{lower: spans(h.Lower), upper: spans(h.Upper)}}, err
}

func (p twoPlayer) claim() chain.Claim { return strategy.Claim(upper, p.bits[upper], p.levels[upper]) }

func (p twoPlayer) answer(n chain.Node) chain.Move {
	switch {
	case n.Height > 0:
		return strategy.Answer(n, p.levels[n.Epoch])
	case n.Epoch == upper:
		return p.refine(n, p.levels[lower])
	}
	return p.prove(n)
}

func (p twoPlayer) refine(leaf chain.Node, steps strategy.History) refine {
	first := leaf.Start << p.bits[lower]
	stretch := spans(func(start uint64, height int) chain.Hash { return steps.Span(first+start, height) })
	return refine{strategy.Claim(lower, p.bits[lower], stretch), leaf}
}

func (p twoPlayer) prove(n chain.Node) proof {
	m := proof{Prove: chain.Prove{Node: n}, base: p.judged.Start}
	m.effect, m.Witness = p.truth.Step(n.Start)
	if n.Start > 0 {
		level, end, height := p.previous(n.Start)
		h := p.levels[level]
		m.before = h.Span(end-1, 0)
		for i := range height {
			m.path = append(m.path, h.Span(end-2<<i, i))
		}
		// The base before that span chains one span for each higher bit of the position.
		for i := p.epoch.Bits - 1; i > bits.TrailingZeros64(n.Start); i-- {
			if start, shift := n.Start>>i<<i-1<<i, p.bits[lower]; n.Start>>i&1 == 1 && i >= shift {
				m.base = trace.RightBase(m.base, p.levels[upper].Span(start>>shift, i-shift))
			} else if n.Start>>i&1 == 1 {
				m.base = trace.RightBase(m.base, p.levels[lower].Span(start, i))
			}
		}
	}
	m.Witness = append(m.Witness, make([]byte, m.extra())...)
	return m
}

// lie goes wrong at a step, and so ends that step's stretch in a false state.
func (p twoPlayer) lie(at uint64) []ploy {
	pair := func(_ uint64, _ int, left, right chain.Hash) chain.Hash { return merkle.Pair(left, right) }
	shift := p.bits[lower]
	wrong := merkle.Pair(p.levels[lower].Span(at, 0), chain.Hash{1})
	steps := forge(forge(p.levels[lower], shift, pair, at, wrong), shift, pair, at|(1<<shift-1), wrong)
	stretches := forge(p.levels[upper], p.bits[upper], pair, at>>shift, wrong)

	claim := strategy.Claim(upper, p.bits[upper], stretches)
	above, leaf := descend(p.root(claim.Span), stretches, p.levels[upper], at>>shift)
	sub := p.refine(leaf, steps)
	below, _ := descend(p.subRoot(sub), steps, p.levels[lower], at)
	ploys := append([]ploy{{move: claim}}, above...)
	return append(append(ploys, ploy{sub, trueRival(leaf, p.levels[upper])}), below...)
}
