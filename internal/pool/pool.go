// Package pool holds the moves that wait for a block, and builds blocks from them.
//
// Two things matter. A block whose game lane is not full must hold every valid
// game move that was waiting, or a tick would pass unfairly. And no sender may
// keep out another for free: in the game lane each has a bounded queue of its own
// and they take turns, and in the users' lane they bid (users.go).
//
// The pool never compares one sender's moves with another's. If it dropped the
// honest copy of a move because an attacker's copy was waiting, and that copy
// then failed, the attacker would censor for free. Duplicates are found only
// when the block is built, once the first copy has been applied.
package pool

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ledger"
)

// Pool is not safe for concurrent use. T is whatever the caller needs to
// deliver an answer.
type Pool[T any] struct {
	// In the order in which they are served. Payouts go ahead of the dispute:
	// they are few, and a block that they fill is not a tick.
	seatPages   *class[T]
	publicPages *class[T]
	disputes    *class[T]
	users       *userLane[T]

	held uint64 // the epoch whose end state the next block is to record

	pulled struct {
		pages, disputes []chain.Entry
		leftOut         map[chain.Name]chain.Reason
	}
}

// Answer is the receipt for a move that has left the pool, without its id:
// hashing fifty copies of every proof would hold up the block.
type Answer[T any] struct {
	Ticket  T
	Receipt chain.Receipt
}

// New returns an empty pool.
func New[T any](c chain.Constants) *Pool[T] {
	// A seat's queue holds several lanes' worth, and no seat can take room from another:
	// there is enough for those who hold the seats, and for those who held them a block ago.
	seat := limits{senderMoves: 8192, senderBytes: 12 << 20, shared: 2 * int(c.Seats) * 8192}
	return &Pool[T]{
		seatPages:   newClass[T](seat),
		publicPages: newClass[T](limits{senderMoves: 2048, senderBytes: 8 << 20, shared: 8192}),
		disputes:    newClass[T](seat),
		users:       newUserLane[T](),
	}
}

// Add keeps a move for a later Build, which will answer it, or refuses it now.
// A refusal is judged against l, and is only as current as l is.
func (p *Pool[T]) Add(l *ledger.Ledger, e chain.Entry, ticket T) chain.Reason {
	if reason := l.Screen(e); reason != chain.OK {
		return reason
	}
	w := waiting[T]{entry: e, ticket: ticket}
	var added bool
	switch kind := e.Move.Kind(); {
	case kind == chain.KindPayPage && l.Seated(e.Sender):
		added = p.seatPages.add(e.Sender, w)
	case kind == chain.KindPayPage:
		// Keys without accounts cost nothing, so they all share the zero key's queue.
		account, _ := l.Account(e.Sender)
		added = p.publicPages.add(account.Key, w)
	case kind.Game():
		added = p.disputes.add(e.Sender, w)
	default:
		return p.users.add(l, e, ticket)
	}
	if !added {
		return chain.Busy
	}
	return chain.OK
}

// Record has the blocks to come record the state after an epoch. The caller
// vouches that a majority of the replicas holds it.
func (p *Pool[T]) Record(epoch uint64) { p.held = epoch }

// Pull gives the next Build the moves that the leader has pulled from the seats.
func (p *Pool[T]) Pull(pages, disputes []chain.Entry) {
	p.pulled.pages, p.pulled.disputes = pages, disputes
}

// LeftOut gives the reason for each pulled move that the last Build did not take.
func (p *Pool[T]) LeftOut() map[chain.Name]chain.Reason { return p.pulled.leftOut }

// Build drafts the next block, leaving l unchanged. The moves that it answers
// leave the pool. No answer is true until the block is committed; if it never
// is, the caller must send those moves again.
func (p *Pool[T]) Build(l *ledger.Ledger, timeMillis int64) (*chain.Block, []Answer[T]) {
	b := builder[T]{ledger: l, draft: l.Draft()}
	b.draft.Record(p.held)
	p.pulled.leftOut = map[chain.Name]chain.Reason{}
	b.place(p.pulled.pages, p.pulled.leftOut)
	b.dismissUnseated(p.seatPages, chain.Busy) // a page needs no seat, and can be sent again
	b.dismissUnseated(p.disputes, chain.Unbonded)
	b.serve(p.seatPages, b.draft.LaneFull)
	b.serve(p.publicPages, b.draft.LaneFull)
	b.place(p.pulled.disputes, p.pulled.leftOut)
	b.serve(p.disputes, b.draft.LaneFull)
	b.serve(p.disputes, b.draft.LaneFull) // those that were put off
	b.answers = append(b.answers, p.users.fill(l, b.draft)...)
	block := b.draft.Finish(timeMillis)
	for _, w := range b.early {
		if !p.keepPage(l, w, block.Outcome.Confirmed) {
			b.answer(w, chain.Early)
		}
	}
	return block, b.answers
}

// keepPage lets a page that came too early wait for the next block, if this one
// confirms its epoch. It is then paid whatever has become of its sender.
func (p *Pool[T]) keepPage(l *ledger.Ledger, w waiting[T], confirmed *chain.Confirmation) bool {
	page, _ := w.entry.Move.(chain.PayPage)
	return confirmed != nil && confirmed.Epoch == page.Epoch && p.Add(l, w.entry, w.ticket) == chain.OK
}

// Drain empties the pool, and returns the tickets of the moves that waited.
func (p *Pool[T]) Drain() []T {
	tickets := p.users.drain()
	for _, c := range p.classes() {
		c.remove(func(w waiting[T]) bool {
			tickets = append(tickets, w.ticket)
			return true
		})
	}
	return tickets
}

// Len is how many moves wait.
func (p *Pool[T]) Len() int {
	n := len(p.users.byID)
	for _, c := range p.classes() {
		n += c.moves
	}
	return n
}

func (p *Pool[T]) classes() []*class[T] {
	return []*class[T]{p.seatPages, p.publicPages, p.disputes}
}
