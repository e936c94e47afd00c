// Package pool holds the moves that came by the public port, and builds blocks.
//
// Users bid for their lane (users.go), and anyone may send a payout page
// (pages.go). The seats' moves never wait here. The replicas ask for those (package
// hearing), and they go first in the block, so nothing in the pool can keep one out.
package pool

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Pool is not safe for concurrent use. T is whatever the caller needs to
// deliver an answer.
type Pool[T any] struct {
	last     func(*ledger.Draft)                            // See EndWith.
	turnAway func(*ledger.Ledger, chain.Entry) chain.Reason // It may be nil.
	pages    pageQueue[T]
	amending amendingSlot[T]
	users    *userLane[T]
	held     uint64 // the epoch whose end state the next block is to record
	added    int    // how many users' moves it has been offered since the last block

	ending       Ending // See SetAside.
	mostForUsers int    // in bytes; see Shrink
}

// Answer is the receipt for a move that has left the pool, without its id.
type Answer[T any] struct {
	Ticket  T
	Receipt chain.Receipt
}

// New returns an empty pool.
func New[T any]() *Pool[T] { return &Pool[T]{users: newUserLane[T](), mostForUsers: MaxBlockBytes} }

// How many copies of one move may wait for its answer. A user's move has one
// sender, but everyone who holds the confirmed state may send the same page at once.
const maxTickets, maxPageTickets = 16, 256

// Screen gives the reason why a pool would not keep a move, whatever room it had.
func Screen(l *ledger.Ledger, e *ledger.Prepared) chain.Reason {
	switch reason := l.ScreenPrepared(e); {
	case reason == chain.OK && chain.DataMessages(e.Move) > 0 && !guestTakesData(l):
		return chain.NotEnabled
	case reason != chain.OK || !e.Move.Kind().Game():
		return reason
	}
	if page, ok := e.Move.(chain.PayPage); ok {
		return l.CheckPage(page)
	}
	if e.Move.Kind().Amending() {
		return l.CheckAmending(e.Move)
	}
	if !l.Seated(e.Sender) {
		return chain.Unbonded // The seats' port would not let its sender in either.
	}
	return chain.WrongPort
}

// Add keeps a move for a later Build, which will answer it, or refuses it now.
// A refusal is judged against l, and is only as current as l is.
func (p *Pool[T]) Add(l *ledger.Ledger, e chain.Entry, ticket T) chain.Reason {
	return p.AddPrepared(l, new(ledger.Prepare(l.ID(), e)), ticket)
}

// AddPrepared is Add for a move that was prepared on its way here.
func (p *Pool[T]) AddPrepared(l *ledger.Ledger, e *ledger.Prepared, ticket T) chain.Reason {
	if reason := Screen(l, e); reason != chain.OK {
		return reason
	}
	if e.Move.Kind() == chain.KindPayPage {
		return p.pages.add(e.Entry, ticket)
	}
	if e.Move.Kind().Amending() {
		return p.amending.add(e.Entry, ticket)
	}
	p.added++
	return p.users.add(l, e, ticket)
}

// Sated says that further moves must wait until a block has been built. A bid costs nothing if it is void
// by then, as one sale can make any number of them. So those of one block must not be enough to fill a queue.
func (p *Pool[T]) Sated() bool { return p.Appetite() <= 0 }

// Appetite is how many more users' moves it takes until it is Sated.
func (p *Pool[T]) Appetite() int { return maxBids - p.added }

// Record has the blocks to come record the state after an epoch. The caller
// vouches that a majority of the replicas holds it.
func (p *Pool[T]) Record(epoch uint64) { p.held = epoch }

// EndWith has the blocks to come end with whatever a function adds to them.
func (p *Pool[T]) EndWith(last func(*ledger.Draft)) { p.last = last }

// TurnAway has the blocks to come refuse each user's move for which a function gives a reason. The ledger shows it the block so far.
func (p *Pool[T]) TurnAway(check func(*ledger.Ledger, chain.Entry) chain.Reason) { p.turnAway = check }

// Build drafts the next block, leaving l unchanged. seats puts the seats' moves in first. The moves that it answers
// leave the pool. No answer is true until the block is committed; if it never
// is, the caller must send those moves again.
func (p *Pool[T]) Build(l *ledger.Ledger, timeMillis int64, seats func(*ledger.Draft)) (*chain.Block, []Answer[T]) {
	ended, answers := p.Draft(l, timeMillis, seats)
	ended.Undo()
	return ended.Block, answers
}

// Draft is Build, but leaves it to the caller to keep or undo the block.
func (p *Pool[T]) Draft(l *ledger.Ledger, timeMillis int64, seats func(*ledger.Draft)) (ledger.Ended, []Answer[T]) {
	p.added = 0
	d := l.Draft(timeMillis)
	d.LimitBytes(MaxBlockBytes)
	d.Record(p.held)
	seats(d)
	answers := p.pages.fill(d, l.Height()+1)
	answers = append(answers, p.amending.fill(d, l.Height()+1)...)
	answers = append(answers, p.users.fill(l, d, p.turnAway, p.ending, p.mostForUsers)...)
	d.SetAside(ledger.Space{})
	if p.last != nil {
		p.last(d)
	}
	return d.End(), answers
}

// Rates are the going rates after the last Build.
func (p *Pool[T]) Rates() rates.Rates { return p.users.prices.Going() }

// Inherit has a new pool go on stating the last leader's rates, while the moves that waited there are sent again.
func (p *Pool[T]) Inherit(going rates.Rates) { p.users.prices.Add(going) }

// Drain empties the pool, and returns the tickets of the moves that waited.
func (p *Pool[T]) Drain() []T {
	return slices.Concat(p.pages.drain(), p.amending.drain(), p.users.drain())
}

// Len is how many moves wait.
func (p *Pool[T]) Len() int { return len(p.pages.waiting) + p.users.count }
