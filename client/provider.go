package client

import (
	"context"
	"net/http"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// maxProviderAnswer is more than a book takes that has every asset.
const maxProviderAnswer = 256 << 10

// Provider talks to one buyer of withdrawals, and tries each call once. It is
// safe for concurrent use.
type Provider struct {
	addr string
	http *http.Client
	rpc  api.ProviderClient
}

// DialProvider returns a client of the provider at addr, a host:port or a URL.
// It connects only when it is first used.
func DialProvider(addr string, options ...Option) *Provider {
	l := newLink(options)
	return &Provider{Redacted(addr), l.http, api.NewProviderClient(naming{unanswered{l.http}, l.chain}, l.url(addr), fromStranger(maxProviderAnswer))}
}

// Close releases the connections that are not in use.
func (p *Provider) Close() { p.http.CloseIdleConnections() }

// Quote asks for an order to buy one account's withdrawal of an amount. It checks
// nothing, and Client.Sell is the usual way to get one.
func (p *Provider) Quote(ctx context.Context, id chain.ID, seller chain.Account, amount uint64) (*api.QuoteResponse, error) {
	return p.QuoteOf(ctx, id, seller, chain.Cents(amount))
}

// QuoteOf is Quote for any asset. The seller is the index of an account of that asset.
func (p *Provider) QuoteOf(ctx context.Context, id chain.ID, seller chain.Account, sum chain.Sum) (*api.QuoteResponse, error) {
	request := &api.QuoteRequest{Chain: id.String(), Seller: uint32(seller), Amount: sum.Cents()}
	if !sum.Asset.IsZero() {
		request.Asset, request.Units = sum.Asset.String(), sum.Units
	}
	return p.rpc.Quote(ctx, request)
}

// Book says how the provider stands.
func (p *Provider) Book(ctx context.Context) (*api.BookResponse, error) {
	return p.rpc.Book(ctx, &api.BookRequest{})
}
