// Package strategy is how an honest validator plays: make sure that the true
// claim exists, then bisect or prove each due node under it, weakest path first.
//
// The moves are a function of the committed graph and the true history alone.
// So a validator needs no memory across a crash, defends a true claim whoever
// posted it, and never minds who made the moves before.
//
// An Agenda says which moves are owed, and reads only the graph. Claim and
// Answer work the moves out, and read only the history. The validator and the
// simulator both play through these, so the code that is searched for losing
// games is the code that ships.
package strategy

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/game"
)

// History is an epoch's history.
type History interface {
	// Span is the root of the 2^height leaves from start.
	Span(start uint64, height int) chain.Hash
	// Witness lets the judge check one leaf.
	Witness(at uint64) []byte
}

// Claim asserts a history of 2^bits leaves.
func Claim(epoch uint64, bits int, h History) chain.Claim {
	end := uint64(1) << bits
	claim := chain.Claim{Epoch: epoch, Span: h.Span(0, bits), End: h.Span(end-1, 0)}
	for height := range bits {
		claim.Path = append(claim.Path, h.Span(end-2<<height, height))
	}
	return claim
}

// Answer is the move for a due node of the history h.
func Answer(n chain.Node, h History) chain.Move {
	if n.Height == 0 {
		return chain.Prove{Node: n, Witness: h.Witness(n.Start)}
	}
	half := n.Height - 1
	return chain.Bisect{Node: n, Left: h.Span(n.Start, half), Right: h.Span(n.Start+1<<half, half)}
}

// Moves works through a new agenda on one core, and returns every move that
// can be made for the history h in the next block.
func Moves(g *game.Game, h History) []chain.Move {
	var a Agenda
	claim := Claim(g.Epoch(), g.TraceBits(), h)
	a.Plan(g, &claim)
	for n, ok := a.Start(); ok; n, ok = a.Start() {
		a.Finish(n, Answer(n, h))
	}
	return a.Ready()
}
