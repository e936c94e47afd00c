// Package pool holds the moves that came by the public port, and builds blocks.
//
// No sender may keep out another, so each has a bounded queue of its own, and
// they take turns. The seats' moves never wait here. The leader pulls those
// (package pull), and nothing in the pool can keep one out of a tick: pages take
// room from them only by filling the lane, and then the block is not a tick.
package pool

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ledger"
)

// Pool is not safe for concurrent use. T is whatever the caller needs to
// deliver an answer.
type Pool[T any] struct {
	// In the order in which they are served.
	pages  *class[T]
	firsts *class[T] // each account's first withdrawal of the epoch
	users  *class[T]

	epoch uint64 // for which firsts was chosen
	held  uint64 // the epoch whose end state the next block is to record
}

// Answer is the receipt for a move that has left the pool, without its id.
type Answer[T any] struct {
	Ticket  T
	Receipt chain.Receipt
}

// New returns an empty pool.
func New[T any]() *Pool[T] {
	return &Pool[T]{
		pages:  newClass[T](limits{senderMoves: 2048, senderBytes: 8 << 20, shared: 8192}),
		firsts: newClass[T](limits{senderMoves: 1, senderBytes: chain.MaxMoveSize, shared: 1 << 18}),
		users:  newClass[T](limits{senderMoves: 4096, senderBytes: 1 << 20, shared: 1 << 16}),
	}
}

// Screen gives the reason why a pool would not keep a move, whatever room it had.
func Screen(l *ledger.Ledger, e chain.Entry) chain.Reason {
	reason, kind := l.Screen(e), e.Move.Kind()
	if reason == chain.OK && kind.Game() && kind != chain.KindPayPage {
		return chain.WrongPort
	}
	return reason
}

// Add keeps a move for a later Build, which will answer it, or refuses it now.
// A refusal is judged against l, and is only as current as l is.
func (p *Pool[T]) Add(l *ledger.Ledger, e chain.Entry, ticket T) chain.Reason {
	if reason := Screen(l, e); reason != chain.OK {
		return reason
	}
	w := waiting[T]{entry: e, ticket: ticket}
	var added bool
	if e.Move.Kind() == chain.KindPayPage {
		// Keys without accounts cost nothing, so they all share the zero key's queue.
		account, _ := l.Account(e.Sender)
		added = p.pages.add(account.Key, w)
	} else {
		added = p.addFirst(l, w) || p.users.add(e.Sender, w)
	}
	if !added {
		return chain.Busy
	}
	return chain.OK
}

// addFirst puts a withdrawal ahead of other user traffic, if it is its account's first.
func (p *Pool[T]) addFirst(l *ledger.Ledger, w waiting[T]) bool {
	if w.entry.Move.Kind() != chain.KindWithdraw {
		return false
	}
	account, _ := l.Account(w.entry.Sender)
	return !account.Withdrew && p.firsts.add(account.Key, w)
}

// Record has the blocks to come record the state after an epoch. The caller
// vouches that a majority of the replicas holds it.
func (p *Pool[T]) Record(epoch uint64) { p.held = epoch }

// Seats put the seats' moves into a draft, as far as its lane has room. Payouts go
// ahead of the dispute: they are few, and a block that they fill is not a tick.
type Seats struct{ Pages, Disputes func(*ledger.Draft) }

// Build drafts the next block, leaving l unchanged. The moves that it answers
// leave the pool. No answer is true until the block is committed; if it never
// is, the caller must send those moves again.
func (p *Pool[T]) Build(l *ledger.Ledger, timeMillis int64, seats Seats) (*chain.Block, []Answer[T]) {
	if p.epoch != l.OpenEpoch() {
		p.epoch = l.OpenEpoch()
		p.users.remove(func(w waiting[T]) bool { return p.addFirst(l, w) })
	}
	b := builder[T]{ledger: l, draft: l.Draft()}
	b.draft.Record(p.held)
	seats.Pages(b.draft)
	b.serve(p.pages, b.draft.LaneFull)
	seats.Disputes(b.draft)
	b.serve(p.firsts, b.draft.Full)
	b.serve(p.users, b.draft.Full)
	return b.draft.Finish(timeMillis), b.answers
}

// Drain empties the pool, and returns the tickets of the moves that waited.
func (p *Pool[T]) Drain() []T {
	var tickets []T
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
	n := 0
	for _, c := range p.classes() {
		n += c.moves
	}
	return n
}

func (p *Pool[T]) classes() []*class[T] {
	return []*class[T]{p.pages, p.firsts, p.users}
}
