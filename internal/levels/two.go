package main

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/game"
	"github.com/kestrel-bridge/kestrel/internal/machine"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
	"github.com/kestrel-bridge/kestrel/internal/strategy"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// A node's Epoch names its level. The upper counts in stretches, the lower in steps.
const (
	lower uint64 = iota
	upper
)

// refine is a sub-claim: a history of the steps under a rivaled upper leaf,
// which ends in that leaf. It locks a bond.
type refine struct {
	chain.Claim
	leaf chain.Node
}

// twoLevels is the game of two-level BoLD. An upper leaf is not proved but
// refined, and its total is its local timer plus that of its best sub-claim.
type twoLevels struct {
	epoch  machine.Epoch
	judged trace.Context
	bits   [2]int // by level
	window uint64

	nodes   map[chain.Node]*node
	answers map[chain.Node]*int // how many, by a node without its span
	rows    [2][][]*node        // by level and height
}

type node struct {
	chain.Node
	answers         *int
	children        []*node // two halves, or any number of sub-claims
	local, total    uint64
	running, proved bool
}

func newTwoLevels(e machine.Epoch, judged trace.Context, window uint64) *twoLevels {
	d := &twoLevels{
		epoch: e, judged: judged, window: window, bits: [2]int{lower: e.Bits / 2, upper: e.Bits - e.Bits/2},
		nodes: map[chain.Node]*node{}, answers: map[chain.Node]*int{},
	}
	for level, bits := range d.bits {
		d.rows[level] = make([][]*node, bits+1)
	}
	return d
}

func (d *twoLevels) root(span chain.Hash) chain.Node {
	return chain.Node{Epoch: upper, Height: d.bits[upper], Base: d.judged.Start, Span: span}
}

func (d *twoLevels) subRoot(m refine) chain.Node {
	return chain.Node{Epoch: lower, Start: m.leaf.Start << d.bits[lower], Height: d.bits[lower], Base: m.leaf.Base, Span: m.Span}
}

func (d *twoLevels) add(name chain.Node) *node {
	if n := d.nodes[name]; n != nil {
		return n
	}
	question := name
	question.Span = chain.Hash{}
	if d.answers[question] == nil {
		d.answers[question] = new(int)
	}
	n := &node{Node: name, answers: d.answers[question]}
	*n.answers++
	d.nodes[name], d.rows[name.Epoch][name.Height] = n, append(d.rows[name.Epoch][name.Height], n)
	return n
}

func (d *twoLevels) play(move chain.Move) error {
	switch m := move.(type) {
	case chain.Claim:
		if len(m.Path) != d.bits[upper] || endingWith(m.End, m.Path) != m.Span {
			return chain.BadProof
		}
		d.add(d.root(m.Span))
		return nil
	case refine:
		return d.answer(m.leaf, func(n *node) bool {
			n.children = append(n.children, d.add(d.subRoot(m)))
			return n.Epoch == upper && n.Height == 0 && len(m.Path) == d.bits[lower] && endingWith(n.Span, m.Path) == m.Span
		})
	case chain.Bisect:
		return d.answer(m.Node, func(n *node) bool {
			left, right := m.Children()
			n.children = []*node{d.add(left), d.add(right)}
			return merkle.Pair(m.Left, m.Right) == n.Span
		})
	case proof:
		return d.answer(m.Node, func(n *node) bool {
			n.proved = n.Epoch == lower && n.Height == 0 && d.judge(m)
			return n.proved
		})
	}
	return chain.Malformed
}

// answer applies a move to a rivaled node. A bad one ends the run, so nothing is undone.
func (d *twoLevels) answer(name chain.Node, apply func(*node) bool) error {
	switch n := d.nodes[name]; {
	case n == nil:
		return chain.UnknownNode
	case *n.answers == 1:
		return chain.Unrivaled
	case n.proved, n.children != nil && n.Height > 0:
		return chain.Duplicate
	case !apply(n):
		return chain.BadProof
	}
	return nil
}

func endingWith(last chain.Hash, path []chain.Hash) chain.Hash {
	return merkle.Climb(last, 1<<len(path)-1, path)
}

func (d *twoLevels) endBlock(tick bool) {
	for _, row := range slices.Concat(d.rows[lower], d.rows[upper]) {
		for _, n := range row {
			if tick && n.running {
				n.local++
			}
			n.running = *n.answers == 1
			n.total = n.local + n.below()
		}
	}
}

func (n *node) below() (total uint64) {
	switch {
	case n.proved:
		return game.Infinite
	case n.Height > 0 && n.children != nil:
		return min(n.children[0].total, n.children[1].total)
	}
	for _, sub := range n.children {
		total = max(total, sub.total)
	}
	return total
}

// due takes every sub-claim under a true leaf for true, as it is in this flood.
// A real defender would have to compute the stretch to know.
func (d *twoLevels) due(span chain.Hash) []game.Due {
	var due []game.Due
	var visit func(n *node, path uint64)
	visit = func(n *node, path uint64) {
		path += n.local
		if *n.answers > 1 && n.children == nil && !n.proved {
			due = append(due, game.Due{Node: n.Node, Path: path})
		}
		for _, child := range n.children {
			visit(child, path)
		}
	}
	if root := d.nodes[d.root(span)]; root != nil {
		visit(root, 0)
	}
	return strategy.Sort(due)
}

func (d *twoLevels) exists(n chain.Node) bool { return d.nodes[n] != nil }

func (d *twoLevels) width(n chain.Node) uint64 { return 1 << (n.Height + int(n.Epoch)*d.bits[lower]) }

func (d *twoLevels) claims() []game.Claim {
	var claims []game.Claim
	for _, n := range d.rows[upper][d.bits[upper]] {
		claims = append(claims, game.Claim{Span: n.Span, Total: n.total})
	}
	return claims
}

func (d *twoLevels) winner() (int, bool) {
	i := slices.IndexFunc(d.claims(), func(c game.Claim) bool { return c.Total >= d.window })
	return i, i >= 0
}
