// Package provider buys withdrawals: it pays their recipients now, and is paid by
// the escrow once their epoch is confirmed (docs/protocol.md, "A fast exit").
//
//	blocks -> executor: what each seller holds -> book: what money is left -> signed quotes
//
// A provider sends no move, and remembers nothing. At each start it takes a confirmed state
// from the replicas, and follows the blocks since; those hold all that it has bought and
// been paid. The ledger keeps each quote to its terms, whenever it was signed. So a
// crash, a power cut and an empty disk are all the same to it. Its one file says
// that a false claim was confirmed, which a later start could not find out.
package provider

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// alarmFile stops a provider from buying for as long as it exists, whatever it holds.
const alarmFile = "false-claim"

// provider is a running provider. One goroutine runs one session after another,
// and owns the alarm and all that a session holds. The handlers read only the view, and count quotes.
type provider struct {
	policy
	genesis    *genesis.Genesis
	chain      chain.ID
	genesisDir string
	alarmPath  string
	secret     ed25519.PrivateKey
	ledger     *client.Client
	log        *slog.Logger

	alarm error // once a false claim has been confirmed

	view   wait.Latest[view]
	quotes atomic.Uint64
}

// Run runs a provider until ctx ends, and then returns nil.
func Run(ctx context.Context, c Config, log *slog.Logger) error {
	p, err := open(c, log)
	if err != nil {
		return err
	}
	defer p.ledger.Close()
	port, err := daemon.NewPort(c.Public, log)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return daemon.BadKey("listen", "%v; choose a free address of this machine", err)
	}
	log.Info("serving", "listen", listener.Addr().String(), "chain", p.chain, "key", chain.KeyOf(p.secret))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return port.Serve(ctx, listener, p.handler(port)) })
	tasks.Go(func() error {
		p.run(ctx)
		return nil
	})
	return tasks.Wait()
}

func open(c Config, log *slog.Logger) (p *provider, err error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	p = &provider{
		genesisDir: c.Genesis, alarmPath: filepath.Join(c.DataDir, alarmFile), log: log,
	}
	if p.genesis, err = genesisdir.ReadManifest(c.Genesis); err != nil {
		return nil, daemon.BadKey("genesis", "%v; name the genesis directory that kestrel init wrote", err)
	}
	if p.secret, err = client.ReadKey(c.Key); err != nil {
		return nil, daemon.BadKey("key", "%v; name the file, of mode 600, that holds the key of its account", err)
	}
	if err := p.readAlarm(); err != nil {
		return nil, daemon.BadKey("data_dir", "%v; name a directory that this provider may write to", err)
	}
	trust, err := client.WithCAFile(c.CA)
	if err != nil {
		return nil, daemon.BadKey("ca", "%v; name a file of certificates in PEM, or leave it out", err)
	}
	if p.ledger, err = client.Dial(c.Replicas, client.InOrder(), trust); err != nil {
		return nil, daemon.BadKey("replicas", "%v; write each as host:port", err)
	}
	p.policy = policy{Fees{c.FlatFee, c.FeeBps, max(c.DryFeeBps, c.FeeBps)}, c.MaxWithdrawal, quoteLife(p.genesis.Constants)}
	p.chain = p.genesis.ID()
	p.show(errors.New("it is waiting for the ledger"))
	return p, nil
}

// run starts afresh, at another replica, whenever a session fails.
func (p *provider) run(ctx context.Context) {
	for {
		err := p.session(ctx)
		if ctx.Err() != nil {
			return
		}
		p.log.Warn("starting again", "error", err)
		p.show(err)
		p.ledger = p.ledger.Afresh()
		wait.For(ctx, max(p.blockTime(), time.Second))
	}
}

func (p *provider) blockTime() time.Duration { return time.Duration(p.genesis.Constants.BlockTime) }

func (p *provider) readAlarm() error {
	if err := storage.MakeDir(vfs.Default, filepath.Dir(p.alarmPath)); err != nil {
		return err
	}
	_, err := os.Stat(p.alarmPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	p.alarm = fmt.Errorf("%w, as %s says; delete that and start it again to go on buying", errFalseConfirmed, p.alarmPath)
	return err
}

func (p *provider) raiseAlarm(alarm error) {
	p.alarm = alarm
	p.log.Error("ALARM: it buys nothing more", "error", alarm)
	if err := storage.Write(vfs.Default, p.alarmPath, []byte(alarm.Error()+"\n")); err != nil {
		p.log.Error("cannot note the alarm, so a restart may clear it", "error", err)
	}
}
