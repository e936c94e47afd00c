package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// A provider is a watcher with a key. This file joins it to package market, and losses.go stops it after a loss.

// RunProvider runs a provider until ctx ends, and then returns nil.
func RunProvider(ctx context.Context, c ProviderConfig, log *slog.Logger) error {
	p, err := open(c.Watching, log)
	if err == nil {
		err = c.validate()
	}
	if err != nil {
		return err
	}
	p.secret, err = client.ReadKey(c.Key)
	if err != nil {
		return daemon.BadKey("key", "%v; name the file, of mode 600, that holds the key of its account", err)
	}
	p.policy.Fees = market.Fees{Flat: c.FlatFee, Bps: c.FeeBps, DryBps: max(c.DryFeeBps, c.FeeBps)}
	p.policy.MaxWithdrawal, p.policy.Guests, p.policy.Constants = c.MaxWithdrawal, c.ApprovedGuests, c.ApprovedConstants
	p.acceptedUpTo, p.offers = c.AcceptLossesUpTo, map[chain.AssetID]market.Offer{}
	for _, text := range c.Assets {
		offer, err := market.ParseOffer(text)
		if err != nil {
			return daemon.BadKey("assets", "has %q; %v", text, err)
		}
		p.offers[offer.Asset] = offer
	}
	p.log.Info("it buys", "key", chain.KeyOf(p.secret))
	return p.serve(ctx, c.Listen, c.Public, explorer.WalletConfig{})
}

func (p *process) buys() bool { return p.secret != nil }

// Quote implements api.ProviderHandler.
func (p *process) Quote(ctx context.Context, r *api.QuoteRequest) (*api.QuoteResponse, error) {
	if r.Chain != p.chain.String() {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("buys on chain %s; pass that as chain", p.chain))
	}
	sum, err := sumToQuote(r)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	v, err := p.viewToQuoteFrom(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if why := v.whyNotBuying(); why != nil {
		return &api.QuoteResponse{Height: v.height, Why: notBuying(why)}, nil
	}
	d, err := p.deskFor(v, sum.Asset)
	if err != nil {
		return &api.QuoteResponse{Height: v.height, Why: notBuying(err)}, nil
	}
	seller := v.holding(chain.Account(r.Seller))
	if v.balances.assetOf(seller.Account) != d.number { // It may have yet to see the purse opened.
		return &api.QuoteResponse{Height: v.height, Why: fmt.Sprintf("After block %d, that account is not one of %s.", v.height, d.Asset.Name())}, nil
	}
	answer := &api.QuoteResponse{Height: seller.Height, Overdraft: sum.Units > seller.Balance}
	if answer.Overdraft {
		answer.Why = fmt.Sprintf("It is an overdraft: after block %d, the account holds %s in Kestrel.", seller.Height, d.Asset.Format(seller.Balance))
		return answer, nil
	}
	var q chain.Quote
	q, answer.Why = d.Quote(d.Funds, seller, sum.Units)
	if answer.Why != "" {
		return answer, nil
	}
	notice := max(cmp.Or(v.open.terms, p.genesis.Terms()).Constants.UnbondBlocks, market.LeastQuoteLife) // Terms that it has yet to hear of can take effect after that.
	q.Expiry = min(q.Expiry, v.height+notice, v.height+market.QuoteLife(p.played()), v.claims.lastSafeBlock(p.played()))
	p.quotes.Add(1)
	answer.Quote = api.NewQuoteIn(sum.Asset, q.SignSum(p.chain, sum, p.secret))
	return answer, nil
}

func sumToQuote(r *api.QuoteRequest) (sum chain.Sum, _ error) {
	if r.Asset == "" && r.Units == 0 {
		return chain.Cents(r.Amount), nil
	}
	if sum.Units = r.Units; sum.Asset.UnmarshalText([]byte(r.Asset)) != nil || sum.Asset.IsZero() || r.Amount != 0 {
		return sum, errors.New("give either an amount in cents, or another asset's id and units")
	}
	return sum, nil
}

// pausePatience is within the two seconds for which a client waits for a quote.
const pausePatience = 1500 * time.Millisecond

var errPaused = errors.New("a game may be decided in the next blocks, and it quotes again once it has seen how")

// viewToQuoteFrom waits a little if a quote would be too short to use. That lasts only until the game
// is decided, so it is an error, after which clients ask again, and not a refusal, after which they give up.
func (p *process) viewToQuoteFrom(ctx context.Context) (view, error) {
	paused := func(v view) bool {
		return v.whyNotBuying() == nil && v.claims.lastSafeBlock(p.played()) < v.height+market.LeastQuoteLife
	}
	v := p.current()
	if !paused(v) {
		return v, nil
	}
	err := daemon.Aside(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, pausePatience)
		defer cancel()
		return p.view.Await(ctx, func(next view) bool {
			v = next
			return !paused(v)
		})
	})
	if err != nil {
		return v, errPaused
	}
	return v, nil
}

func notBuying(why error) string { return fmt.Sprintf("It is not buying: %v.", why) }

var errUnvouched = errors.New("the ledger has not confirmed that its last block still stands")

// standingView returns the view, or an empty one if a restore may have undone its blocks.
func (w watcher) standingView(ctx context.Context) view {
	v := w.current()
	if v.height == 0 {
		return v
	}
	err := daemon.Aside(ctx, func() error {
		patient, cancel := context.WithTimeout(ctx, w.callPatience())
		defer cancel()
		head, err := w.fresh.head(patient)
		if v = w.current(); err != nil || v.height > 0 && !w.stillStands(patient, v, head) {
			return errUnvouched
		}
		return nil
	})
	if err != nil {
		return view{unready: cmp.Or(v.whyNotBuying(), errUnvouched)}
	}
	return v
}

// Book implements api.ProviderHandler.
func (w watcher) Book(ctx context.Context, _ *api.BookRequest) (*api.BookResponse, error) {
	p, v := w.process, w.standingView(ctx)
	answer := &api.BookResponse{
		Chain: p.chain.String(), Key: chain.KeyOf(p.secret).String(), Height: v.statedAt, Buying: v.whyNotBuying() == nil,
		FlatFee: p.policy.Fees.Flat, FeeBps: p.policy.Fees.Bps, DryFeeBps: p.policy.Fees.DryBps, Version: daemon.Version(),
		Balance: v.stated.Balance, Exposure: v.stated.Exposure, Assets: p.describeDesks(v),
	}
	if why := v.whyNotBuying(); why != nil {
		answer.Why = notBuying(why)
	}
	return answer, nil
}

func (s *session) findAccounts(ctx context.Context) error {
	key := chain.KeyOf(s.secret)
	answer, err := s.ledger.Purses(ctx, key)
	if err != nil {
		return fmt.Errorf("looking up its account: %w", err)
	}
	if answer.Account == nil {
		return fmt.Errorf("its key has no account; open one with: kestrel pay %s AMOUNT", key)
	}
	s.book.Account = chain.Account(answer.Account.Index)
	s.notePurses(answer)
	return nil
}

// lookAtFunds also compares its last block with the ledger's: on false blocks it would lose
// nothing, but nor would it ever hear that its quotes were being refused. Without an answer
// the book's own count will do, once it has one.
func (s *session) lookAtFunds(ctx context.Context) error {
	status, err := s.ledger.Status(ctx)
	if err == nil && status.Height == s.executor.height && status.Head != s.executor.hash.String() {
		return errFalseBlocks
	}
	if w := status.GetWitnessing(); err == nil && status.Height >= s.executor.height && (w.GetWaitTicks() == 0 || w.Firm) {
		s.announcement.Confirm(chain.Amended{Serial: status.Amendments.GetSerial(), NoticeLeft: status.Amendments.GetNoticeLeft()})
	}
	account, err := s.ledger.Purses(ctx, chain.KeyOf(s.secret))
	if err == nil {
		s.book.State(account.Height, account.Account.GetBalance(), account.Account.GetExposure())
		s.notePurses(account)
	} else if s.book.FundsAt == 0 {
		return fmt.Errorf("asking for its balance: %w", err)
	}
	return nil
}

func (p *process) scrapeBuying(s *scrape.Readings, v view) {
	s.Flag("provider_buying", "1 if it is a ready watcher, and sees no reason to stop.", v.whyNotBuying() == nil)
	s.Flag("provider_stopped_by_loss", "1 while it has lost money in an epoch after accept_losses_up_to.", p.whyStopped() != nil)
	s.Gauge("provider_balance_cents", "Its balance on the ledger.", float64(v.stated.Balance))
	s.Gauge("provider_exposure_cents", "What it has paid for withdrawals that the escrow has yet to pay.", float64(v.stated.Exposure))
	s.Counter("provider_bought", "Withdrawals that it bought, in the blocks that it has followed.", float64(v.Bought))
	s.Counter("provider_earned_cents", "What the escrow paid it for those, less their prices.", float64(v.Earned))
	s.Counter("provider_lost_cents", "The prices of those that the escrow did not pay it for.", float64(v.Lost))
	s.Counter("provider_quotes", "Quotes that it has signed.", float64(p.quotes.Load()))
}
