package pool

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ledger"
)

// maxWaste bounds the bytes of one sender's false pages that are checked for
// one block. The rest of its queue is then refused as busy, unread, so that
// garbage cannot slow the block. An honest sender never has a false page.
const maxWaste = 512 << 10

type builder[T any] struct {
	ledger  *ledger.Ledger
	draft   *ledger.Draft
	answers []Answer[T]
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
			if reason = b.draft.Try(w.entry); reason == chain.Busy {
				q.held = append(q.held, w)
				continue
			}
		}
		c.release(q, w)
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

func (b *builder[T]) answer(w waiting[T], reason chain.Reason) {
	receipt := chain.Receipt{Reason: reason}
	switch reason {
	case chain.OK:
		receipt.Height = b.ledger.Height() + 1
	case chain.Duplicate:
		if !w.entry.Move.Kind().Game() {
			receipt.Height = b.ledger.AppliedAt(w.entry.ID(b.ledger.ID()))
		}
	}
	b.answers = append(b.answers, Answer[T]{w.ticket, receipt})
}
