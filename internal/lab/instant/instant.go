// Package instant is the leader of a ledger in memory, for simulations and tests.
// It stands in for the seats' port: a seat's move needs no question, arrives at once,
// and waits for as many blocks as it must. Other moves go to a real pool.
package instant

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Pool is a pool.Pool that also takes the seats' moves. It does not bound them.
type Pool[T any] struct {
	*pool.Pool[T]
	pages, disputes []*queue[T] // the next to be served first
}

type queue[T any] struct {
	sender chain.Key
	moves  []waiting[T]
	held   []waiting[T] // taken out while a block is built, to be put back
}

type waiting[T any] struct {
	entry   chain.Entry
	ticket  T
	retried bool
}

// New returns an empty pool.
func New[T any]() *Pool[T] { return &Pool[T]{Pool: pool.New[T]()} }

// Add keeps a move for a later Build, which will answer it, or refuses it now.
func (p *Pool[T]) Add(l *ledger.Ledger, e chain.Entry, ticket T) chain.Reason {
	if !e.Move.Kind().Game() || !l.Seated(e.Sender) || l.Screen(e) != chain.OK {
		return p.Pool.Add(l, e, ticket)
	}
	queues := &p.disputes
	if e.Move.Kind() == chain.KindPayPage {
		queues = &p.pages
	}
	i := slices.IndexFunc(*queues, func(q *queue[T]) bool { return q.sender == e.Sender })
	if i < 0 {
		i, *queues = len(*queues), append(*queues, &queue[T]{sender: e.Sender})
	}
	(*queues)[i].moves = append((*queues)[i].moves, waiting[T]{entry: e, ticket: ticket})
	return chain.OK
}

// Build drafts the next block, leaving l unchanged, and answers the moves that leave the pool.
func (p *Pool[T]) Build(l *ledger.Ledger, timeMillis int64) (*chain.Block, []pool.Answer[T]) {
	var answers []pool.Answer[T]
	answer := func(ticket T, reason chain.Reason) {
		receipt := chain.Receipt{Reason: reason}
		if reason == chain.OK {
			receipt.Height = l.Height() + 1
		}
		answers = append(answers, pool.Answer[T]{Ticket: ticket, Receipt: receipt})
	}
	b, others := p.Pool.Build(l, timeMillis, func(d *ledger.Draft) {
		p.pages = serve(d, p.pages, answer)
		p.disputes = serve(d, serve(d, p.disputes, answer), answer)
	})
	return b, append(answers, others...)
}

// serve gives the seats one slot each in turn, and returns the queues that are not empty.
func serve[T any](d *ledger.Draft, queues []*queue[T], answer func(T, chain.Reason)) []*queue[T] {
	var finished []*queue[T]
	for len(queues) > 0 && !d.LaneFull() {
		if q := queues[0]; q.takeTurn(d, answer) {
			queues = append(queues[1:], q)
		} else {
			queues, finished = queues[1:], append(finished, q)
		}
	}
	return slices.DeleteFunc(append(finished, queues...), func(q *queue[T]) bool {
		if len(q.held) > 0 {
			q.moves, q.held = append(q.held, q.moves...), nil
		}
		return len(q.moves) == 0
	})
}

// takeTurn tries a seat's moves in order, and reports whether one took a slot.
// A move that a later one of this block could make due gets one more try.
func (q *queue[T]) takeTurn(d *ledger.Draft, answer func(T, chain.Reason)) bool {
	for len(q.moves) > 0 {
		w := q.moves[0]
		q.moves = q.moves[1:]
		reason := d.Try(w.entry)
		if !w.retried && (reason == chain.Unrivaled || reason == chain.UnknownNode) {
			w.retried = true
			q.held = append(q.held, w)
		} else if answer(w.ticket, reason); reason == chain.OK {
			return true
		}
	}
	return false
}

// Drain empties the pool, and returns the tickets of the moves that waited.
func (p *Pool[T]) Drain() (tickets []T) {
	for _, q := range slices.Concat(p.pages, p.disputes) {
		for _, w := range q.moves {
			tickets = append(tickets, w.ticket)
		}
	}
	p.pages, p.disputes = nil, nil
	return append(tickets, p.Pool.Drain()...)
}

// Len is how many moves wait.
func (p *Pool[T]) Len() int {
	n := p.Pool.Len()
	for _, q := range slices.Concat(p.pages, p.disputes) {
		n += len(q.moves)
	}
	return n
}
