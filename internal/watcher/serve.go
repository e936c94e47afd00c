package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// view is what a session shows to the handlers. Nothing in it changes, except for its ends.
type view struct {
	heard time.Time
	// unready says why it is not a sound watcher now, and doubt why the escrow
	// might not pay for a withdrawal. It buys only while both are nil.
	unready, doubt error

	kestrel        // It is zero until a session has caught up with its first block.
	ends    *ends  // Each session has its own.
	from    uint64 // See session.
	missed  uint64 // See session.
	trail   trail
	claims  games
	silence silence
	purses  map[chain.AssetID]purseFunds
	market.Funds
	stated   market.Funds // See market.Book.
	statedAt uint64
	market.Totals
}

func (v view) whyNotBuying() error { return cmp.Or(v.unready, v.doubt) }

// show sets the view while there is no state to show, to say why.
func (p *process) show(why error) { p.view.Set(view{unready: cmp.Or(p.alarm, why)}) }

// current returns the view. Once blocks have stopped coming, it is not ready.
func (p *process) current() view {
	v, _ := p.view.Get()
	if silence := time.Since(v.heard); v.unready == nil && silence > p.longestSilence() {
		v.unready = fmt.Errorf("it has heard no block for %s", silence.Round(time.Second))
	}
	return v
}

func (p *process) longestSilence() time.Duration { return max(5*p.blockTime(), 3*time.Second) }

// handler serves the watcher's API, and with it either quotes or the explorer.
func (p *process) handler(ctx context.Context, port *daemon.Port, wallet explorer.WalletConfig) http.Handler {
	registry := daemon.NewRegistry()
	scrape.Register(registry, "kestrel_", p.scrape)
	port.Register(registry)
	mux := daemon.NewMux(registry, port.Ready(p.ready))
	w := newWatcher(p)
	mux.Handle(api.NewWatcherHandler(w, daemon.RPCOptions(daemon.MaxRequest), api.OnlyFor(p.chain)))
	if p.buys() {
		mux.Handle(api.NewProviderHandler(w, daemon.RPCOptions(daemon.MaxRequest), api.OnlyFor(p.chain)))
		return mux
	}
	// The explorer is one more client of the public APIs.
	o := explorer.Options{Ledger: p.ledger.Fork(0), Watcher: client.DialWatcher(daemon.SelfAddr, client.WithHTTPClient(port.Self())), Wallet: wallet}
	for i := range p.ledger.Len() {
		o.Replicas = append(o.Replicas, p.ledger.Pin(i))
	}
	pages := explorer.New(ctx, o)
	pages.Mount(mux)
	p.forgetters = append(p.forgetters, pages.Forget)
	return mux
}

func (p *process) ready() error {
	if p.buys() {
		return p.current().whyNotBuying()
	}
	return p.whyNotAnswering(p.current())
}

// scrape shows the view to Prometheus. The rules in deploy/ read it.
func (p *process) scrape(s *scrape.Readings) {
	v := p.current()
	ready := p.whyNotAnswering(v) == nil
	s.Flag("watcher_ready", "1 if it has caught up, and hears the ledger in time.", ready)
	s.Flag("watcher_vouches", "1 if it is ready, has no alarm, and has checked every epoch after trust_up_to.", ready && p.whyNotVouching(v) == nil)
	s.Gauge("watcher_height", "The last block that it has executed.", float64(v.height))
	s.Gauge("watcher_trusted_epoch", "The newest epoch whose end it has only the ledger's word for, or 0.", float64(p.trustedEpoch(v)))
	s.Flag("watcher_lie_ahead", "1 while a lie's total is above stall_ticks, or could be made so at once.", v.claims.lieTicks() > p.stallTicks())
	s.Gauge("watcher_trusted_silent_ticks", "On a continuous chain, the most ticks for which all the seats that it trusts may have been absent.", float64(v.silence.after(v.height)))
	s.Flag("watcher_false_confirmed", "1 once the ledger has confirmed a false claim.", errors.Is(v.unready, errFalseConfirmed))
	s.Gauge("watcher_uncovered_cents", "How much more Kestrel owes, in balances and unpaid withdrawals, than the escrow holds.", float64(v.uncovered()))
	s.Gauge("watcher_uncovered_assets", "How many other assets than dollars Kestrel owes more of than their escrows hold.", float64(len(v.shortAssets)))
	s.Flag("watcher_guest_stopped", "1 if the guest stopped early in an epoch that is not yet confirmed.", v.anyUnconfirmed(epoch.stop) != nil)
	s.Flag("watcher_too_old", "1 if the terms that are announced need a later release.", p.tooOld.Load())
	s.Flag("watcher_deposit_mishandled", "1 once a deposit has been neither credited nor refunded, or both, or a debit has paid nobody.", p.mishandled.alarm() != nil)
	if p.buys() {
		p.scrapeBuying(s, v)
	}
}
