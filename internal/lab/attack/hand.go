package attack

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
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

// shared reports whether any liar may make the move. A claim needs its maker's bond, and copies are a race.
func (k card) shared() bool { return !k.claim && !k.copy }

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
	return h.coming == 0 && len(h.cards) == 0
}

// needless reports whether the game can do without a move. There are no receipts,
// so any other stays in a hand until a block holds it.
func (c *campaign) needless(k card) bool {
	switch {
	case k.claim:
		return c.game.CanClaim(k.node.Span) != chain.OK
	case k.node.Height == 0:
		return c.game.CanProve(k.node) != chain.OK
	}
	return c.game.CanSplit(k.node) != chain.OK
}

// deal takes the moves of an order's tasks, once all are worked out.
func (c *campaign) deal(o order, moves []chain.Move) {
	w := way{o.signer, !o.plays()}
	if w.illegal && !o.bare {
		w.signer = c.spoiler()
	}
	h := c.hand(w)
	var cards []card
	for i, t := range o.tasks {
		if t.key != (taskKey{}) {
			cards = append(cards, card{t.key, o.squad, moves[i], c.height, t.copy})
		}
	}
	if !w.illegal {
		h.coming -= len(moves)
		cards = slices.DeleteFunc(cards, c.needless)
		if !o.squad.Fill {
			c.ration.add(c.constants, cards)
		}
	}
	h.cards = append(h.cards, cards...)
}

// redeal follows each block. It drops the moves that are done with, and deals the shared ones out
// afresh. A flooded seat loses many turns, and a move that stayed with it would hold up all those below.
func (c *campaign) redeal() {
	var shared []card
	for w, h := range c.hands {
		h.cards = slices.DeleteFunc(h.cards, func(k card) bool {
			switch {
			case w.illegal:
				return c.height >= k.dealt+illegalBlocks
			case c.needless(k):
				return true
			case k.shared():
				shared = append(shared, k)
			}
			return k.shared()
		})
	}
	slices.SortFunc(shared, func(a, b card) int {
		return cmp.Or(b.node.Height-a.node.Height, bytes.Compare(a.node.Span[:], b.node.Span[:]), bytes.Compare(a.node.Base[:], b.node.Base[:]))
	})
	for i, k := range shared {
		h := c.hand(way{signer: inTurn(k.squad.players(), i+int(c.height))})
		h.cards = append(h.cards, k)
	}
	offered := c.volley(shared)
	c.ration = newRation()
	c.ration.add(c.constants, offered)
}

// ration is the shared moves that the liars offer in one round. They keep the rest back.
//
// Each split makes others due, so liars who went down as fast as they could would end with too few
// moves at a time to fill a block. And a block that has both splits and proofs wastes some of each, since
// the first fill it by their number and the second by their size. So they offer the highest
// moves first, up to a lane and a half, of which the half is for seats that miss their turn.
type ration struct {
	moves  map[taskKey]chain.Move
	size   uint64 // It is the sum of their sizes.
	weight int    // It is the sum of their questions' weights.
	bait   []card // Leeches back these, which are the largest of the first that were added.
}

func newRation() ration { return ration{moves: map[taskKey]chain.Move{}} }

// dawdledWeight stops the clock of a replica that hears the seats for 0.6 of a block. That was the best for the greedy liars of package hearing.
const dawdledWeight = 2_640_000

// add takes as many of some cards' shared moves as there is room for.
func (r *ration) add(c chain.Constants, cards []card) {
	var added []card
	for _, k := range cards {
		spent := k.squad.uses(Dawdle) && r.weight >= dawdledWeight
		if k.shared() && !spent && (k.squad.Fill || !c.LaneFull(uint64(len(r.moves))*2/3, r.size*2/3)) {
			r.weight += worklist.Weight(c, chain.NameOf(k.move))
			r.moves[k.taskKey], r.size = k.move, r.size+uint64(chain.Size(k.move))
			added = append(added, k)
		}
	}
	if len(r.bait) == 0 {
		slices.SortStableFunc(added, func(a, b card) int { return chain.Size(b.move) - chain.Size(a.move) })
		r.bait = added[:min(len(added), seatwire.MaxNodes)]
	}
}

func (r *ration) keepsBack(k card) bool { return k.shared() && r.moves[k.taskKey] == nil }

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

// backing is what a client should back now.
func (c *campaign) backing(w way, leeching bool) seatwire.Backing {
	h := c.hand(w)
	b := seatwire.Backing{Epoch: c.close.Epoch, Start: c.close.Start, Inbox: c.close.Inbox}
	if !w.illegal && len(h.cards) == 0 && c.races(w.signer) {
		b.Nodes = []chain.Node{c.game.Root(c.truth.span)}
		return b
	}
	if h.askedAfter >= c.height || w.illegal && !c.idle(w.signer) {
		return seatwire.Backing{}
	}
	cards := h.cards
	if !w.illegal {
		cards = slices.DeleteFunc(slices.Clone(cards), c.ration.keepsBack)
	}
	if leeching && !w.illegal {
		cards = append(cards, c.ration.bait...)
	}
	if len(cards) == 0 {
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

// unheld answers about a node whose move is not in a liar's hand: for another liar, or as a racer.
func (c *campaign) unheld(member int, name chain.Name) (func() chain.Move, bool) {
	if move, ok := c.ration.moves[taskKey{node: name.Node}]; ok {
		return func() chain.Move { return move }, true
	}
	return c.raceFor(member, name.Node)
}
