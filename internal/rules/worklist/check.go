package worklist

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// CanClaim says whether the next block would take a seat's claim, if its hashes were right.
func (x *Index) CanClaim(seat Slot, epoch uint64, span chain.Span) chain.Reason {
	g := x.games[epoch]
	if g == nil || !g.EntryOpen {
		return chain.Late
	}
	if _, exists := x.claims[g.Root(span)]; exists {
		return chain.Duplicate
	}
	if slices.Contains(g.Movers, seat) {
		return chain.OK
	}
	return x.Seats[seat].Refusal
}

// Checker checks the hashes and the witnesses of moves.
type Checker struct {
	Constants chain.Constants // Those of any terms will do, since each game brings the length of its histories.
	Judge     ledger.Judge
}

// Valid reports whether a move that a list asks for is right. The caller has found its slot, or has asked CanClaim.
// The block after the list's then takes it, and so does any later one while it is due.
func (c Checker) Valid(x *Index, move chain.Move) bool {
	if !chain.Fits(move) {
		return false
	}
	switch m := move.(type) {
	case chain.Claim:
		g := x.games[m.Epoch]
		c.Constants.TraceBits = g.Inputs.Bits
		return ledger.CheckEnd(c.Constants, m) == chain.OK && game.FoldsTo(g.Root(m.Span), m.Spans, g.Inputs.Streamed)
	case chain.Split:
		return len(m.Spans) == 1<<c.Constants.SplitWidth(m.Node.Height) && game.FoldsTo(m.Node, m.Spans, x.games[m.Node.Epoch].Inputs.Streamed)
	case chain.Prove:
		return c.Judge(x.games[m.Node.Epoch].Inputs, m.Node.Start, m.Node.Base, m.Node.Span, m.Witness) == nil
	case chain.PayPage:
		return trace.SealWithPage(m.Number, m.Page, &m.Path) == x.ends[m.Epoch]
	}
	return false
}
