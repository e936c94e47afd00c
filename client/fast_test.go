package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// A stall is how a provider answers, given an honest answer with its price.
type stall func(context.Context, *api.QuoteResponse)

func honestly(context.Context, *api.QuoteResponse) {}

// bazaar is a ledger at height 9, whose rate is 2, and providers for account 7's withdrawal of $100.
type bazaar struct {
	api.UnimplementedLedgerHandler
	*testing.T
	exit FastExit
	good []chain.Key // the providers whose quotes hold
	sent []Terms
}

func (*bazaar) Rates(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
	return &api.RatesResponse{Height: 9, Slot: 2, UrgentSlot: 6}, nil
}

func (*bazaar) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true}, nil
}

func newBazaar(t *testing.T) *bazaar {
	needs.RealClock(t)
	b := &bazaar{T: t, exit: FastExit{Chain: chain.ID{1}, Constants: chain.Reference(), Seller: 7, Amount: 100_00}}
	b.exit.Constants.BlockTime = chain.Duration(40 * time.Millisecond)
	return b
}

func (b *bazaar) serve(h http.Handler) string {
	server := httptest.NewServer(h)
	b.Cleanup(server.Close)
	return server.URL
}

func (b *bazaar) add(price uint64, holds bool, answer stall) {
	_, secret, _ := ed25519.GenerateKey(nil)
	if holds {
		b.good = append(b.good, chain.KeyOf(secret))
	}
	quote := func(ctx context.Context, r *api.QuoteRequest) (*api.QuoteResponse, error) {
		q := chain.Quote{Seller: chain.Account(r.Seller), Price: price}.Sign(b.exit.Chain, r.Amount, secret)
		response := &api.QuoteResponse{Quote: api.NewQuote(q), Height: 9}
		answer(ctx, response)
		return response, nil
	}
	b.exit.Providers = append(b.exit.Providers, DialProvider(b.serve(connect.NewUnaryHandlerSimple(api.ProviderQuoteProcedure, quote))))
}

// sell returns what arrived. The ledger refuses any tip below leastTip as busy.
func (b *bazaar) sell(leastTip uint64) (arrived uint64, err error) {
	_, handler := api.NewLedgerHandler(b)
	c, err := Dial([]string{b.serve(handler)})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	_, err = c.Sell(b.Context(), b.exit, func(_ context.Context, terms Terms) (chain.Receipt, error) {
		b.sent = append(b.sent, terms)
		if len(terms.Quotes) > chain.MaxQuotes || slices.ContainsFunc(terms.Quotes, func(q chain.Quote) bool { return q.Seller != b.exit.Seller || !q.Verify(b.exit.Chain, b.exit.Amount) }) {
			b.Errorf("it carries %+v", terms.Quotes)
		}
		i := slices.IndexFunc(terms.Quotes, func(q chain.Quote) bool { return slices.Contains(b.good, q.Provider) })
		switch {
		case terms.Tip < leastTip:
			return chain.Receipt{Reason: chain.Busy}, nil
		case i < 0:
			return chain.Receipt{Reason: chain.ProviderDry}, nil
		}
		arrived = terms.Quotes[i].Price - 1 - terms.Tip
		if arrived < terms.Least {
			b.Errorf("%d arrived, and %d was shown", arrived, terms.Least)
		}
		return chain.Receipt{Height: 10}, nil
	})
	return arrived, err
}

// Providers once raced for each withdrawal with their tips, so that a rival who tipped
// one cent more won them all, and the user gained nothing. Now that cent goes to the user.
func TestOneCentMoreForTheUserWinsTheSale(t *testing.T) {
	b := newBazaar(t)
	b.exit.Constants.BlockTime = chain.Duration(time.Minute) // so that nobody is too slow
	for _, price := range []uint64{99_80, 99_85, 99_86, 99_70, 99_75} {
		b.add(price, true, honestly)
	}
	if arrived, err := b.sell(0); arrived != 99_82 || err != nil || len(b.sent) != 1 || b.sent[0].Least != 99_71 {
		t.Errorf("%d arrived, with %v, after %+v", arrived, err, b.sent)
	}
}

// A provider with no money once shut the market by quoting one cent.
func TestALowQuoteThatDoesNotHoldShutsNobodyOut(t *testing.T) {
	for bait, tries := range map[int]int{1: 1, 3: 1, 4: 2, 8: 3} {
		b := newBazaar(t)
		b.exit.Constants.BlockTime = chain.Duration(time.Second)
		b.add(99_85, true, honestly)
		for range bait {
			b.add(99_99, false, honestly)
		}
		if arrived, err := b.sell(0); arrived != 99_81 || err != nil || len(b.sent) > tries {
			t.Errorf("beside %d, %d arrived, with %v, after %d tries", bait, arrived, err, len(b.sent))
		}
	}
}

func TestNoAnswerKeepsAnHonestProviderFromBuying(t *testing.T) {
	b := newBazaar(t)
	b.add(100_00, false, func(ctx context.Context, _ *api.QuoteResponse) { <-ctx.Done() })
	b.add(100_00, false, func(_ context.Context, r *api.QuoteResponse) { r.Quote.Signature[0]++ })
	b.add(100_00, false, func(_ context.Context, r *api.QuoteResponse) { r.Quote, r.Overdraft = nil, true })
	b.add(100_00, false, honestly) // which starts the clock for the others
	b.add(100_00, true, func(_ context.Context, r *api.QuoteResponse) {
		r.Quote = api.NewQuote(chain.Quote{Seller: 8, Price: 100_00}.Sign(b.exit.Chain, 100_00, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	})
	b.add(100_01, true, honestly)
	b.add(1, true, honestly)
	b.add(99_85, true, func(context.Context, *api.QuoteResponse) { time.Sleep(200 * time.Millisecond) })
	if arrived, err := b.sell(0); arrived != 99_81 || err != nil {
		t.Errorf("%d arrived, with %v", arrived, err)
	}
}

func TestASaleThatIsOutbidBidsTheUrgentRate(t *testing.T) {
	b := newBazaar(t)
	b.add(99_85, true, honestly)
	if arrived, err := b.sell(7); arrived != 99_77 || err != nil || len(b.sent) != 2 {
		t.Errorf("%d arrived, with %v, after %+v", arrived, err, b.sent)
	}
}

// One full block once lowered the honest provider's rank, and four dear ones then took all the places.
func TestBeingOutbidDoesNotHandASaleToDearerProviders(t *testing.T) {
	b := newBazaar(t)
	b.exit.Constants.BlockTime = chain.Duration(time.Second)
	b.add(99_85, true, honestly)
	for range 7 {
		b.add(98_85, true, honestly)
	}
	if arrived, err := b.sell(7); arrived != 99_77 || err != nil {
		t.Errorf("%d arrived, with %v", arrived, err)
	}
}

func TestAnOverdraftIsBelievedOnlyOfAProviderThatHasSeenTheNewestBlock(t *testing.T) {
	b := newBazaar(t)
	var asked atomic.Int32
	b.add(99_85, true, func(_ context.Context, r *api.QuoteResponse) {
		if asked.Add(1) == 1 {
			r.Quote, r.Overdraft, r.Height = nil, true, 8
		}
	})
	if _, err := b.sell(0); err != nil || b.sent[0].Try != 2 {
		t.Errorf("it ends with %v, after %+v", err, b.sent)
	}
}

// A crowded port resets its callers now and then, and that once sent a withdrawal the slow way.
func TestALostAnswerFromTheOnlyProviderDoesNotEndASale(t *testing.T) {
	for lost, sold := range map[int32]bool{1: true, maxFailures - 1: true, maxFailures: false} {
		b := newBazaar(t)
		var asked atomic.Int32
		b.add(99_85, true, func(context.Context, *api.QuoteResponse) {
			if asked.Add(1) <= lost {
				panic(http.ErrAbortHandler)
			}
		})
		_, err := b.sell(0)
		if _, unsold := errors.AsType[*Unsold](err); sold && err != nil || !sold && !unsold {
			t.Errorf("after %d lost answers it ends with %v", lost, err)
		}
	}
}

// Each once had five tries of its own, so four of them outlasted a command's timeout, and the free way was never offered.
func TestProvidersCannotTakeTurnsToKeepASellerWaiting(t *testing.T) {
	b := newBazaar(t)
	var asked [4]atomic.Int32
	for i := range asked {
		b.add(0, false, func(_ context.Context, r *api.QuoteResponse) {
			r.Quote = nil
			if int(asked[i].Add(1)) > i*(maxFailures-1) {
				r.Height = 8 // It says that it is behind.
			}
		})
	}
	_, err := b.sell(0)
	if _, unsold := errors.AsType[*Unsold](err); !unsold || asked[3].Load() != maxFailures {
		t.Errorf("it ends with %v, after %d tries", err, asked[3].Load())
	}
}

func TestAWithdrawalThatIsNotSoldIsToldWhy(t *testing.T) {
	overdraft := func(_ context.Context, r *api.QuoteResponse) {
		r.Quote, r.Overdraft, r.Why = nil, true, "It is an overdraft."
	}
	lost := func(context.Context, *api.QuoteResponse) { panic(http.ErrAbortHandler) }
	for why, c := range map[string]struct {
		fill      func(*bazaar)
		sent      int
		overdraft bool
	}{
		"none is named":      {func(*bazaar) {}, 0, false},
		"It is an overdraft": {func(b *bazaar) { b.add(0, false, overdraft); b.add(0, false, overdraft) }, 0, true},
		"gave no quote":      {func(b *bazaar) { b.add(99_85, true, lost); b.add(0, false, overdraft) }, 0, false},
		"would cost $1.26, fee and tip included, and the limit is $1.25": {func(b *bazaar) { b.add(98_78, true, honestly); b.add(0, false, overdraft) }, 0, false},
		"provider_dry": {func(b *bazaar) { b.add(99_85, false, honestly) }, maxFailures, false},
	} {
		b := newBazaar(t)
		c.fill(b)
		_, err := b.sell(0)
		if unsold, ok := errors.AsType[*Unsold](err); !ok || unsold.Overdraft != c.overdraft || len(b.sent) != c.sent || !strings.Contains(err.Error(), why) {
			t.Errorf("it ends with %v, after %d tries; want %q", err, len(b.sent), why)
		}
	}
}

// A provider whose link had stalled had not seen the deposit, and the withdrawal was called an overdraft on its word (bug 605).
func TestAProviderThatStaysBehindDoesNotMakeAnOverdraft(t *testing.T) {
	b := newBazaar(t)
	b.add(0, false, func(_ context.Context, r *api.QuoteResponse) { r.Quote, r.Overdraft, r.Height = nil, true, 8 })
	_, err := b.sell(0)
	if unsold, ok := errors.AsType[*Unsold](err); !ok || unsold.Overdraft || !strings.Contains(err.Error(), "behind") {
		t.Errorf("it ends with %#v", err)
	}
}
