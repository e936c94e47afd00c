package pool

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ledger"
)

// maxWaste bounds the bytes of one sender's bad proofs that are checked for
// one block. The rest of its queue is then refused as busy, unread, so that
// garbage cannot slow the block. An honest sender never has a bad proof.
const maxWaste = 512 << 10

type builder[T any] struct {
	ledger  *ledger.Ledger
	draft   *ledger.Draft
	answers []Answer[T]
	early   []waiting[T] // pages that have left their queues unanswered
}

// place tries moves in order, and notes those that the block does not take.
func (b *builder[T]) place(entries []chain.Entry, leftOut map[chain.Name]chain.Reason) {
	for _, e := range entries {
		if reason := b.draft.Try(e); reason != chain.OK {
			leftOut[chain.NameOf(e.Move)] = reason
		}
	}
}

// serve gives a class's senders one slot each in turn, until the block is full
// or none has a move that fits. The next block starts where this one stopped.
func (b *builder[T]) serve(c *class[T], full func() bool) {
	var finished []*queue[T]
	for len(c.turns) > 0 && !full() {
		q := c.turns[0]
		c.turns = c.turns[1:]
		if b.takeTurn(c, q) {
			c.turns = append(c.turns, q)
		} else {
			finished = append(finished, q)
		}
	}
	c.turns = append(finished, c.turns...)
	c.tidy()
}

// takeTurn tries a sender's moves in order, and reports whether one took a slot.
func (b *builder[T]) takeTurn(c *class[T], q *queue[T]) bool {
	for len(q.moves) > 0 {
		w := q.moves[0]
		q.moves[0] = waiting[T]{}
		q.moves = q.moves[1:]

		reason := chain.Busy
		if q.wasted <= maxWaste {
			reason = b.draft.Try(w.entry)
			// A move may be waiting for a later one of this block, such as the lie
			// that it answers. So it gets one more try, after all the others.
			putOff := !w.putOff && (reason == chain.Unrivaled || reason == chain.UnknownNode)
			if w.putOff = w.putOff || putOff; putOff || reason == chain.Busy {
				q.held = append(q.held, w)
				continue
			}
		}
		c.release(q, w)
		if reason == chain.Early && w.entry.Move.Kind() == chain.KindPayPage {
			b.early = append(b.early, w)
			continue
		}
		b.answer(w, reason)
		switch reason {
		case chain.OK:
			return true
		case chain.BadProof:
			q.wasted += chain.Size(w.entry.Move)
		}
	}
	return false
}

// dismissUnseated refuses the moves of those who have left their seats. Behind
// a full lane their turn might not come, and their queues would pile up.
func (b *builder[T]) dismissUnseated(c *class[T], reason chain.Reason) {
	for _, q := range c.turns {
		if b.ledger.Seated(q.sender) {
			continue
		}
		for _, w := range q.moves {
			c.release(q, w)
			b.answer(w, reason)
		}
		q.moves = nil
	}
	c.tidy()
}

func (b *builder[T]) answer(w waiting[T], reason chain.Reason) {
	receipt := chain.Receipt{Reason: reason}
	if reason == chain.OK {
		receipt.Height = b.ledger.Height() + 1
	}
	b.answers = append(b.answers, Answer[T]{w.ticket, receipt})
}
