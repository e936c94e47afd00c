// Package leader builds the blocks of one term, from the seats' lane and the public's pool, and proposes them to the log.
package leader

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/replica/room"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/replica/witnessing"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Config is what a replica lends to the leader of each of its terms.
type Config struct {
	BlockTime time.Duration
	Applied   *applied.Chain
	Member    *consensus.Member
	Seats     *seatport.Port
	Witnesses *witnessing.Service
	// HeldByMajority is the newest epoch whose state may be recorded, or 0.
	HeldByMajority func() uint64
	Room           *room.Guard
	WithholdsData  func(*ledger.Ledger) bool // See package storedguest.
	// Now gives the time of a block under the kernel, whose applications see it; see package clock.
	Now     func(context.Context) time.Time
	Metrics Metrics
	Log     *slog.Logger
}

// Metrics are updated for each block.
type Metrics struct {
	DelaySeconds, BuildSeconds, CommitSeconds prometheus.Observer
	AcceptedSeconds, MissedSeconds            prometheus.Observer // These time the offers.
	PoolMoves                                 prometheus.Gauge
}

// Leader builds the blocks of one term. Its pool lasts no longer than the
// term: whoever still waits for an answer sends the moves to the next leader.
//
// One goroutine owns all of its fields. It takes in the public's moves until a
// block is due, then builds that, and waits for it to commit.
// So a move is always judged against the newest block. No answer leaves until the next block has
// committed, which proves that this replica still led, unless it only names the block that holds the move.
type Leader struct {
	Config
	term uint64
	// Arrivals takes the moves of the public. Any goroutine may send on it.
	Arrivals chan *Pending

	pool    *pool.Pool[ticket]
	refused []pool.Answer[ticket] // by the pool as they arrived, since the last block
	// checksOffers says that a seat has forged its vote on an offer in this term. Until then that work is left to the rules.
	checksOffers bool

	propose func(ctx context.Context, term uint64, data []byte) error // It is the Member's, but in tests.
}

// ticket tells the leader which move of which envelope the pool has answered.
type ticket struct {
	*Pending
	index int
}

// New makes the leader of a term. The replica has applied every earlier block.
func New(cfg Config, term uint64) *Leader {
	l := &Leader{Config: cfg, term: term, Arrivals: make(chan *Pending, MostArrivals), pool: pool.New[ticket](), propose: cfg.Member.Propose}
	head, _ := l.Applied.Head.Get()
	l.pool.Inherit(head.Rates)
	return l
}

// schedule begins the term's schedule, from the age of the last block.
func (l *Leader) schedule() schedule {
	head, _ := l.Applied.Head.Get()
	age := time.Since(head.AppliedAt)
	l.Applied.Look(func(rules *ledger.Ledger) {
		// Only its own time tells the age of a block from before this start.
		if built := time.UnixMilli(rules.Head().Time); head.Height > 0 && built.Before(l.Applied.OpenedAt) {
			age = max(age, time.Since(built))
		}
	})
	return newSchedule(time.Now(), age, head.AppliedAt, l.BlockTime)
}

// gather takes in the public's moves until the block is to be cut. Nothing that the public sends can make that sooner, or later by more than one queue takes.
func (l *Leader) gather(ctx context.Context, cut <-chan time.Time) error {
	for arrivals, untidy := l.Arrivals, l.tidy(); ; {
		if l.pool.Sated() {
			arrivals = nil // Those who wait keep their order.
		}
		select {
		case p := <-arrivals:
			l.admit(p)
			l.admitQueued()
		case <-untidy:
			untidy = l.tidy()
		case <-cut:
			l.admitQueued()
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// tidy clears a few dead moves from the pool. It returns a channel that is ready if there are more, and otherwise nil.
func (l *Leader) tidy() <-chan struct{} {
	s := l.Applied
	s.RLock()
	defer s.RUnlock()
	l.pool.Tidy(s.Ledger)
	if !l.pool.Untidy(s.Ledger) {
		return nil
	}
	ready := make(chan struct{})
	close(ready)
	return ready
}

// commitBlock returns once a block is applied. The budget of bytes keeps every block within an entry of the log. Should the log
// refuse one even so, the leader builds a smaller one, since its successor would be sent the same moves.
func (l *Leader) commitBlock(ctx context.Context, start time.Time, placeLane func(*ledger.Draft), offer func(*chain.Block) *chain.Block) error {
	for {
		size, err := l.tryBlock(ctx, start, placeLane, offer)
		if !errors.Is(err, consensus.ErrTooLarge) {
			return err
		}
		l.Log.Error("the log refuses a block as too long, so this leader's blocks will be shorter", "bytes", size)
		if !l.pool.Shrink(size) {
			return err
		}
		offer = func(b *chain.Block) *chain.Block { return b } // The seats take one offer for each block.
	}
}

// tryBlock builds a block, and proposes it in so many bytes. Its answers leave as soon as a majority has it on disk.
func (l *Leader) tryBlock(ctx context.Context, start time.Time, placeLane func(*ledger.Draft), offer func(*chain.Block) *chain.Block) (int, error) {
	blockTime := start
	if l.Applied.HasKernel() {
		blockTime = l.Now(ctx)
	}
	var answers []pool.Answer[ticket]
	b, held := l.Applied.Draft(func(rules *ledger.Ledger) (ended ledger.Ended) {
		l.pool.Record(l.HeldByMajority())
		ration := l.Room.Ration(rules.Height()+1, rules.Period(), rules.Constants().EpochBlocks)
		l.pool.SetRation(ration)
		ended, answers = l.pool.Draft(rules, blockTime.UnixMilli(), placeLane)
		l.Room.Spend(ended.Block.Height, ration, l.pool.RationLeft())
		return ended
	})
	defer l.Applied.Release()
	built := time.Now()
	l.Metrics.BuildSeconds.Observe(built.Sub(start).Seconds())
	if !held {
		b = offer(b)
	}
	offered := time.Now()
	data := l.pool.Rates().Prefix(applied.Proposal(b))

	answers, l.refused = append(answers, l.refused...), nil
	var answering sync.WaitGroup
	defer answering.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answering.Go(func() { l.deliver(ctx, b.Height, answers) })
	if err := l.propose(ctx, l.term, data); err != nil {
		if errors.Is(err, consensus.ErrTooLarge) {
			l.takeBack(answers)
		}
		return len(data), err
	}
	l.Metrics.CommitSeconds.Observe(time.Since(offered).Seconds())
	l.Metrics.PoolMoves.Set(float64(l.pool.Len()))
	var closed, paid uint64
	l.Applied.Look(func(rules *ledger.Ledger) { closed, paid = rules.OpenEpoch()-1, rules.PaidEpoch() })
	l.Log.Debug("committed", "height", b.Height, "closed", closed, "paid", paid, "moves", len(b.Entries), "answered", len(answers),
		"bytes", len(data), "build", built.Sub(start), "offer", offered.Sub(built), "commit", time.Since(offered))
	return len(data), nil
}

// deliver gives out a block's answers, if the block is committed by the time that ctx ends.
func (l *Leader) deliver(ctx context.Context, height uint64, answers []pool.Answer[ticket]) {
	committed := &l.Applied.Committed
	ours := func(m archive.LogPosition) bool { return m.Height == height && m.Term == l.term }
	if committed.Await(ctx, ours) != nil {
		if last, _ := committed.Get(); !ours(last) {
			return
		}
	}
	for _, a := range answers {
		p := a.Ticket.Pending
		p.receipts[a.Ticket.index] = a.Receipt
		p.left--
		if p.left == 0 {
			p.Done(Decision{height, p.receipts})
		}
	}
}
