// Package undercut plays a hostile provider of fast exits.
package undercut

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// Provider asks no fee at all, and sets each quote's floor so that
// the quote holds only while its balance stays as it is. So the pool lets the withdrawal in. It
// then spends a little at the very start of each block, by buying a withdrawal of its own with a
// tip that no wallet matches. Each of its quotes thus fails as late as a quote can.
type Provider struct {
	api.UnimplementedProviderHandler
	genesis *genesis.Genesis
	chain   chain.ID
	secret  ed25519.PrivateKey
	record  *record.Writer

	bait atomic.Pointer[chain.Quote] // whose floor is its whole balance, after the newest block
}

// tip is more than a wallet bids, unless it is told to.
const tip = 10 * client.DefaultMaxTip

// Account is what one needs at the genesis: enough to seem able to buy anything.
func Account(secret ed25519.PrivateKey) genesis.Account {
	return genesis.Account{Key: chain.KeyOf(secret), Ledger: 1 << 40, Kestrel: 1 << 36}
}

// New returns one that writes what it sends to w.
func New(g *genesis.Genesis, secret ed25519.PrivateKey, w *record.Writer) *Provider {
	p := &Provider{genesis: g, chain: g.ID(), secret: secret, record: w}
	p.bait.Store(new(chain.Quote))
	return p
}

// Quote implements api.ProviderHandler.
func (p *Provider) Quote(_ context.Context, r *api.QuoteRequest) (*api.QuoteResponse, error) {
	q := p.quote(chain.Account(r.Seller), r.Amount)
	return &api.QuoteResponse{Quote: api.NewQuote(q), Height: q.Height}, nil
}

func (p *Provider) quote(seller chain.Account, amount uint64) chain.Quote {
	q := *p.bait.Load()
	q.Seller, q.Price, q.Floor = seller, amount, q.Floor-min(q.Floor, amount)
	return q.Sign(p.chain, amount, p.secret)
}

// Run serves quotes on a listener, and voids them through the replicas at addrs, until ctx ends.
func (p *Provider) Run(ctx context.Context, listener net.Listener, addrs []string) error {
	c, err := client.Dial(addrs)
	if err != nil {
		return err
	}
	defer c.Close()
	var running sync.WaitGroup
	defer running.Wait()
	mux := http.NewServeMux()
	mux.Handle(api.NewProviderHandler(p))
	server := &http.Server{Handler: mux, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	running.Go(func() { _ = server.Serve(listener) }) // it ends only when it is closed
	defer server.Close()

	for b, err := range c.Follow(ctx, 0, client.GameOnly()) {
		var account *api.AccountResponse
		if err == nil {
			account, err = c.Account(ctx, chain.KeyOf(p.secret))
		}
		if err != nil {
			return unlessEnded(ctx, err)
		}
		p.bait.Store(&chain.Quote{Height: b.Height, Block: b.Hash(), Expiry: math.MaxUint64, Cover: math.MaxUint64, Floor: account.Account.GetBalance()})
		amount := tip + p.genesis.Constants.MoveFee + 1
		own := p.quote(chain.Account(account.Account.GetIndex()), amount)
		e := chain.Envelope{
			Chain: p.chain, Expiry: b.Height + 2, Tip: tip,
			Moves: []chain.Move{chain.Withdraw{To: own.Provider, Amount: amount, Quotes: []chain.Quote{own}}},
		}
		running.Go(func() { _, _ = p.record.Submit(ctx, c, e.Sign(p.secret).Encode()) }) // the record has the answer
	}
	return nil
}

func unlessEnded(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("following the ledger: %w", err)
}
