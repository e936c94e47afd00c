// Package game is one epoch's dispute: all claims against all, on one graph.
//
// A node says what a stretch of the history holds, given everything before it.
// It has no author, so equal statements merge, whoever makes them. Nodes that
// say different things about the same stretch are rivals. A rivaled node is
// bisected into its halves or, if it is a single leaf, proved to the judge.
//
// Players do not bisect. A claim or a split publishes the spans that lie several
// levels below a node, and the game bisects by itself every rivaled node whose
// halves it holds. So one move takes a dispute down many levels of the tree of
// halves, and only the nodes that have a rival, and their siblings, are ever made.
//
// A node's local timer runs while it has no rival. Its total is its local timer
// plus the smaller of its children's totals, so a claim is as strong as its
// weakest path. The first claim whose total reaches the window wins. Along two
// rival paths at most one timer runs at a time, and a true path stands still
// only while an honest move is due, so a lie gains no more than the honest side
// dawdles.
//
// A proof also refutes the leaf's rivals and every node above them, which can
// never happen to the truth. So when entry has closed and only one claim is left
// unrefuted, it wins without waiting for its total.
//
// This file holds the rules, and timers.go the arithmetic. Seats, bonds, the
// width of a move and the judge are the ledger's business. A Game may be read by
// many goroutines at once, but not while it is changed.
package game

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Game is the graph of one epoch. The ledger's quota of N claims bounds it to
// 4N nodes at each height, and the published spans to those of 2N moves at each
// height at which one is legal.
type Game struct {
	// Streamed is the epoch's trace.EpochInputs.Streamed. It is in no snapshot, and a mirror does not need it.
	Streamed bool

	epoch  uint64
	start  chain.StateRoot
	window uint64
	levels []level // by height; the last holds the claims, oldest first
	clock
	changes chain.GameChanges // since the last block
	trial   *trial            // nil outside Begin and Rollback
}

// New returns a game without claims, about a history of 2^traceBits leaves
// from the state start.
func New(epoch uint64, start chain.StateRoot, traceBits int, window uint64) *Game {
	return &Game{
		epoch: epoch, start: start, window: window,
		levels: make([]level, traceBits+1),
		clock:  clock{winner: none},
	}
}

// EntryOpen reports whether a claim in the next block would be in time. Entry
// closes one window after the first claim. It reopens after another, which
// cannot pass within the budgets, so that the bridge is never stuck for good.
func (g *Game) EntryOpen() bool {
	return g.winner == none && (g.Ticks() < g.window || g.Ticks() >= 2*g.window)
}

// CanClaim reports whether a claim of span is worth checking.
func (g *Game) CanClaim(span chain.Span) chain.Reason {
	switch {
	case !g.EntryOpen():
		return chain.Late
	case g.find(g.Root(span)) != none:
		return chain.Duplicate
	}
	return chain.OK
}

// CheckClaim checks a claim, whose effect is to add a root with the spans that it publishes.
func (g *Game) CheckClaim(span chain.Span, spans []chain.Span) (Effect, chain.Reason) {
	root := g.Root(span)
	if reason := g.CanClaim(span); reason != chain.OK {
		return nil, reason
	}
	if !FoldsTo(root, spans, g.Streamed) {
		return nil, chain.BadProof
	}
	return func(g *Game) {
		g.changes.Claims = append(g.changes.Claims, span)
		g.bisectRivals(root.Height, g.add(root, spans))
	}, chain.OK
}

// CanSplit reports whether a split of n is worth checking.
func (g *Game) CanSplit(n chain.Node) chain.Reason {
	if n.Height == 0 {
		return chain.Malformed
	}
	return g.due(n)
}

// CheckSplit checks a split, whose effect is to publish spans below a rivaled node
// whose halves the game lacks.
func (g *Game) CheckSplit(s chain.Split) (Effect, chain.Reason) {
	if reason := g.CanSplit(s.Node); reason != chain.OK {
		return nil, reason
	}
	if len(s.Spans) < 2 || !FoldsTo(s.Node, s.Spans, g.Streamed) {
		return nil, chain.BadProof
	}
	return func(g *Game) { g.bisect(s.Node.Height, g.find(s.Node), s.Spans) }, chain.OK
}

// FoldsTo reports whether some spans, all of one height, make up a node. Streams is as in trace.Fold.
func FoldsTo(n chain.Node, spans []chain.Span, streams bool) bool {
	span, ok := trace.Fold(n.Start, n.Height, spans, streams)
	return ok && span == n.Span
}

// bisect gives a rivaled node its two children, which may exist already, and
// goes on down wherever that makes rivals. Each child inherits its half of the
// published spans. They must never be looked up by span instead: effects are
// packed, so the same 32 bytes have other halves at another position.
func (g *Game) bisect(height int, id nodeID, spans []chain.Span) {
	n, half := g.node(height, id), len(spans)/2
	b := chain.Bisection{Node: n}
	b.Left, _ = trace.Fold(n.Start, height-1, spans[:half], g.Streamed) // the spans folded when they were published
	b.Right, _ = trace.Fold(n.Start+1<<(height-1), height-1, spans[half:], g.Streamed)
	g.changes.Bisections = append(g.changes.Bisections, b)
	left, right := g.addChildren(id, b, spans[:half], spans[half:])
	g.bisectRivals(height-1, left)
	g.bisectRivals(height-1, right)
}

// bisectRivals follows the adding of a node. If it has a rival, then so has the
// eldest node of its stretch. Any other rival was dealt with when it was made.
func (g *Game) bisectRivals(height int, id nodeID) {
	l := &g.levels[height]
	for _, id := range [...]nodeID{l.facts[id].eldest, id} {
		if s, spans := &l.states[id], l.published[id]; s.rivaled && !s.bisected() && len(spans) > 1 {
			g.bisect(height, id, spans)
		}
	}
}

// CanProve reports whether a proof of n is worth showing to the judge.
func (g *Game) CanProve(n chain.Node) chain.Reason {
	if n.Height != 0 {
		return chain.Malformed
	}
	return g.due(n)
}

// CheckProof checks that a leaf waits for a proof. The effect records that the judge
// agreed with it: its timer becomes infinite, and its rivals are refuted.
func (g *Game) CheckProof(n chain.Node) (Effect, chain.Reason) {
	if reason := g.CanProve(n); reason != chain.OK {
		return nil, reason
	}
	return func(g *Game) {
		g.markProved(g.find(n))
		g.changes.Proofs = append(g.changes.Proofs, n)
	}, chain.OK
}

// due reports whether n waits for a move: it is rivaled and childless, and
// neither it nor a rival is proved.
func (g *Game) due(n chain.Node) chain.Reason {
	if g.winner != none {
		return chain.Late
	}
	id := g.find(n)
	if id == none {
		return chain.UnknownNode
	}
	l := &g.levels[n.Height]
	switch s := &l.states[id]; {
	case !s.rivaled:
		return chain.Unrivaled
	case s.proved || s.bisected():
		return chain.Duplicate
	case l.states[l.facts[id].eldest].settled:
		return chain.Refuted
	}
	return chain.OK
}

// EndBlock follows a block's last move, and returns what the block changed. If
// the block is a tick, every node that stood without a rival when the block began
// gains one. Then a claim may win, after which nothing changes.
func (g *Game) EndBlock(tick bool) chain.GameChanges {
	changes := g.changes
	g.changes = chain.GameChanges{}
	if g.winner == none {
		g.advance(tick)
		g.winner = g.decide()
	}
	return changes
}

// decide picks the earliest claim whose total has reached the window. Failing
// that, once entry has closed, it picks the only claim that is not refuted.
func (g *Game) decide() nodeID {
	claims := g.claims().states
	standing, last := 0, none
	for id := range nodeID(len(claims)) {
		if claims[id].total(g.ticks) >= g.window {
			return id
		}
		if !claims[id].refuted {
			standing, last = standing+1, id
		}
	}
	if standing == 1 && !g.EntryOpen() {
		return last
	}
	return none
}

// Winner is the index in Claims of the confirmed claim, if there is one.
func (g *Game) Winner() (claim int, ok bool) { return int(g.winner), g.winner != none }

// Follow keeps a mirror of the ledger's oldest game, from the outcome of each block
// after the one that closed its epoch. A mirror holds no published spans, so it
// can be read but not played on. An error means that the mirror has missed a
// block or seen one twice, and is of no more use.
func (g *Game) Follow(b *chain.Block) error { return g.FollowChanges(b.Header, b.Outcome.Game) }

// FollowChanges is Follow for a game that need not be the oldest, given what a block did to it.
func (g *Game) FollowChanges(b chain.Header, changes chain.GameChanges) error {
	if reason := g.replay(changes); reason != chain.OK {
		return fmt.Errorf("the game of epoch %d cannot follow block %d: %w", g.epoch, b.Height, reason)
	}
	g.EndBlock(b.Tick)
	return nil
}

func (g *Game) replay(changes chain.GameChanges) chain.Reason {
	for _, span := range changes.Claims {
		if reason := g.CanClaim(span); reason != chain.OK {
			return reason
		}
		g.add(g.Root(span), nil)
	}
	for _, b := range changes.Bisections {
		if reason := g.CanSplit(b.Node); reason != chain.OK {
			return reason
		}
		g.addChildren(g.find(b.Node), b, nil, nil)
	}
	for _, n := range changes.Proofs {
		if reason := g.Prove(n); reason != chain.OK {
			return reason
		}
	}
	return chain.OK
}

// Play makes a move on trust, asking for neither a seat nor the judge's word.
// It passes over a move that is no part of this epoch's game.
func (g *Game) Play(move chain.Move) chain.Reason {
	switch m := move.(type) {
	case chain.Claim:
		if m.Epoch == g.epoch {
			return g.Claim(m.Span, m.Spans)
		}
	case chain.Split:
		if m.Node.Epoch == g.epoch {
			return g.Split(m)
		}
	case chain.Prove:
		if m.Node.Epoch == g.epoch {
			return g.Prove(m.Node)
		}
	}
	return chain.OK
}
