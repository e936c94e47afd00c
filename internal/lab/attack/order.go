package attack

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// order is some moves for one key to make. The legal moves of a dispute go into its
// hand, and all others to the public port. An illegal one with a key goes both ways.
type order struct {
	squad  *squad
	signer int
	tasks  []task

	// stamp fills these in.
	campaign *campaign // which takes the answers
	expiry   uint64    // unless it is set

	illegal bool // the ledger must refuse them all
	bare    bool // take back all free stake first, and restore it afterwards
}

// task is a move that has yet to be worked out, which may take a replay.
type task struct {
	key  taskKey
	move func() chain.Move
	copy bool // It is a move of the true history.
}

// taskKey names a claim, or the answer to a node. It is zero for a task that
// only the public port gets.
type taskKey struct {
	node  chain.Node
	claim bool
}

// name is the question that the task answers.
func (k taskKey) name() chain.Name {
	switch {
	case k.claim:
		return chain.NameOf(chain.Claim{Epoch: k.node.Epoch, Span: k.node.Span})
	case k.node.Height == 0:
		return chain.NameOf(chain.Prove{Node: k.node})
	}
	return chain.NameOf(chain.Split{Node: k.node})
}

// plays reports whether the order is for legal moves of a dispute.
func (o order) plays() bool { return !o.illegal && o.tasks[0].key != taskKey{} }

func ready(moves ...chain.Move) []task {
	tasks := make([]task, len(moves))
	for i, m := range moves {
		tasks[i].move = func() chain.Move { return m }
	}
	return tasks
}

// batch gathers each signer's tasks into one order.
type batch struct {
	orders []order
	index  map[signer]int
}

type signer struct {
	squad  *squad
	member int
}

func (c *campaign) enqueue(b *batch, by signer, key taskKey, h strategy.History) {
	if c.ordered[key] {
		return
	}
	c.ordered[key] = true
	c.hand(way{signer: by.member}).coming++
	if _, ok := b.index[by]; !ok {
		if b.index == nil {
			b.index = map[signer]int{}
		}
		b.index[by], b.orders = len(b.orders), append(b.orders, order{squad: by.squad, signer: by.member})
	}
	o := &b.orders[b.index[by]]
	o.tasks = append(o.tasks, c.task(key, h))
}

func (c *campaign) task(key taskKey, h strategy.History) task {
	l, lying := h.(*lie)
	return task{key: key, copy: !lying, move: func() chain.Move {
		switch {
		case !key.claim:
			return strategy.Answer(c.constants, key.node, h)
		case lying:
			claim := l.claim
			claim.Epoch = key.node.Epoch // A lie may be forged before its game has an id.
			return claim
		}
		return strategy.Claim(c.constants, key.node.Epoch, h)
	}}
}

// stamp makes orders ready to leave the campaign.
func (c *campaign) stamp(orders []order) []order {
	orders = slices.DeleteFunc(orders, func(o order) bool { return len(o.tasks) == 0 })
	for i := range orders {
		o := &orders[i]
		o.campaign, o.expiry = c, cmp.Or(o.expiry, expiry(c.constants, c.height))
	}
	return orders
}

// answered takes the public port's answer to one move of an order.
func (c *campaign) answered(o order, m chain.Move, reason chain.Reason) {
	s := o.squad
	if reason != chain.OK {
		s.outcome.Refused[reason]++
	} else if o.illegal {
		s.note("the ledger took a %s that was meant to be illegal", m.Kind())
	}
	if page, ok := m.(chain.PayPage); ok && s.outcome.Won && (reason == chain.OK || reason == chain.Duplicate) {
		s.outcome.Stolen += c.truth.loot(page)
	}
}
