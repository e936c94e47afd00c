package sim

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
)

// describeMove says what a move is about, for a person who reads a replay.
func describeMove(name chain.Name) string {
	switch n := name.Node; name.Kind {
	case chain.KindClaim:
		return fmt.Sprintf("claim of span %.12x", n.Span[:])
	case chain.KindSplit, chain.KindProve:
		return fmt.Sprintf("%s height %d, start %d, base %.3x, span %.12x", name.Kind, n.Height, n.Start, n.Base[:], n.Span[:])
	}
	return name.Kind.String()
}

// outbox is a sender's memory of the moves that have had no answer yet.
type outbox struct {
	waiting map[chain.Name]bool
	illegal bool // the ledger must refuse whatever is sent through it
}

func newOutbox() *outbox { return &outbox{waiting: map[chain.Name]bool{}} }

// ticket is a move on its way through the pool.
type ticket struct {
	from  *outbox
	entry chain.Entry
}

// stamp makes a ticket for a move, unless one like it is waiting.
func (w *world) stamp(from *outbox, sender chain.Account, move chain.Move) (ticket, bool) {
	s := chain.NameOf(move)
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
	s := chain.NameOf(t.entry.Move)
	delete(t.from.waiting, s)
	if t.from == w.defender.outbox {
		w.defender.pooled--
	}
	w.auditAnswer(t.from, s, reason)
}
