package sparring

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// Liar claims a history that is true but for one leaf, and splits toward that
// leaf whenever it may. Its moves are worked out in advance.
type Liar struct {
	key     chain.Key
	Claim   chain.Claim
	claimed bool
	path    []chain.Split // those that it has yet to send, from the top down
}

// NewLiar returns a liar about the leaf at a position of the true history h.
func NewLiar(key chain.Key, c chain.Constants, closed chain.Close, h strategy.History, at uint64) *Liar {
	f := overlay.Leaf(h, c.TraceBits, at, falseLeaf(at, h.Span(at, 0)))
	l := &Liar{key: key, Claim: strategy.Claim(c, closed.Epoch, f)}
	root := chain.Node{Epoch: closed.Epoch, Height: c.TraceBits, Base: closed.Start.Base(), Span: l.Claim.Span}
	for _, n := range strategy.Path(c, root, f, at) {
		if n.Height > 0 {
			l.path = append(l.path, strategy.Answer(c, n, f).(chain.Split))
		}
	}
	return l
}

func falseLeaf(at uint64, leaf chain.Span) chain.Span {
	if trace.IsSeal(at) {
		leaf[0]++
		return leaf
	}
	effect, _ := trace.ParseEffect(leaf)
	effect.PC ^= 4
	return effect.Leaf()
}

// Play has each liar send every move that it knows can be made in the next block.
func (l *Ledger) Play(liars []*Liar) {
	moves := make([][]chain.Move, len(liars))
	l.Look(func(rules *ledger.Ledger) {
		disputes := rules.Disputes()
		for i, liar := range liars {
			if at := slices.IndexFunc(disputes, func(d ledger.Dispute) bool { return d.Game.Epoch() == liar.Claim.Epoch }); at >= 0 {
				moves[i] = liar.next(disputes[at].Game)
			}
		}
	})
	for i, liar := range liars {
		for _, move := range moves[i] {
			_ = l.Offer(liar.key, move) // one that is refused only ends the lie early
		}
	}
}

func (l *Liar) next(g *game.Game) (moves []chain.Move) {
	if !l.claimed {
		l.claimed = true
		return []chain.Move{l.Claim}
	}
	for ; len(l.path) > 0 && g.Rivaled(l.path[0].Node); l.path = l.path[1:] {
		moves = append(moves, l.path[0])
	}
	return moves
}
