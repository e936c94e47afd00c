package wallet

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// leastMaxOffer is the limit on an offer for amounts so small that a hundredth of them is less.
const leastMaxOffer = 25

// WithdrawFast offers the lowest price that a provider quotes, and returns once
// the money has arrived, from a buyer or else from the escrow. Nobody vouches for
// a quote, so it offers at most maxOffer; 0 means a hundredth of the amount.
func (w *Wallet) WithdrawFast(ctx context.Context, move chain.Withdraw, providers []string, maxOffer uint64) error {
	if maxOffer == 0 {
		maxOffer = max(move.Amount/100, leastMaxOffer)
	}
	status, err := ask(ctx, w, w.Ledger.Status)
	if err != nil {
		return sentNothing(err)
	}
	offer, whyNot := bestOffer(w.askQuotes(ctx, status.ChainID(), move.Amount, providers), move.Amount, maxOffer)
	move.Offer = offer
	if offer == 0 {
		w.note("No provider will buy this withdrawal, so it will be paid in full in the usual way.\n%s"+
			"This command waits for that, but the withdrawal goes on without it.", whyNot)
	} else {
		w.note("The price of a fast withdrawal is %s, so %s will arrive.", phrase.Dollars(offer), phrase.Dollars(move.Amount-offer))
	}
	return w.Withdraw(ctx, move, true)
}

type quote struct {
	provider string
	answer   *api.QuoteResponse
	err      error
}

func (w *Wallet) askQuotes(ctx context.Context, id chain.ID, amount uint64, providers []string) []quote {
	ctx, cancel := context.WithTimeout(ctx, min(w.Timeout, advicePatience))
	defer cancel()
	quotes := make([]quote, len(providers))
	var asking sync.WaitGroup
	for i, addr := range providers {
		asking.Go(func() {
			provider := client.DialProvider(addr, w.Dialling...)
			defer provider.Close()
			answer, err := provider.Quote(ctx, id, amount)
			quotes[i] = quote{addr, answer, err}
		})
	}
	asking.Wait()
	return quotes
}

// bestOffer is 0 if no quote will do. The lines then say what is wrong with each.
func bestOffer(quotes []quote, amount, maxOffer uint64) (best uint64, whyNot string) {
	if len(quotes) == 0 {
		return 0, "  None is named; name one with --providers or KESTREL_PROVIDERS.\n"
	}
	var lines strings.Builder
	for _, q := range quotes {
		offer := max(q.answer.GetOffer(), 1) // since 0 would be no offer at all
		switch {
		case q.err != nil:
			fmt.Fprintf(&lines, "  %s gave no quote: %v\n", q.provider, q.err)
		case !q.answer.Available:
			fmt.Fprintf(&lines, "  %s says: %q\n", q.provider, q.answer.Why)
		case offer > maxOffer || offer >= amount:
			fmt.Fprintf(&lines, "  %s asks %s, and --max-offer is %s.\n", q.provider, phrase.Dollars(offer), phrase.Dollars(min(maxOffer, amount-1)))
		case best == 0 || offer < best:
			best = offer
		}
	}
	return best, lines.String()
}
