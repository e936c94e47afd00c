package attack

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A seat cannot send a move. It can only back a node, and be asked for all that is due
// at or under it. A pass costs it credit, and it has one turn in a round. So a liar works
// its moves out first, backs exactly their nodes, and backs nothing once its turn has begun.
// The next round's turn then waits until the liar has seen the block and chosen again.

// way names one of a dishonest validator's two clients. Illegal moves have their
// own, since a wrong answer resets the connection, and would hold up the lies.
type way struct {
	signer  int
	illegal bool
}

// hand is the moves that one client is ready to give. The game bounds the legal
// ones, and illegalBlocks the others.
type hand struct {
	cards []card
	// coming counts the legal moves that are still being worked out.
	coming int
	// askedAfter is the height at which its last turn began.
	askedAfter uint64
}

// card is the answer to one question.
type card struct {
	taskKey
	squad *squad
	move  chain.Move
	dealt uint64 // at this height
	copy  bool   // It is a move of the true history.
}

// illegalBlocks is how long a liar waits to be asked a question that it means to answer wrongly.
const illegalBlocks = 3

func (c *campaign) hand(w way) *hand {
	if c.hands[w] == nil {
		c.hands[w] = new(hand)
	}
	return c.hands[w]
}

// idle reports whether a validator has no legal move to make, and so has its turn to spare.
func (c *campaign) idle(signer int) bool {
	h := c.hand(way{signer: signer})
	c.discardAnswered(h)
	return h.coming == 0 && len(h.cards) == 0
}

// withRoom returns the given signer if its backing can hold one more node, and otherwise
// the member of its squad who has the fewest moves to make. A few liars own far more nodes
// than the rest, and a move that is not backed cannot help to fill a block. A squad that copies
// keeps to its carriers, since its other members are racing.
func (c *campaign) withRoom(by signer) signer {
	load := func(member int) int {
		h := c.hand(way{signer: member})
		return h.coming + len(h.cards)
	}
	if !by.squad.copies() && load(by.member) >= seatwire.MaxNodes {
		by.member = slices.MinFunc(by.squad.members, func(a, b int) int { return load(a) - load(b) })
	}
	return by
}

// discardAnswered drops the moves that the game no longer needs. There are no receipts,
// so any other stays until a block holds it.
func (c *campaign) discardAnswered(h *hand) {
	h.cards = slices.DeleteFunc(h.cards, func(k card) bool {
		switch {
		case k.claim:
			return c.game.CanClaim(k.node.Span) != chain.OK
		case k.node.Height == 0:
			return c.game.CanProve(k.node) != chain.OK
		}
		return c.game.CanSplit(k.node) != chain.OK
	})
}

// deal takes the moves of an order's tasks, once all are worked out.
func (c *campaign) deal(o order, moves []chain.Move) {
	w := way{o.signer, !o.plays()}
	if w.illegal && !o.bare {
		w.signer = c.spoiler()
	}
	h := c.hand(w)
	for i, t := range o.tasks {
		if t.key != (taskKey{}) {
			h.cards = append(h.cards, card{t.key, o.squad, moves[i], c.height, t.copy})
		}
	}
	if !w.illegal {
		h.coming -= len(moves)
	}
}

// spoiler picks a validator to give wrong answers. Any seat may be asked about any node.
func (c *campaign) spoiler() int {
	signer := len(c.ours) - 1
	for signer > 0 && !c.idle(signer) {
		signer--
	}
	return signer
}

// Leech says whether every liar is to back, besides its own moves, the largest that any of them holds.
// The leader then reads up to 199 copies of each, and that holds its clock back.
func (a *Attacker) Leech(on bool) { a.update(func() { a.leeching = on }) }

// bait returns those moves. They are chosen once in a block, so that all the liars back the same.
func (c *campaign) bait() []card {
	if c.baitedAt < c.height {
		var all []card
		for w, h := range c.hands {
			if !w.illegal {
				c.discardAnswered(h)
				all = append(all, h.cards...)
			}
		}
		all = slices.DeleteFunc(all, func(k card) bool { return k.claim || k.copy })
		slices.SortFunc(all, func(a, b card) int { return chain.Size(b.move) - chain.Size(a.move) })
		c.baited = all[:min(len(all), seatwire.MaxNodes)]
		if len(all) > 0 {
			c.baitedAt = c.height
		}
	}
	return c.baited
}

// backing is what a client should back now.
func (c *campaign) backing(w way, leeching bool) seatwire.Backing {
	h := c.hand(w)
	if w.illegal {
		h.cards = slices.DeleteFunc(h.cards, func(k card) bool { return c.height >= k.dealt+illegalBlocks })
	} else {
		c.discardAnswered(h)
	}
	b := seatwire.Backing{Epoch: c.close.Epoch, Start: c.close.Start, Inbox: c.close.Inbox}
	if !w.illegal && len(h.cards) == 0 && c.races(w.signer) {
		b.Nodes = []chain.Node{c.game.Root(c.truth.span)}
		return b
	}
	cards := h.cards
	if leeching && !w.illegal {
		cards = slices.Concat(cards, c.bait())
	}
	if len(cards) == 0 || h.askedAfter >= c.height || w.illegal && !c.idle(w.signer) {
		return seatwire.Backing{}
	}
	for _, k := range cards {
		n := k.node
		if k.copy && len(h.cards) > seatwire.MaxNodes {
			n = c.game.Root(c.truth.span) // which stands for them all
		}
		if len(b.Nodes) < seatwire.MaxNodes && !slices.Contains(b.Nodes, n) {
			b.Nodes = append(b.Nodes, n)
		}
	}
	return b
}

// answer gives a client's move for a question that came after the block at a height.
// Working it out may take a replay, so that is left to the caller.
func (c *campaign) answer(w way, name chain.Name, height uint64) (func() chain.Move, bool) {
	h := c.hand(w)
	h.askedAfter = max(h.askedAfter, height)
	i := slices.IndexFunc(h.cards, func(k card) bool { return k.name() == name })
	if i < 0 && (w.illegal || name.Kind == chain.KindClaim) {
		return nil, false
	}
	if i < 0 {
		return c.unheld(w.signer, name)
	}
	k := h.cards[i]
	if w.illegal {
		k.squad.outcome.WrongAnswers++
		h.cards = slices.Delete(h.cards, i, i+1)
	} else if k.claim && !k.copy {
		k.squad.claiming = true
	}
	return func() chain.Move { return k.move }, true
}

// unheld answers about a node for which a liar holds no move of its own: as a leech, or as a racer.
func (c *campaign) unheld(member int, name chain.Name) (func() chain.Move, bool) {
	i := slices.IndexFunc(c.baited, func(k card) bool { return k.name() == name })
	if i < 0 {
		return c.raceFor(member, name.Node)
	}
	move := c.baited[i].move
	return func() chain.Move { return move }, true
}
