package pool

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// pageQueue holds payout pages from the public, in the order in which they came.
// Only a page that has been proved gets in, and only once, so the unpaid pages
// bound it, and no sender needs a limit.
type pageQueue[T any] struct {
	waiting []*waitingPage[T]
	byName  map[chain.Name]*waitingPage[T]
}

type waitingPage[T any] struct {
	entry   chain.Entry // of the first sender
	tickets []T
}

func (q *pageQueue[T]) add(e chain.Entry, ticket T) chain.Reason {
	name := chain.NameOf(e.Move)
	page := q.byName[name]
	if page == nil {
		page = &waitingPage[T]{entry: e}
		if q.byName == nil {
			q.byName = map[chain.Name]*waitingPage[T]{}
		}
		q.byName[name], q.waiting = page, append(q.waiting, page)
	}
	if len(page.tickets) == maxPageTickets {
		return chain.Busy
	}
	page.tickets = append(page.tickets, ticket)
	return chain.OK
}

// fill puts pages into the draft of the block at a height, until its lane is full.
func (q *pageQueue[T]) fill(d *ledger.Draft, height uint64) (answers []Answer[T]) {
	for len(q.waiting) > 0 && !d.LaneFull() {
		page := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		delete(q.byName, chain.NameOf(page.entry.Move))

		first := chain.Receipt{Reason: d.Try(page.entry)}
		others := first
		switch first.Reason {
		case chain.OK:
			first.Height, others.Reason = height, chain.Duplicate
		case chain.Expired:
			others.Reason = chain.Busy // their own copies may still be good
		}
		answers = append(answers, Answer[T]{page.tickets[0], first})
		for _, ticket := range page.tickets[1:] {
			answers = append(answers, Answer[T]{ticket, others})
		}
	}
	return answers
}

func (q *pageQueue[T]) drain() (tickets []T) {
	for _, page := range q.waiting {
		tickets = append(tickets, page.tickets...)
	}
	*q = pageQueue[T]{}
	return tickets
}
