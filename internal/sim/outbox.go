package sim

import (
	"fmt"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
)

// subject is what a move is about, in a form that can be compared.
type subject struct {
	kind chain.Kind
	node chain.Node
}

func subjectOf(move chain.Move) subject {
	s := subject{kind: move.Kind()}
	switch m := move.(type) {
	case chain.Claim:
		s.node = chain.Node{Epoch: m.Epoch, Height: len(m.Path) + bits.Len(uint(len(m.Spans))) - 1, Span: m.Span}
	case chain.Split:
		s.node = m.Node
	case chain.Prove:
		s.node = m.Node
	case chain.PayPage:
		s.node.Epoch = m.Epoch
	}
	return s
}

func (s subject) String() string {
	if !s.kind.Game() || s.kind == chain.KindPayPage {
		return s.kind.String()
	}
	n := s.node
	return fmt.Sprintf("%s height %d, start %d, base %.3x, span %.12x", s.kind, n.Height, n.Start, n.Base[:], n.Span[:])
}

// outbox is a sender's memory of the moves that have had no answer yet.
type outbox struct {
	waiting map[subject]bool
	illegal bool // the ledger must refuse whatever is sent through it
}

func newOutbox() *outbox { return &outbox{waiting: map[subject]bool{}} }

// ticket is a move on its way through the pool.
type ticket struct {
	from  *outbox
	entry chain.Entry
}

// stamp makes a ticket for a move, unless one like it is waiting.
func (w *world) stamp(from *outbox, sender chain.Account, move chain.Move) (ticket, bool) {
	s := subjectOf(move)
	if from.waiting[s] {
		return ticket{}, false
	}
	from.waiting[s] = true
	w.salt++
	expiry := w.ledger.Height() + w.Constants.MoveLifetime
	return ticket{from, chain.Entry{Sender: keyOf(sender), Expiry: expiry, Salt: w.salt, Move: move}}, true
}

func (w *world) send(from *outbox, sender chain.Account, move chain.Move) {
	if t, ok := w.stamp(from, sender, move); ok {
		w.offer(t)
	}
}

func (w *world) offer(t ticket) {
	if t.from == w.defender.outbox {
		w.defender.pooled++
	}
	if reason := w.pool.Add(w.ledger, t.entry, t); reason != chain.OK {
		w.answered(t, reason)
	}
}

func (w *world) answered(t ticket, reason chain.Reason) {
	s := subjectOf(t.entry.Move)
	delete(t.from.waiting, s)
	if t.from == w.defender.outbox {
		w.defender.pooled--
	}
	w.auditAnswer(t.from, s, reason)
}
