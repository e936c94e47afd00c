package check

import (
	"crypto/sha256"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// width is how many levels a claim or a split must publish below a node of a positive height.
func width(height, splitLevels int) int {
	movesLeft := roundUp(uint64(height), uint64(splitLevels))
	return int(roundUp(uint64(height), movesLeft))
}

// streamed reports whether an epoch's frames are: from edition 2, if the last split takes in a whole frame.
func streamed(c chain.Constants) bool {
	last := c.TraceBits
	for last > c.SplitLevels {
		last -= width(last, c.SplitLevels)
	}
	return c.Rules >= 2 && last >= trace.FrameBits
}

// foldStream is the span of a streamed frame, by docs/machine.md.
func foldStream(leaves []chain.Span) (chain.Span, bool) {
	effects, ok := sha256.New(), true
	for i, leaf := range leaves[:63] {
		effects.Write(leaf[:16])
		ok = ok && (i == 62 || [16]byte(leaf[16:]) == [16]byte{})
	}
	return sha256.Sum256(slices.Concat(effects.Sum(nil), leaves[63][:], []byte{1})), ok
}

// fold is the span of the 2^height leaves from start, given the spans of equal
// parts of them. It reports false if any join on the way fails.
func fold(start uint64, height int, parts []chain.Span, streams bool) (chain.Span, bool) {
	if len(parts) == 1 {
		return parts[0], true
	}
	if streams && height == 6 && len(parts) == 64 && string(parts[62][16:]) == "streamed frame 1" {
		return foldStream(parts)
	}
	left, leftOK := fold(start, height-1, parts[:len(parts)/2], streams)
	right, rightOK := fold(start+1<<(height-1), height-1, parts[len(parts)/2:], streams)
	span, ok := trace.Join(start, height, left, right)
	return span, leftOK && rightOK && ok
}

// checkSpans judges what a move publishes below a node.
func (g *game) checkSpans(n chain.Node, spans []chain.Span) *breach {
	if want := 1 << width(n.Height, g.splitLevels); len(spans) != want {
		return broke(IllegalMove, "it publishes %d spans below node %+v, not %d", len(spans), n, want)
	}
	if span, ok := fold(n.Start, n.Height, spans, g.inputs.Streamed); !ok || span != n.Span {
		return broke(IllegalMove, "its spans do not fold to node %+v", n)
	}
	return nil
}

// bisectAt does what the ledger does after a move. If the nodes at a position
// are rivals, it bisects each whose halves are published, and goes on below them.
func (g *game) bisectAt(at *position) {
	for _, n := range at.nodes {
		if !n.rivaled() || n.left != nil || len(n.published) < 2 {
			continue
		}
		half, first, second := n.Height-1, n.published[:len(n.published)/2], n.published[len(n.published)/2:]
		left, right := n.Node, n.Node
		left.Height, right.Height, right.Start = half, half, n.Start+1<<half
		left.Span, _ = fold(left.Start, half, first, g.inputs.Streamed) // checkSpans has seen every join succeed
		right.Span, _ = fold(right.Start, half, second, g.inputs.Streamed)
		right.Base = trace.RightBase(n.Base, left.Span)

		n.left, n.right = g.add(left, first), g.add(right, second)
		n.bisectedIn = g.blocks + 1
		g.changes.Bisections = append(g.changes.Bisections, chain.Bisection{Node: n.Node, Left: left.Span, Right: right.Span})
		g.bisectAt(n.left.position)
		g.bisectAt(n.right.position)
	}
}

// mayList reports whether the block that has just ended may list these
// bisections, given those that the model made in it. The protocol leaves their
// order to the ledger. But validators replay them after the block's claims, so
// each node and a rival of it must exist by the time that it is bisected.
func (g *game) mayList(listed, made []chain.Bisection) bool {
	missing := map[chain.Bisection]bool{}
	for _, b := range made {
		missing[b] = true
	}
	replayed := map[*node]bool{}
	exists := func(n *node) bool { return n.born < g.blocks-1 || n.Height == g.inputs.Bits || replayed[n] }
	for _, b := range listed {
		if !missing[b] {
			return false
		}
		n := g.nodes[b.Node]
		if !exists(n) || !slices.ContainsFunc(n.position.nodes, func(rival *node) bool { return rival != n && exists(rival) }) {
			return false
		}
		delete(missing, b)
		replayed[n.left], replayed[n.right] = true, true
	}
	return len(missing) == 0
}
