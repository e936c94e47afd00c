// Package game is one epoch's dispute: all claims against all, on one graph.
//
// A node says what a stretch of the history holds, given everything before it.
// It has no author, so equal statements merge, whoever makes them. Nodes that
// give different answers to the same question are rivals. A rivaled node can
// be bisected into its halves or, if it is a single leaf, proved to the judge.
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
// This file holds the rules, and timers.go the arithmetic. Seats, bonds and the
// judge are the ledger's business. A Game may be read by many goroutines at
// once, but not while it is changed.
package game

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// Game is the graph of one epoch. The ledger's quota of N claims bounds it to
// 4N nodes at each height.
type Game struct {
	epoch  uint64
	start  chain.Hash
	window uint64
	levels []level // by height; the last holds the claims, oldest first
	clock
	trial *trial // nil outside Begin and Rollback
}

// New returns a game without claims, about a history of 2^traceBits leaves
// from the state start.
func New(epoch uint64, start chain.Hash, traceBits int, window uint64) *Game {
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

// Claim adds a root.
func (g *Game) Claim(span chain.Hash) chain.Reason {
	root := g.Root(span)
	switch {
	case !g.EntryOpen():
		return chain.Late
	case g.find(root) != none:
		return chain.Duplicate
	}
	g.add(root)
	return chain.OK
}

// CanBisect reports whether a bisection of n is worth checking.
func (g *Game) CanBisect(n chain.Node) chain.Reason {
	if n.Height == 0 {
		return chain.Malformed
	}
	_, reason := g.due(n)
	return reason
}

// Bisect gives a rivaled node its two children, which may exist already.
func (g *Game) Bisect(b chain.Bisect) chain.Reason {
	n := b.Node
	if n.Height == 0 {
		return chain.Malformed
	}
	id, reason := g.due(n)
	if reason != chain.OK {
		return reason
	}
	if span, ok := trace.Join(n.Start, n.Height, b.Left, b.Right); !ok || span != n.Span {
		return chain.BadProof
	}
	left, right := b.Children()
	l, r := g.add(left), g.add(right)
	parent := g.edit(n.Height, id)
	parent.left, parent.right = l, r
	return chain.OK
}

// CanProve reports whether a proof of n is worth showing to the judge.
func (g *Game) CanProve(n chain.Node) chain.Reason {
	if n.Height != 0 {
		return chain.Malformed
	}
	_, reason := g.due(n)
	return reason
}

// Prove records that the judge agreed with a rivaled leaf. Its timer becomes
// infinite, and its rivals are refuted.
func (g *Game) Prove(n chain.Node) chain.Reason {
	if reason := g.CanProve(n); reason != chain.OK {
		return reason
	}
	g.edit(0, g.find(n)).proved = true
	return chain.OK
}

// due finds n if it waits for a move: it is rivaled, childless and unproved.
func (g *Game) due(n chain.Node) (nodeID, chain.Reason) {
	if g.winner != none {
		return none, chain.Late
	}
	id := g.find(n)
	if id == none {
		return none, chain.UnknownNode
	}
	switch s := &g.levels[n.Height].states[id]; {
	case !s.rivaled:
		return none, chain.Unrivaled
	case s.proved || s.bisected():
		return none, chain.Duplicate
	}
	return id, chain.OK
}

// EndBlock follows a block's last move. If the block is a tick, every node that
// stood without a rival when the block began gains one. Then a claim may win,
// after which nothing changes.
func (g *Game) EndBlock(tick bool) {
	if g.winner != none {
		return
	}
	g.advance(tick)
	g.winner = g.decide()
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

// Follow keeps a mirror of the ledger's game. It applies a committed block's
// moves for this epoch and ends the block. An error means that the mirror has
// missed a block or seen one twice, and is of no more use.
func (g *Game) Follow(b *chain.Block) error {
	for _, e := range b.Entries {
		if reason := g.Play(e.Move); reason != chain.OK {
			return fmt.Errorf("the game of epoch %d refuses a %s in block %d: %w", g.epoch, e.Move.Kind(), b.Height, reason)
		}
	}
	g.EndBlock(b.Outcome.Tick)
	return nil
}

// Play makes a move on trust, asking for neither a seat nor the judge's word.
// It passes over a move that is no part of this epoch's game.
func (g *Game) Play(move chain.Move) chain.Reason {
	switch m := move.(type) {
	case chain.Claim:
		if m.Epoch == g.epoch {
			return g.Claim(m.Span)
		}
	case chain.Bisect:
		if m.Node.Epoch == g.epoch {
			return g.Bisect(m)
		}
	case chain.Prove:
		if m.Node.Epoch == g.epoch {
			return g.Prove(m.Node)
		}
	}
	return chain.OK
}
