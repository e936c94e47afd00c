package attack

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// order is some moves for one key to sign and send.
type order struct {
	squad  *squad
	signer int
	tasks  []task

	// stamp fills these in.
	campaign *campaign // which takes the answers
	height   uint64    // of the block after which it was given
	expiry   uint64    // unless it is set

	illegal bool // the ledger must refuse them all
	bare    bool // take back all free stake first, and restore it afterwards
}

// task is a move that has yet to be worked out, which may take a replay.
type task struct {
	key  taskKey
	move func() chain.Move
}

// taskKey names a claim, or the answer to a node. It is zero for a task that is
// tried only once.
type taskKey struct {
	node  chain.Node
	claim bool
}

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

func (c *campaign) isSent(key taskKey) bool { return c.sent[key] >= c.height }

func (c *campaign) enqueue(b *batch, by signer, key taskKey, h strategy.History) {
	if c.isSent(key) {
		return
	}
	c.sent[key] = math.MaxUint64
	if _, ok := b.index[by]; !ok {
		if b.index == nil {
			b.index = map[signer]int{}
		}
		b.index[by], b.orders = len(b.orders), append(b.orders, order{squad: by.squad, signer: by.member})
	}
	o := &b.orders[b.index[by]]
	o.tasks = append(o.tasks, task{key, func() chain.Move {
		if key.claim {
			return strategy.Claim(c.constants, key.node.Epoch, h)
		}
		return strategy.Answer(c.constants, key.node, h)
	}})
}

// stamp makes orders ready to leave the campaign.
func (c *campaign) stamp(orders []order) []order {
	orders = slices.DeleteFunc(orders, func(o order) bool { return len(o.tasks) == 0 })
	for i := range orders {
		o := &orders[i]
		o.campaign, o.height, o.expiry = c, c.height, cmp.Or(o.expiry, expiry(c.constants, c.height))
	}
	return orders
}

// answered takes the ledger's answer to one task of an order.
func (c *campaign) answered(o order, t task, m chain.Move, reason chain.Reason) {
	s := o.squad
	if reason != chain.OK {
		s.outcome.Refused[reason]++
	} else if o.illegal {
		s.note("the ledger took a %s that was meant to be illegal", m.Kind())
	}
	if page, ok := m.(chain.PayPage); ok && s.outcome.Won && (reason == chain.OK || reason == chain.Duplicate) {
		s.outcome.Stolen += c.truth.loot(page)
	}
	switch reason {
	case chain.Busy, chain.Expired, chain.FarExpiry, chain.Unbonded, chain.UnknownNode, chain.Unrivaled:
		c.sent[t.key] = o.height
	default: // it is done, or never can be
	}
}
