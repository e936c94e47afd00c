package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// session follows the ledger from one start.
type session struct {
	*provider
	executor *executor
	book     *book

	head   uint64
	looked time.Time // when look was last called
	why    error     // why it is not buying, or nil if it is
}

// session returns only when it cannot go on.
func (p *provider) session(ctx context.Context) error {
	began := time.Now()
	from, err := p.findStart(ctx)
	if err != nil {
		return err
	}
	s := &session{provider: p, book: newBook(from.account), why: errCatchingUp}
	if s.executor, err = newExecutor(p.genesis, from.base, from.state); err != nil {
		return err
	}
	p.log.Info("has the confirmed state", "epoch", from.base, "follows_from", from.from, "took", time.Since(began).Round(time.Millisecond))
	for b, err := range p.ledger.Follow(ctx, from.from, client.GameOnly(), client.OnHead(func(head uint64) { s.head = head })) {
		if err == nil {
			err = s.take(ctx, b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var (
	errCatchingUp  = errors.New("it is catching up with the ledger")
	errFalseBlocks = errors.New("the blocks that it followed are not the ledger's")
)

func (s *session) take(ctx context.Context, b *chain.Block) error {
	if err := s.executor.follow(ctx, b); err != nil {
		return err
	}
	s.book.follow(b.Height, &b.Outcome)
	if s.executor.alarm != nil && s.alarm == nil {
		s.raiseAlarm(s.executor.alarm)
	}
	// Further behind than this, its quotes would expire before they could be used.
	current := b.Height+s.life/2 >= s.head
	if current && s.executor.needsEnds() {
		s.askForEnds(ctx)
	}
	why := cmp.Or(s.alarm, s.executor.doubt())
	if !current || s.book.fundsAt == 0 {
		why = errCatchingUp
	}
	s.note(why)
	s.publish()
	// While it is a little behind, it looks no more often than blocks come.
	if b.Height >= s.head || current && time.Since(s.looked) >= s.blockTime() {
		if err := s.look(ctx); err != nil {
			return err
		}
		s.note(cmp.Or(s.alarm, s.executor.doubt()))
		s.publish()
	}
	return s.executor.finish(ctx, b)
}

// note logs when it starts or stops buying.
func (s *session) note(why error) {
	switch {
	case why == nil && s.why != nil:
		s.log.Info("buying", "height", s.executor.height)
	case why != nil && (s.why == nil || errors.Is(s.why, errCatchingUp) && !errors.Is(why, errCatchingUp)):
		s.log.Warn("not buying", "height", s.executor.height, "why", why)
	}
	s.why = why
}

func (s *session) briefly(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, max(2*s.blockTime(), 2*time.Second))
}

// askForEnds learns the end states of the claims. Without an answer, they stay in doubt.
func (s *session) askForEnds(ctx context.Context) {
	ctx, cancel := s.briefly(ctx)
	defer cancel()
	answer, err := s.ledger.Game(ctx)
	if err != nil {
		s.log.Warn("cannot read the claims", "error", err)
	}
	for _, c := range answer.GetGame().GetClaims() {
		var span chain.Span
		var end chain.StateRoot
		if errors.Join(span.UnmarshalText([]byte(c.Span)), end.UnmarshalText([]byte(c.End))) == nil {
			s.executor.learnEnd(span, end)
		}
	}
}

// look asks for the provider's funds, since the blocks' outcomes do not show payments.
// It also compares its last block with the ledger's: on false blocks it would lose nothing,
// but nor would it ever hear that its quotes were being refused. Without an answer the
// book's own count will do, once it has one.
func (s *session) look(ctx context.Context) error {
	s.looked = time.Now()
	ctx, cancel := s.briefly(ctx)
	defer cancel()
	status, err := s.ledger.Status(ctx)
	if err == nil && status.Height == s.executor.height && status.Head != s.executor.hash.String() {
		return errFalseBlocks
	}
	account, err := s.ledger.Account(ctx, chain.KeyOf(s.secret))
	if err == nil {
		s.book.balance, s.book.exposure, s.book.fundsAt = account.Account.GetBalance(), account.Account.GetExposure(), account.Height
	} else if s.book.fundsAt == 0 {
		return fmt.Errorf("asking for its balance: %w", err)
	}
	return nil
}
