package game

import "github.com/kestrel-bridge/kestrel/chain"

// Referee is the part of a Game that checks moves. It cannot change the game.
type Referee interface {
	CanClaim(chain.Span) chain.Reason
	CanSplit(chain.Node) chain.Reason
	CheckClaim(span chain.Span, spans []chain.Span) (Effect, chain.Reason)
	CheckSplit(chain.Split) (Effect, chain.Reason)
	CheckProof(chain.Node) (Effect, chain.Reason)
}

// An Effect makes a move that has been checked, and cannot fail. It must be given
// the game that checked the move, before anything else changes that game.
type Effect func(*Game)

// Claim checks a claim, and makes it if it is valid.
func (g *Game) Claim(span chain.Span, spans []chain.Span) chain.Reason {
	return g.makeIfValid(g.CheckClaim(span, spans))
}

// Split checks a split, and makes it if it is valid.
func (g *Game) Split(s chain.Split) chain.Reason { return g.makeIfValid(g.CheckSplit(s)) }

// Prove checks that a leaf waits for a proof, and if so records that the judge agreed with it.
func (g *Game) Prove(n chain.Node) chain.Reason { return g.makeIfValid(g.CheckProof(n)) }

func (g *Game) makeIfValid(move Effect, reason chain.Reason) chain.Reason {
	if reason == chain.OK {
		move(g)
	}
	return reason
}
