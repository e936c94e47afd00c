package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

const maxRequest = 1 << 10

// view is what a session shows to the handlers.
type view struct {
	height uint64
	heard  time.Time
	why    error // it is not buying

	holdings *holdings // nil between sessions; it alone moves on, and is safe for concurrent use
	funds
	totals
}

// show sets the view between sessions, to say why the provider is not buying.
func (p *provider) show(why error) { p.view.Set(view{why: cmp.Or(p.alarm, why)}) }

func (s *session) publish() {
	b := s.book
	s.view.Set(view{
		height: s.executor.height, heard: time.Now(), why: cmp.Or(s.alarm, s.why),
		holdings: &s.executor.holdings, funds: b.funds, totals: b.totals,
	})
}

// standing returns the view. Once blocks have stopped coming, it must not be taken for current.
func (p *provider) standing() view {
	v, _ := p.view.Get()
	if silence := time.Since(v.heard); v.why == nil && silence > max(5*p.blockTime(), 3*time.Second) {
		v.why = fmt.Errorf("it has heard no block for %s", silence.Round(time.Second))
	}
	return v
}

func (p *provider) handler(port *daemon.Port) http.Handler {
	registry := daemon.NewRegistry()
	registry.MustRegister(metrics{p})
	port.Register(registry)
	mux := daemon.NewMux(registry, func() error { return p.standing().why })
	mux.Handle(api.NewProviderHandler(p, daemon.RPCOptions(maxRequest)))
	return mux
}

// Quote implements api.ProviderHandler.
func (p *provider) Quote(_ context.Context, r *api.QuoteRequest) (*api.QuoteResponse, error) {
	if r.Chain != p.chain.String() {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("buys on chain %s; pass that as chain", p.chain))
	}
	v := p.standing()
	if v.why != nil {
		return &api.QuoteResponse{Height: v.height, Why: notBuying(v.why)}, nil
	}
	seller := v.holdings.of(chain.Account(r.Seller))
	answer := &api.QuoteResponse{Height: seller.height, Overdraft: r.Amount > seller.balance}
	if answer.Overdraft {
		answer.Why = fmt.Sprintf("It is an overdraft: after block %d, the account holds %s in Kestrel.", seller.height, phrase.Dollars(seller.balance))
		return answer, nil
	}
	var q chain.Quote
	q, answer.Why = p.quote(v.funds, seller, r.Amount)
	if answer.Why != "" {
		return answer, nil
	}
	p.quotes.Add(1)
	answer.Quote = api.NewQuote(q.Sign(p.chain, r.Amount, p.secret))
	return answer, nil
}

func notBuying(why error) string { return fmt.Sprintf("It is not buying: %v.", why) }

// Book implements api.ProviderHandler.
func (p *provider) Book(context.Context, *api.BookRequest) (*api.BookResponse, error) {
	v := p.standing()
	answer := &api.BookResponse{
		Chain: p.chain.String(), Key: chain.KeyOf(p.secret).String(), Height: v.height, Buying: v.why == nil,
		FlatFee: p.fees.Flat, FeeBps: p.fees.Bps, DryFeeBps: p.fees.DryBps, Version: daemon.Version(),
		Balance: v.balance, Exposure: v.exposure,
	}
	if v.why != nil {
		answer.Why = notBuying(v.why)
	}
	return answer, nil
}

// metrics shows the view to Prometheus. The rules in deploy/ read it.
type metrics struct{ p *provider }

func (m metrics) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, out) }

func (m metrics) Collect(out chan<- prometheus.Metric) {
	add := func(kind prometheus.ValueType, name, help string, value uint64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("kestrel_provider_"+name, help, nil, nil), kind, float64(value))
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	v, flag := m.p.standing(), map[bool]uint64{true: 1}
	add(gauge, "buying", "1 if it has caught up, hears the ledger, and sees no reason to stop.", flag[v.why == nil])
	add(gauge, "lie_ahead", "1 while a lie's total is above stall_ticks.", flag[errors.Is(v.why, errLieAhead)])
	add(gauge, "false_confirmed", "1 once the ledger has confirmed a false claim.", flag[errors.Is(v.why, errFalseConfirmed)])
	add(gauge, "height", "The last block that it has executed.", v.height)
	add(gauge, "balance_cents", "Its balance on the ledger.", v.balance)
	add(gauge, "exposure_cents", "What it has paid for withdrawals that the escrow has yet to pay.", v.exposure)
	add(counter, "bought_total", "Withdrawals that it bought, in the blocks that it has followed.", v.bought)
	add(counter, "earned_cents_total", "What the escrow paid it for those, less their prices.", v.earned)
	add(counter, "lost_cents_total", "The prices of those that the escrow did not pay it for.", v.lost)
	add(counter, "quotes_total", "Quotes that it has signed.", m.p.quotes.Load())
}
