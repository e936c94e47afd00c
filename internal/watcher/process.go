// Package watcher is the watcher, which executes the inbox and tells users what Kestrel
// made of it, and the provider, which is a watcher with a key. That buys withdrawals: it pays
// their recipients now, and is paid by the escrow once their epoch is confirmed
// (docs/protocol.md, "A fast exit").
//
//	parts, then blocks -> executor -> verdicts, balances, pages, alarms (watch.go)
//	                               -> with package market: signed quotes (buying.go)
//
// Neither sends a move. At each start it downloads the recorded state
// and the inboxes since, and then follows the blocks. The ledger keeps each quote to its terms,
// whenever it was signed. So a crash, a power cut and an empty disk are almost the same to it.
// Its disk holds only what a later start could not find out: past epochs' ends, verdicts and changes,
// its alarms, and the state from which to check the epochs that it misses (audit.go).
package watcher

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

const (
	verdictsDir = "verdicts"

	restartPause = time.Second
)

// process is a running watcher or provider. One goroutine runs one session after another, and
// owns the second group of fields and all that a session holds. The handlers use only the others.
type process struct {
	policy       market.Policy
	offers       map[chain.AssetID]market.Offer
	genesis      *genesis.Genesis
	chain        chain.ID
	alarmPath    string
	secret       ed25519.PrivateKey // A watcher has none.
	trusted      []string           // These own the seats that it trusts.
	trustedUpTo  uint64             // Its operator vouches for the ends of the epochs up to this.
	guestFee     uint64             // See Watching.GuestFee.
	acceptedUpTo uint64             // Its operator has accepted the losses of the epochs up to this.
	parts        *partclient.Downloader
	verdicts     verdictFiles
	checkpoint   checkpointFile
	firstState   func() (*machine.State, error) // It makes the state before the first epoch.
	log          *slog.Logger
	env          env.Env
	// forgetters make the handlers' own clients forget the ledger's height. They are all added before the first session.
	forgetters []func()

	ledger *client.Client
	alarm  error // It is set once a false claim has been confirmed.

	tooOld       atomic.Bool // The announced terms need a later release.
	termsOnce    sync.Once
	terms        *terms.Cache
	view         wait.Latest[view]
	fresh        freshness
	unwritten    wait.Backlog
	held         heldVerdicts
	audited      wait.Latest[progress]
	logged       wait.Latest[*ends] // The log of ends is known to be of the history of the session that has these.
	histories    wait.Latest[historyCheck]
	pace         wait.Latest[pace]
	checkpointed atomic.Pointer[audit.Cursor] // An earlier process had come so far. The check of histories takes it from here.
	hashedBefore atomic.Uint64                // An earlier process, whose state is lost, had checked the histories up to this epoch.
	mishandled   depositAlarms
	accounts     atomic.Pointer[[]chain.Account] // A provider's are set before its first view.
	lastLoss     wait.Latest[uint64]             // This is the newest epoch that did not repay it, or 0.
	mending      mending
	carried      carriedLists
	quotes       atomic.Uint64
}

// Run runs a watcher until ctx ends, and then returns nil.
func Run(ctx context.Context, c Config, log *slog.Logger) error {
	if err := c.CheckWallet(); err != nil {
		return err
	}
	p, err := open(c.Watching, log)
	if err != nil {
		return err
	}
	return p.serve(ctx, c.Listen, c.Public, c.WalletConfig)
}

func open(c Watching, log *slog.Logger) (p *process, err error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	p = &process{
		alarmPath: filepath.Join(c.DataDir, alarmFile), log: log, env: c.Env, trusted: c.TrustedSeats, trustedUpTo: c.TrustUpTo, guestFee: c.GuestFee,
		fresh: freshness{wanted: make(chan struct{}, 1)}, unwritten: wait.Backlog{Limit: unwrittenEpochs},
	}
	p.genesis, err = genesisdir.ReadManifest(c.Genesis)
	if err != nil {
		return nil, daemon.BadKey("genesis", "%v; name the genesis directory that kestrel init wrote", err)
	}
	if err := p.readAlarms(); err != nil {
		return nil, daemon.BadKey("data_dir", "%v; name a directory that this daemon may write to", err)
	}
	trust, err := client.WithCAFile(c.CA)
	if err != nil {
		return nil, daemon.BadKey("ca", "%v; name a file of certificates in PEM, or leave it out", err)
	}
	p.ledger, err = client.Dial(c.Replicas, client.InOrder(), client.WithChain(p.genesis.ID()), client.WithDialer(c.Env.Dial), trust)
	if err != nil {
		return nil, daemon.BadKey("replicas", "%v; write each as host:port", err)
	}
	p.chain, p.policy.Life = p.genesis.ID(), market.QuoteLife(p.genesis.Constants)
	p.parts, p.verdicts = partclient.Over(p.ledger.Parts()), verdictFilesIn(c.Env, c.DataDir, p.chain, p.genesis)
	p.checkpoint = checkpointFile{c.Env, filepath.Join(c.DataDir, checkpointName), p.chain}
	p.firstState = func() (*machine.State, error) { return firstStateIn(c.Genesis) }
	p.histories.Set(historyCheck{next: 1}) // The checkpoint waits for that check, however late it begins.
	p.show(errors.New("it is waiting for the ledger"))
	return p, nil
}

func (p *process) serve(ctx context.Context, addr string, public daemon.Public, wallet explorer.WalletConfig) error {
	defer p.ledger.Close()
	defer p.stopKeeping()
	port, err := daemon.NewPort(public, p.log)
	if err != nil {
		return err
	}
	listener, err := p.env.Listen(addr)
	if err != nil {
		return daemon.BadKey("listen", "%v; choose a free address of this machine", err)
	}
	p.log.Info("serving", "listen", listener.Addr().String(), "chain", p.chain)
	tasks, ctx := errgroup.WithContext(ctx)
	handler := p.handler(ctx, port, wallet)
	go p.keepAuditing(ctx, p.ledger.Fork(0))
	go p.keepCheckingHistories(ctx, p.ledger.Fork(0))
	go p.keepMending(ctx, p.ledger.Fork(0))
	go p.keepCheckpoint(ctx)
	go p.keepEnds(ctx, p.ledger.Fork(0))
	tasks.Go(func() error { return port.Serve(ctx, listener, handler) })
	tasks.Go(func() error {
		p.run(ctx)
		return nil
	})
	return tasks.Wait()
}

// run starts afresh, at another replica, whenever a session fails.
func (p *process) run(ctx context.Context) {
	for {
		err := p.session(ctx)
		if ctx.Err() != nil {
			return
		}
		p.log.Warn("starting again", "error", err)
		p.show(err)
		p.ledger = p.ledger.Afresh()
		wait.For(ctx, max(p.blockTime(), restartPause))
	}
}

func (p *process) rulebook() *terms.Cache {
	p.termsOnce.Do(func() { p.terms = terms.NewCache(p.genesis.Terms(), p.parts.Part) })
	return p.terms
}

// played returns the constants of the oldest unconfirmed epoch, or those of the genesis until it has caught up.
func (p *process) played() chain.Constants {
	v, _ := p.view.Get()
	if t := cmp.Or(v.oldest().terms, v.open.terms); t != nil {
		return t.Constants
	}
	return p.genesis.Constants
}

func (p *process) stallTicks() uint64 { return p.played().Bounds().StallTicks }

func (p *process) blockTime() time.Duration { return time.Duration(p.genesis.Constants.BlockTime) }
