package worklist

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// Slot numbers what a list asks for, in the same way at every replica: first a claim from each of its
// seats, then a vote of each kind from each if the chain has votes, then the due nodes of each game, and last the pages.
type Slot int32

// None is no slot.
const None Slot = game.NoWork

// Index looks things up in a list. It never changes.
type Index struct {
	*List
	questions []question // There is one for each slot.
	firstDue  Slot
	firstPage Slot
	slots     map[chain.Name]Slot // It leaves out the claims, which are named by their seats.
	seats     map[chain.Key]Slot
	games     map[uint64]*Game
	children  map[chain.Node]*Game // by the claims on which they build
	ends      map[uint64]chain.StateRoot
	claims    map[chain.Node]claim
}

type question struct {
	name          chain.Name
	before, topic Slot
}

type claim struct {
	total uint64
	last  Slot
}

// NewIndex takes a list that Of or Read has returned.
func NewIndex(l *List) *Index {
	x := &Index{
		List: l, slots: map[chain.Name]Slot{}, seats: map[chain.Key]Slot{},
		games: map[uint64]*Game{}, children: map[chain.Node]*Game{}, ends: map[uint64]chain.StateRoot{}, claims: map[chain.Node]claim{},
	}
	for i, s := range l.Seats {
		x.seats[s.Owner] = Slot(i)
		x.questions = append(x.questions, question{chain.Name{Kind: chain.KindClaim}, None, Slot(i)})
	}
	if l.Votes != nil {
		for range int(voteKinds) * len(l.Seats) {
			x.questions = append(x.questions, question{chain.Name{Kind: chain.KindTally}, None, x.Len()})
		}
	}
	x.firstDue = x.Len()
	for i := range l.Games {
		x.addGame(&l.Games[i])
	}
	x.firstPage = x.Len()
	for _, p := range l.Payouts {
		x.ends[p.Epoch] = p.End
		for _, page := range p.Pages {
			x.add(question{chain.NameOf(chain.PayPage{Epoch: p.Epoch, Number: page}), None, x.Len()})
		}
	}
	return x
}

func (x *Index) add(q question) {
	x.slots[q.name] = x.Len()
	x.questions = append(x.questions, q)
}

func (x *Index) addGame(g *Game) {
	x.games[g.Epoch], x.children[g.Parent] = g, g
	first := x.Len()
	slotOf := func(pointer int32) Slot {
		if pointer == game.NoWork {
			return None
		}
		return first + Slot(pointer)
	}
	eldest := map[chain.Node]Slot{} // These leaves have no span.
	for _, n := range g.Due {
		q := question{chain.Name{Kind: chain.KindSplit, Node: n.Node}, slotOf(n.Before), x.Len()}
		if n.Height == 0 {
			place := n.Node
			place.Span = chain.Span{}
			if _, seen := eldest[place]; !seen {
				eldest[place] = x.Len()
			}
			q.name.Kind, q.topic = chain.KindProve, eldest[place]
		}
		x.add(q)
	}
	root := g.Root(chain.Span{})
	for _, c := range g.Claims {
		root.Span = c.Span
		x.claims[root] = claim{c.Total, slotOf(c.Last)}
	}
}

// Len counts the slots.
func (x *Index) Len() Slot { return Slot(len(x.questions)) }

// FirstPage is the slot from which on all are for pages.
func (x *Index) FirstPage() Slot { return x.firstPage }

// Name is that of the move which a slot asks for. For a seat's slot it holds only the kind.
func (x *Index) Name(s Slot) chain.Name { return x.questions[s].name }

// Topic is the slot that stands for all which one answer settles. A proof refutes its leaf's rivals, so those share one.
func (x *Index) Topic(s Slot) Slot { return x.questions[s].topic }

// Find returns the slot of a split, a proof or a page, if that is due.
func (x *Index) Find(name chain.Name) (Slot, bool) {
	s, ok := x.slots[name]
	return s, ok
}

// SeatOf returns the slot for a seat's claim, which is also the seat's index in Seats.
func (x *Index) SeatOf(owner chain.Key) (Slot, bool) {
	s, ok := x.seats[owner]
	return s, ok
}

// Game returns the game that moves name by an epoch, or nil.
func (x *Index) Game(epoch uint64) *Game { return x.games[epoch] }

// Total returns a claim's total, if its game has that claim.
func (x *Index) Total(root chain.Node) (total uint64, exists bool) {
	c, exists := x.claims[root]
	return c.total, exists
}

// Under lists, once each, the slots that are due at or under some nodes. A node that is neither a claim nor due has none.
func (x *Index) Under(nodes []chain.Node) (due []Slot) {
	listed := make([]bool, x.firstPage)
	// The chains of pointers form a tree, so a walk may stop where it meets an earlier one.
	for _, n := range nodes {
		c, exists := x.claims[n]
		for s := c.last; exists && s != None && !listed[s]; s = x.questions[s].before {
			due, listed[s] = append(due, s), true
		}
	}
	for _, n := range nodes {
		name := chain.Name{Kind: chain.KindSplit, Node: n}
		if n.Height == 0 {
			name.Kind = chain.KindProve
		}
		if s, ok := x.slots[name]; ok && !listed[s] {
			due, listed[s] = append(due, s), true
		}
	}
	return due
}

// LongestTurn is the most open questions that a seat can be asked if it backs one claim in each game, apart from those claims.
func (x *Index) LongestTurn(open func(Slot) bool) (questions int) {
	chains := make([]int, x.firstPage) // So many are open at and before each slot.
	s := x.firstDue
	for i := range x.Games {
		longest := 0
		for range x.Games[i].Due {
			if before := x.questions[s].before; before != None {
				chains[s] = chains[before]
			}
			if open(s) {
				chains[s]++
			}
			longest, s = max(longest, chains[s]), s+1
		}
		questions += longest
	}
	for ; s < x.Len(); s++ {
		if open(s) {
			questions++
		}
	}
	return questions
}
