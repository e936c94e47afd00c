// Package strategy is how an honest validator plays: make sure that the true
// claim exists, then split or prove each due node under it, weakest path first.
//
// The moves are a function of the committed graph and the true history alone.
// So a validator needs no memory across a crash, defends a true claim whoever
// posted it, and never minds who made the moves before.
//
// Due says which moves are owed, and reads only the graph. A validator leaves that to
// the ledger, which asks it. Claim and Answer work the moves out, and read only the
// history. The validator and the simulator both play through those two, so the code
// that is searched for losing games is the code that ships.
package strategy

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// History is an epoch's history.
type History interface {
	// Span is the root of the 2^height leaves from start.
	Span(start uint64, height int) chain.Span
	// Witness lets the judge check one leaf.
	Witness(at uint64) []byte
}

// Claim asserts a history.
func Claim(c chain.Constants, epoch uint64, h History) chain.Claim {
	bits := c.TraceBits
	width, end := c.SplitWidth(bits), uint64(1)<<bits
	claim := chain.Claim{Epoch: epoch, Span: h.Span(0, bits), Spans: spansBelow(h, 0, bits, width), End: chain.StateRoot(h.Span(end-1, 0))}
	for height := range bits - width {
		claim.Path = append(claim.Path, h.Span(end-2<<height, height))
	}
	return claim
}

// Answer is the move for a due node of the history h.
func Answer(c chain.Constants, n chain.Node, h History) chain.Move {
	if n.Height == 0 {
		return chain.Prove{Node: n, Witness: h.Witness(n.Start)}
	}
	return chain.Split{Node: n, Spans: spansBelow(h, n.Start, n.Height, c.SplitWidth(n.Height))}
}

// spansBelow lists the spans that lie width levels below the node at a place.
func spansBelow(h History, start uint64, height, width int) []chain.Span {
	spans := make([]chain.Span, 1<<width)
	for i := range spans {
		spans[i] = h.Span(start+uint64(i)<<(height-width), height-width)
	}
	return spans
}

// Descend returns the node of the history h that lies at a height below n, on
// the way to the leaf at a position.
func Descend(n chain.Node, h History, at uint64, height int) chain.Node {
	for n.Height > height {
		half := n.Height - 1
		left, right := chain.Bisection{Node: n, Left: h.Span(n.Start, half), Right: h.Span(n.Start+1<<half, half)}.Children()
		n = left
		if at >= right.Start {
			n = right
		}
	}
	return n
}

// Path lists the nodes of the history h that need a move if a dispute goes from
// its root to the leaf at a position: those to be split, and then the leaf.
func Path(c chain.Constants, root chain.Node, h History, at uint64) []chain.Node {
	var path []chain.Node
	for n := root; n.Height > 0; {
		n = Descend(n, h, at, n.Height-c.SplitWidth(n.Height))
		path = append(path, n)
	}
	return path
}

// Moves returns every move that can be made for the history h in the next block, the most urgent first.
func Moves(c chain.Constants, g *game.Game, h History) (moves []chain.Move) {
	span := h.Span(0, c.TraceBits)
	if Unclaimed(g, span) {
		moves = append(moves, Claim(c, g.Epoch(), h))
	}
	for _, due := range Due(g, span) {
		moves = append(moves, Answer(c, due.Node, h))
	}
	return moves
}

// Unclaimed reports whether span has yet to be claimed, and still can be.
func Unclaimed(g *game.Game, span chain.Span) bool {
	_, claimed := g.Info(g.Root(span))
	return !claimed && g.EntryOpen()
}

// Due lists the nodes under the claim of span that wait for a move. The weakest
// path comes first, since the lies against it have gained the most. Of equal
// paths, the one with the most moves still to make comes first.
func Due(g *game.Game, span chain.Span) []game.Due {
	due := g.Due(g.Root(span))
	slices.SortFunc(due, func(a, b game.Due) int {
		return cmp.Or(
			cmp.Compare(a.Path, b.Path),
			cmp.Compare(b.Node.Height, a.Node.Height),
			cmp.Compare(a.Node.Start, b.Node.Start),
		)
	})
	return due
}
