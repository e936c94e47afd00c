package replica

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/pool"
)

// leader builds the blocks of one term. Its pool lasts no longer than the
// term: whoever still waits for an answer sends the moves to the next leader.
//
// One goroutine takes in moves, builds a block, and waits for it to commit. So
// a move is only ever judged against the block that the next one extends, and
// no answer leaves before that next block has proved the leader current.
type leader struct {
	replica  *Replica
	term     uint64
	arrivals chan *pending
	closed   chan struct{}

	pool    *pool.Pool[ticket]
	refused []pool.Answer[ticket] // by the pool at its door, since the last block
}

// pending is an envelope of which some moves are not yet answered.
type pending struct {
	entries []chain.Entry
	done    func(verdict) // must not block

	receipts []chain.Receipt
	left     int
}

type ticket struct {
	*pending
	index int
}

func newLeader(r *Replica, term uint64) *leader {
	return &leader{
		replica: r, term: term, arrivals: make(chan *pending), closed: make(chan struct{}),
		pool: pool.New[ticket](r.constants),
	}
}

func (l *leader) submit(ctx context.Context, s submission) (verdict, error) {
	answer := make(chan verdict, 1)
	if err := l.offer(ctx, s.entries, func(v verdict) { answer <- v }); err != nil {
		return verdict{}, err
	}
	return await(ctx, answer, l.closed)
}

func await(ctx context.Context, answer <-chan verdict, closed <-chan struct{}) (verdict, error) {
	select {
	case v := <-answer:
		return v, nil
	case <-closed:
		if len(answer) > 0 {
			return <-answer, nil
		}
		return verdict{}, errRouteClosed
	case <-ctx.Done():
		return verdict{}, ctx.Err()
	}
}

// offer hands entries to the leader, which calls done unless it falls first.
func (l *leader) offer(ctx context.Context, entries []chain.Entry, done func(verdict)) error {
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

	// A block that came at once would be a tick without the moves that waited
	// in the last leader's pool.
	wait := max(r.blockTime/4, 100*time.Millisecond)
	for {
		head, _ := r.state.head.Get()
		if err := l.gather(ctx, max(wait, r.blockTime-time.Since(head.appliedAt))); err != nil {
			return err
		}
		if err := l.commitBlock(ctx); err != nil {
			return err
		}
		wait = 0
	}
}

// maxLatecomers bounds the envelopes taken in after a block has fallen due.
const maxLatecomers = 4096

// gather takes in moves for a while, and then those that are at the door.
func (l *leader) gather(ctx context.Context, d time.Duration) error {
	due := time.NewTimer(d)
	defer due.Stop()
	for {
		select {
		case p := <-l.arrivals:
			l.admit(p)
		case <-ctx.Done():
			return ctx.Err()
		case <-due.C:
			for range maxLatecomers {
				select {
				case p := <-l.arrivals:
					l.admit(p)
				default:
					return nil
				}
			}
			return nil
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

func (l *leader) commitBlock(ctx context.Context) error {
	r, start := l.replica, time.Now()
	r.state.mu.Lock()
	l.pool.Record(r.state.ledger.ConfirmedEpoch())
	b, answers := l.pool.Build(r.state.ledger, start.UnixMilli())
	r.state.mu.Unlock()
	data := proposal(b)
	built := time.Now()
	r.metrics.buildSeconds.Observe(built.Sub(start).Seconds())

	if err := r.node.Propose(ctx, l.term, data); err != nil {
		return err
	}
	r.metrics.commitSeconds.Observe(time.Since(built).Seconds())
	r.metrics.poolMoves.Set(float64(l.pool.Len()))
	r.log.Debug("committed", "height", b.Height, "moves", len(b.Entries), "answered", len(answers)+len(l.refused),
		"bytes", len(data), "build", built.Sub(start), "commit", time.Since(built))

	for _, a := range append(answers, l.refused...) {
		p := a.Ticket.pending
		p.receipts[a.Ticket.index] = a.Receipt
		if p.left--; p.left == 0 {
			p.done(verdict{b.Height, p.receipts})
		}
	}
	l.refused = nil
	return nil
}
