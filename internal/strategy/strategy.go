// Package strategy is how an honest validator plays: make sure that the true
// claim exists, then bisect or prove each due node under it, weakest path first.
//
// The moves are a function of the committed graph and the true history alone.
// So a validator needs no memory across a crash, defends a true claim whoever
// posted it, and never minds who made the moves before.
//
// Moves is the whole strategy. Its parts are exported for a validator that
// wants to use many cores: Due and After read only the graph and are cheap,
// while Claim and Answer read only the history, which may have to execute.
package strategy

import (
	"cmp"
	"iter"
	"slices"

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

// Moves yields every move that can be made for the history h in the next block,
// the most urgent first. They must be applied in order: a move may need a node
// that an earlier one makes.
func Moves(g *game.Game, h History) iter.Seq[chain.Move] {
	return func(yield func(chain.Move) bool) {
		span := h.Span(0, g.TraceBits())
		if Unclaimed(g, span) && !yield(Claim(g.Epoch(), g.TraceBits(), h)) {
			return
		}
		for wave := Due(g, span); len(wave) > 0; {
			var next []game.Due
			for _, due := range wave {
				move := Answer(due.Node, h)
				if !yield(move) {
					return
				}
				next = append(next, After(g, due, move)...)
			}
			wave = Sort(next)
		}
	}
}

// Unclaimed reports whether span has yet to be claimed, and still can be.
func Unclaimed(g *game.Game, span chain.Hash) bool {
	_, claimed := g.Info(g.Root(span))
	return !claimed && g.EntryOpen()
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

// Due lists the nodes under the claim of span that wait for a move, the most
// urgent first. If span is Unclaimed and others have claimed, that is its root,
// whose answer can follow the claim in the same envelope.
func Due(g *game.Game, span chain.Hash) []game.Due {
	root := g.Root(span)
	if Unclaimed(g, span) {
		return dueOnceMade(g, root, 0)
	}
	return Sort(g.Due(root))
}

// Answer is the move for a due node of the history h.
func Answer(n chain.Node, h History) chain.Move {
	if n.Height == 0 {
		return chain.Prove{Node: n, Witness: h.Witness(n.Start)}
	}
	half := n.Height - 1
	return chain.Bisect{Node: n, Left: h.Span(n.Start, half), Right: h.Span(n.Start+1<<half, half)}
}

// After lists the nodes that will be due as soon as the answer to a due node is
// applied, because their rivals exist already. Their answers can follow in the
// same envelope, so a validator that has fallen behind liars who play each other
// catches up in one block rather than one block a height.
func After(g *game.Game, due game.Due, answer chain.Move) []game.Due {
	var after []game.Due
	for _, child := range Below(due, answer) {
		after = append(after, dueOnceMade(g, child.Node, child.Path)...)
	}
	return after
}

// dueOnceMade is what will be due from n down, once n hangs from a path with the
// given timer. A true node may exist before its true parent, under a false one.
func dueOnceMade(g *game.Game, n chain.Node, path uint64) []game.Due {
	if _, exists := g.Info(n); !exists && g.Rivaled(n) {
		return []game.Due{{Node: n, Path: path}}
	}
	due := g.Due(n)
	for i := range due {
		due[i].Path += path
	}
	return due
}

// Threatened lists the true nodes that are not due, but that one move of a liar
// would make so. Their answers need not be sent for the promises to hold. But a
// block that holds the liar's move can hold the answer too, if that is waiting,
// and then the true claim's timer does not stand still at all.
func Threatened(g *game.Game, span chain.Hash) []game.Due {
	root := g.Root(span)
	if g.EntryOpen() && !g.Rivaled(root) {
		return []game.Due{{Node: root}}
	}
	return Sort(g.Threatened(root))
}

// ThreatenedAfter lists the nodes that will be threatened as soon as the answer
// to a due node is applied.
func ThreatenedAfter(g *game.Game, due game.Due, answer chain.Move) []game.Due {
	if !g.Threatens(due.Node) {
		return nil
	}
	return slices.DeleteFunc(Below(due, answer), func(child game.Due) bool { return g.Rivaled(child.Node) })
}

// Imminent reports whether the next tick may confirm the claim of span: its total
// is one short of the window, or entry is closing and every other claim is refuted.
func Imminent(g *game.Game, span chain.Hash) bool {
	if g.Ticks()+1 < g.Window() {
		return false // no total is older than the game
	}
	claimed, alone := false, true
	for _, c := range g.Claims() {
		switch {
		case c.Span != span:
			alone = alone && c.Refuted
		case c.Total+1 >= g.Window():
			return true
		default:
			claimed = true
		}
	}
	return claimed && alone
}

// Below lists the nodes that an answer makes: two for a bisection, or else none.
func Below(due game.Due, answer chain.Move) []game.Due {
	bisect, ok := answer.(chain.Bisect)
	if !ok {
		return nil
	}
	left, right := bisect.Children()
	return []game.Due{{Node: left, Path: due.Path}, {Node: right, Path: due.Path}}
}

// Sort orders due nodes by Urgency, in place.
func Sort(due []game.Due) []game.Due {
	slices.SortFunc(due, Urgency)
	return due
}

// Urgency puts the weakest path first, since the lies against it have gained
// the most, and of equal paths the one with the most moves still to make.
func Urgency(a, b game.Due) int {
	return cmp.Or(
		cmp.Compare(a.Path, b.Path),
		cmp.Compare(b.Node.Height, a.Node.Height),
		cmp.Compare(a.Node.Start, b.Node.Start),
	)
}
