// Package sparring gives a validator something to fight within one process: the
// ledger's real rules and pool, with no replicas and no clock, and liars. A
// block is made only when the caller says so, which lets a test ask what is in
// the very next one, and a benchmark time the validator alone.
package sparring

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

// inboxPart is the most that one call of Inbox returns.
const inboxPart = 1 << 16

// Ledger is a validator.Ledger. It is safe for concurrent use.
type Ledger struct {
	mu      sync.Mutex
	rules   *ledger.Ledger
	pool    *instant.Pool[ticket]
	blocks  []*chain.Block // without their entries and messages
	inboxes map[uint64][]chain.Message
	grew    chan struct{} // closed by the next block
	salt    uint64
	seats   []*seat
}

// New returns a ledger before its first block.
func New(g *genesis.Genesis) (*Ledger, error) {
	rules, err := ledger.New(g, judge.Check)
	if err != nil {
		return nil, err
	}
	return &Ledger{
		rules: rules, pool: instant.New[ticket](),
		inboxes: map[uint64][]chain.Message{}, grew: make(chan struct{}),
	}, nil
}

// Offer puts a move in the pool as if the sender had signed it.
func (l *Ledger) Offer(sender chain.Key, move chain.Move) chain.Reason {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.salt++
	expiry := l.rules.Height() + 2
	if move.Kind().Game() {
		expiry = l.rules.Height() + l.rules.Constants().MoveLifetime
	}
	return l.pool.Add(l.rules, chain.Entry{Sender: sender, Expiry: expiry, Salt: l.salt, Move: move}, ticket{})
}

// Commit makes the next block.
func (l *Ledger) Commit() (*chain.Block, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.Record(l.rules.ConfirmedEpoch()) // there are no replicas to wait for
	l.pull()
	b, answers := l.pool.Build(l.rules, 0)
	if err := l.rules.Apply(b); err != nil {
		return nil, err
	}
	l.inboxes[b.Outcome.Epoch] = append(l.inboxes[b.Outcome.Epoch], b.Outcome.Messages...)
	kept := *b
	kept.Outcome.Messages = nil
	kept.Entries = nil
	l.blocks = append(l.blocks, &kept)
	close(l.grew)
	l.grew = make(chan struct{})
	for _, a := range answers {
		a.Ticket.answer()
	}
	return b, nil
}

// Drain empties the pool, and answers nobody.
func (l *Ledger) Drain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.Drain()
}

// Look lets a function read the rules' state.
func (l *Ledger) Look(read func(*ledger.Ledger)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	read(l.rules)
}

// Follow implements validator.Ledger.
func (l *Ledger) Follow(ctx context.Context, from uint64) iter.Seq2[*chain.Block, error] {
	return func(yield func(*chain.Block, error) bool) {
		for height := from; ; height++ {
			b, err := l.await(ctx, height)
			if !yield(b, err) || err != nil {
				return
			}
		}
	}
}

func (l *Ledger) await(ctx context.Context, height uint64) (*chain.Block, error) {
	for {
		b, grew := l.block(height)
		if b != nil {
			return b, nil
		}
		select {
		case <-grew:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// block returns a block with its messages, or else a channel to wait on.
func (l *Ledger) block(height uint64) (*chain.Block, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if height > uint64(len(l.blocks)) {
		return nil, l.grew
	}
	b := *l.blocks[height-1]
	messages := l.inboxes[b.Outcome.Epoch]
	if b.Outcome.Closed == nil && height < uint64(len(l.blocks)) {
		messages = messages[:l.blocks[height].Outcome.FirstMessage]
	}
	b.Outcome.Messages = messages[b.Outcome.FirstMessage:]
	return &b, nil
}

// Survey implements validator.Ledger.
func (l *Ledger) Survey(context.Context) (validator.Survey, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.rules
	s := validator.Survey{
		Chain: r.ID(), Height: r.Height(), Open: r.OpenEpoch(),
		Messages: uint32(len(l.inboxes[r.OpenEpoch()])), Unpaid: map[uint64][]uint32{},
	}
	for epoch := range r.ConfirmedEpoch() {
		s.Unpaid[epoch+1] = r.UnpaidPages(epoch + 1)
	}
	if r.Game() == nil {
		return s, nil
	}
	disputed, _ := r.Epoch(r.Game().Epoch())
	mirror, err := game.ReadMirror(r.Game().AppendMirror(nil))
	s.Game, s.Close = mirror, closeOf(disputed)
	return s, err
}

func closeOf(e ledger.Epoch) chain.Close {
	return chain.Close{Epoch: e.Number, Start: e.Start, Inbox: e.Inbox, Messages: e.Messages, Withdrawals: e.Withdrawals}
}

// Decided implements validator.Ledger.
func (l *Ledger) Decided(_ context.Context, epoch uint64) (chain.Close, chain.Confirmation, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e, _ := l.rules.Epoch(epoch)
	if e.ConfirmedAt == 0 {
		return chain.Close{}, chain.Confirmation{}, fmt.Errorf("epoch %d is not confirmed", epoch)
	}
	return closeOf(e), chain.Confirmation{Epoch: epoch, Span: e.Span, End: e.End, Claimant: e.Claimant}, nil
}

// Inbox implements validator.Ledger.
func (l *Ledger) Inbox(_ context.Context, epoch uint64, first uint32) ([]chain.Message, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	rest := l.inboxes[epoch][first:]
	return slices.Clone(rest[:min(len(rest), inboxPart)]), nil
}

// Confirmed implements validator.Ledger.
func (l *Ledger) Confirmed(context.Context) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rules.ConfirmedEpoch(), nil
}

// Height implements validator.Ledger.
func (l *Ledger) Height() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rules.Height()
}

// Switch implements validator.Ledger. There is no other replica.
func (*Ledger) Switch() {}
