package replica

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// leader builds the blocks of one term. Its pool lasts no longer than the
// term: whoever still waits for an answer sends the moves to the next leader.
//
// One goroutine owns all of its fields. It takes in the public's moves while the
// seats' port fills the lane, then builds a block, and waits for that to commit.
// So a move is always judged against the newest block. No answer leaves until the
// next block has committed, which proves that this replica still led.
type leader struct {
	replica  *Replica
	term     uint64
	arrivals chan *pending
	closed   chan struct{}

	lane    *ledger.Lane                // the seats' port fills it, except between gather and Committed
	leftOut map[chain.Name]chain.Reason // the moves of the lane that the last block did not take
	pool    *pool.Pool[ticket]
	refused []pool.Answer[ticket] // by the pool as they arrived, since the last block
}

// pending is an envelope of which some moves are not yet answered.
type pending struct {
	entries []chain.Entry
	done    func(decision) // must not block

	receipts []chain.Receipt
	left     int
}

// ticket tells the leader which move of which envelope the pool has answered.
type ticket struct {
	*pending
	index int
}

func newLeader(r *Replica, term uint64) *leader {
	return &leader{
		replica: r, term: term, arrivals: make(chan *pending), closed: make(chan struct{}),
		pool: pool.New[ticket](),
	}
}

func (l *leader) submit(ctx context.Context, s submission) (decision, error) {
	answer := make(chan decision, 1)
	if err := l.enqueue(ctx, s.entries, func(v decision) { answer <- v }); err != nil {
		return decision{}, err
	}
	return await(ctx, answer, l.closed)
}

func await(ctx context.Context, answer <-chan decision, closed <-chan struct{}) (decision, error) {
	select {
	case v := <-answer:
		return v, nil
	case <-closed:
		if len(answer) > 0 {
			return <-answer, nil
		}
		return decision{}, errRouteClosed
	case <-ctx.Done():
		return decision{}, ctx.Err()
	}
}

// enqueue hands entries to the leader, which calls done unless its term ends first.
func (l *leader) enqueue(ctx context.Context, entries []chain.Entry, done func(decision)) error {
	select {
	case l.arrivals <- &pending{entries, done, make([]chain.Receipt, len(entries)), len(entries)}:
		return nil
	case <-l.closed:
		return errRouteClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// run builds blocks until ctx ends or the replica stops leading.
func (l *leader) run(ctx context.Context) error {
	defer close(l.closed)
	r := l.replica
	defer r.metrics.poolMoves.Set(0)

	if err := l.startLane(nil); err != nil {
		return err
	}
	lane := lockedLane{l.lane, &r.state.mu}
	seats := r.seats.Lead(r.state.height(), lane)
	defer seats.End()
	for {
		head, _ := r.state.head.Get()
		if err := l.gather(ctx, seats, head.appliedAt.Add(r.blockTime)); err != nil {
			return err
		}
		b, err := l.commitBlock(ctx)
		if err != nil {
			return err
		}
		encoded, err := r.state.blocks.load(b.Height, forSeats)
		if err := cmp.Or(err, l.startLane(b)); err != nil {
			return err
		}
		seats.Committed(encoded, l.leftOut, lane)
	}
}

// startLane starts the lane of the block after b, or with nil, the term's first.
func (l *leader) startLane(b *chain.Block) (err error) {
	s := l.replica.state
	s.mu.RLock()
	defer s.mu.RUnlock()
	if b == nil {
		l.lane, err = ledger.NewLane(s.ledger)
		return err
	}
	return l.lane.Advance(s.ledger, b)
}

// gather takes in the public's moves until the block is due and the seats have
// had their turns. Nothing that the public sends can make that sooner or later.
func (l *leader) gather(ctx context.Context, seats *seatport.Term, due time.Time) error {
	start, ready := time.Now(), make(chan error)
	go func() {
		totals, err := seats.Await(ctx, due)
		if err == nil {
			l.replica.metrics.pulled(totals, min(time.Since(due), time.Since(start)))
		}
		ready <- err
	}()
	for {
		select {
		case p := <-l.arrivals:
			l.admit(p)
		case err := <-ready:
			return err
		}
	}
}

func (l *leader) admit(p *pending) {
	s := l.replica.state
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i, e := range p.entries {
		if reason := l.pool.Add(s.ledger, e, ticket{p, i}); reason != chain.OK {
			l.refused = append(l.refused, pool.Answer[ticket]{Ticket: ticket{p, i}, Receipt: chain.Receipt{Reason: reason}})
		}
	}
	p.entries = nil
}

// pulled puts the lane's moves into a block, and notes those for which pages leave no room.
func (l *leader) pulled() pool.Seats {
	l.leftOut = map[chain.Name]chain.Reason{}
	place := func(entries []chain.Entry) func(*ledger.Draft) {
		return func(d *ledger.Draft) {
			for _, e := range entries {
				if reason := d.Try(e); reason != chain.OK {
					l.leftOut[chain.NameOf(e.Move)] = reason
				}
			}
		}
	}
	pages, disputes := l.lane.Entries()
	return pool.Seats{Pages: place(pages), Disputes: place(disputes)}
}

func (l *leader) commitBlock(ctx context.Context) (*chain.Block, error) {
	r, start := l.replica, time.Now()
	r.state.mu.Lock()
	l.pool.Record(r.states.heldByMajority())
	b, answers := l.pool.Build(r.state.ledger, start.UnixMilli(), l.pulled())
	r.state.mu.Unlock()
	data := proposal(b)
	built := time.Now()
	r.metrics.buildSeconds.Observe(built.Sub(start).Seconds())

	if err := r.member.Propose(ctx, l.term, data); err != nil {
		return nil, err
	}
	r.metrics.commitSeconds.Observe(time.Since(built).Seconds())
	r.metrics.poolMoves.Set(float64(l.pool.Len()))
	r.log.Debug("committed", "height", b.Height, "moves", len(b.Entries), "answered", len(answers)+len(l.refused),
		"bytes", len(data), "build", built.Sub(start), "commit", time.Since(built))

	for _, a := range append(answers, l.refused...) {
		p := a.Ticket.pending
		p.receipts[a.Ticket.index] = a.Receipt
		if p.left--; p.left == 0 {
			p.done(decision{b.Height, p.receipts})
		}
	}
	l.refused = nil
	return b, nil
}
