package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// A buy expires with the next block, so that one which was outbid can be replaced
// at once. Where blocks are quicker than buyTime it lasts that long, up to maxReach blocks.
const (
	buyTime  = 500 * time.Millisecond
	maxReach = 8
)

// maxLag is how many blocks a provider may be behind and still buy. The ledger allows chain.OfferBlocks.
const maxLag = chain.OfferBlocks - maxReach - 1

// session follows the ledger from one start.
type session struct {
	*provider
	executor *executor
	book     *book
	reach    uint64 // how many blocks a buy lasts

	// buyFrom is the first block after which it buys. By then the buys of any
	// earlier session have expired, so they cannot carry it over its limits.
	buyFrom uint64
	head    uint64
	looked  time.Time // when market was last brought up to date
	market  market
	why     error // why it is not buying, or nil if it is

	fail    context.CancelCauseFunc
	sending sync.WaitGroup // at most maxBuys for each block that a buy is waited for
}

// session returns only when it cannot go on.
func (p *provider) session(ctx context.Context) error {
	began := time.Now()
	from, err := p.findStart(ctx)
	if err != nil {
		return err
	}
	s := &session{
		provider: p, book: newBook(p.policy, from.account, p.genesis.Constants.MoveFee),
		reach: min(uint64((buyTime-1)/p.blockTime())+1, maxReach), why: errCatchingUp,
	}
	s.buyFrom = p.ledger.Height() + s.reach
	if s.executor, err = newExecutor(p.genesis, from.base, from.state); err != nil {
		return err
	}
	p.log.Info("has the confirmed state", "epoch", from.base, "follows_from", from.from, "took", time.Since(began).Round(time.Millisecond))
	ctx, s.fail = context.WithCancelCause(ctx)
	defer s.sending.Wait()
	defer s.fail(nil)
	for b, err := range p.ledger.Follow(ctx, from.from, client.GameOnly(), client.OnHead(func(head uint64) { s.head = head })) {
		if err == nil {
			err = s.take(ctx, b)
		}
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return nil
}

var errCatchingUp = errors.New("it is catching up with the ledger")

func (s *session) take(ctx context.Context, b *chain.Block) error {
	sure, err := s.executor.follow(ctx, b)
	if err != nil {
		return err
	}
	s.book.follow(b.Height, &b.Outcome, sure)
	if s.executor.alarm != nil && s.alarm == nil {
		s.raiseAlarm(s.executor.alarm)
	}
	// While it is a little behind, it buys no more often than blocks come.
	switch {
	case b.Height < s.buyFrom || b.Height+maxLag < s.head:
		s.note(errCatchingUp)
	case b.Height >= s.head || time.Since(s.looked) >= s.blockTime():
		s.note(s.trade(ctx))
	}
	s.publish()
	return s.executor.finish(ctx, b)
}

// note logs when it starts or stops buying.
func (s *session) note(why error) {
	switch {
	case why == nil && s.why != nil:
		s.log.Info("buying", "height", s.book.height)
	case why != nil && (s.why == nil || errors.Is(s.why, errCatchingUp) && !errors.Is(why, errCatchingUp)):
		s.log.Warn("not buying", "height", s.book.height, "why", why)
	}
	s.why = why
}

// trade buys what it should, or says why it buys nothing.
func (s *session) trade(ctx context.Context) error {
	s.looked = time.Now()
	if err := s.look(ctx); err != nil {
		return fmt.Errorf("it cannot reach the ledger: %w", err)
	}
	if err := cmp.Or(s.alarm, s.executor.doubt()); err != nil {
		return err
	}
	expiry := s.market.height + s.reach
	buys, tip := s.book.plan(s.market, expiry)
	for _, buy := range buys {
		buy.Height, buy.Block = s.executor.height, s.executor.hash
		e := chain.Envelope{Chain: s.chain, Expiry: expiry, Tip: tip, Moves: []chain.Move{buy}}.Sign(s.secret)
		s.sending.Go(func() { s.send(ctx, e) })
	}
	return nil
}

// look asks the ledger for what the blocks do not say: the going rate, its own
// balance, and the end states of claims that have run for long.
func (s *session) look(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, max(2*s.blockTime(), 2*time.Second))
	defer cancel()
	if s.executor.needsEnds() {
		answer, err := s.ledger.Game(ctx)
		if err != nil {
			return err
		}
		for _, c := range answer.Game.GetClaims() {
			var span chain.Span
			var end chain.StateRoot
			if errors.Join(span.UnmarshalText([]byte(c.Span)), end.UnmarshalText([]byte(c.End))) == nil {
				s.executor.learnEnd(span, end)
			}
		}
	}
	rates, err := s.ledger.Rates(ctx)
	if err != nil {
		return err
	}
	account, err := s.ledger.Account(ctx, chain.KeyOf(s.secret))
	if err != nil {
		return err
	}
	s.market = market{account.Height, account.Account.GetBalance(), rates.UrgentSlot}
	return nil
}

// send delivers one buy. What it won shows in the blocks, and what it missed is named again.
func (s *session) send(ctx context.Context, e chain.Envelope) {
	ctx, cancel := context.WithTimeout(ctx, max(time.Duration(s.reach+2)*s.blockTime(), 2*time.Second))
	defer cancel()
	s.buysSent.Add(1)
	_, err := s.ledger.Deliver(ctx, e)
	if err != nil {
		s.buysUnplaced.Add(1)
		s.log.Debug("a buy was not placed", "expiry", e.Expiry, "tip", e.Tip, "error", err)
	}
	if errors.Is(err, chain.WrongChain) {
		s.fail(errors.New("the blocks that it followed are not the ledger's"))
	}
}
