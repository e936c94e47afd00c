package validator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
)

// Open returns the validator that the settings describe. If its genesis is
// damaged, it waits until a replica has supplied another, or ctx ends.
func Open(ctx context.Context, c Config, log *slog.Logger) (*Validator, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	if err := disk(c.DataDir).checkFormat(diskHeadStart); err != nil {
		return nil, daemon.BadKey("data_dir", "%v; run the release that wrote it, or name an empty directory", err)
	}
	o := Options{Balances: BalancesIn(c.Genesis), DataDir: c.DataDir, Cores: runtime.GOMAXPROCS(0), Log: log}
	if c.Cores > 0 {
		o.Cores = min(c.Cores, runtime.NumCPU())
	}
	o.Wallet = c.WalletConfig
	var err error
	if c.Key != "" {
		if o.Secret, err = client.ReadKey(c.Key); err != nil {
			return nil, daemon.BadKey("key", "%v; name the file, of mode 600, that holds its seat's key, or leave it out for a watcher", err)
		}
	}
	if o.Genesis, err = loadGenesis(ctx, c, o.Secret, log); err != nil {
		return nil, daemon.BadKey("genesis", "%v; name the genesis directory that kestrel init wrote", err)
	}
	if o.Port, err = daemon.NewPort(c.Public, log); err != nil {
		return nil, err
	}
	trust, err := client.WithCAFile(c.CA)
	if err != nil {
		return nil, daemon.BadKey("ca", "%v; name a file of certificates in PEM, or leave it out", err)
	}
	ledger, err := client.Dial(c.Replicas, client.InOrder(), trust)
	if err != nil {
		return nil, daemon.BadKey("replicas", "%v; write each as host:port", err)
	}
	o.Ledger = replicas{ledger}
	o.PublicLedger, _ = client.Dial(c.Replicas, client.InOrder(), trust) // they were good a moment ago
	transfers, _ := client.Dial(c.Replicas, client.InOrder(), trust)
	o.States = transfers.States()
	if o.Secret != nil {
		if err := o.dialDoors(c); err != nil {
			return nil, daemon.BadKey("doors", "%v; list the address of every replica's seats' port", err)
		}
	}
	return New(o), nil
}

// dialDoors gives a validator with a key the seats' ports in place of the public
// ones. There it can tell a replica from an impostor, and strangers cannot crowd it out.
func (o *Options) dialDoors(c Config) error {
	addrs, err := c.doors()
	if err != nil {
		return err
	}
	// Transfers of states have connections of their own, so that no query waits behind one.
	queries, queriesErr := seat.DialCalls(o.Secret, o.Genesis.Authority, addrs)
	transfers, transfersErr := seat.DialCalls(o.Secret, o.Genesis.Authority, addrs)
	if err := cmp.Or(queriesErr, transfersErr); err != nil {
		return err
	}
	moves, err := seat.Dial(seat.Config{Secret: o.Secret, Genesis: o.Genesis, Doors: addrs, Log: o.Log})
	if err != nil {
		return err
	}
	o.Ledger, o.States = doors{replicas{queries}, moves}, transfers.States()
	o.Seat, o.hangUp = moves, moves.Close
	return nil
}

// BalancesIn is the Balances of the genesis in a directory.
func BalancesIn(dir string) func() ([]uint64, error) {
	return func() ([]uint64, error) {
		g, err := genesisdir.Read(dir)
		if err != nil {
			return nil, err
		}
		return g.Balances(), nil
	}
}

// LimitProcess keeps this process to some cores, and its garbage collector to
// some memory. The heap is large, long-lived and almost free of pointers, so
// collecting often costs little.
func LimitProcess(cores, memoryMiB int) {
	runtime.GOMAXPROCS(cores)
	debug.SetGCPercent(25)
	if memoryMiB > 0 {
		debug.SetMemoryLimit(int64(memoryMiB) << 20)
	}
}

// Serve is Run, with the API and the explorer served at an address.
func (v *Validator) Serve(ctx context.Context, addr string) error {
	if v.hangUp != nil {
		defer v.hangUp()
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return daemon.BadKey("listen", "%v; choose a free address of this machine", err)
	}
	v.Log.Info("serving", "listen", listener.Addr().String(), "chain", v.chain, "watcher", v.Secret == nil)

	ctx, cancel := context.WithCancel(ctx)
	go v.watchSpeed(ctx)
	mux := v.Handler()
	if v.PublicLedger != nil {
		v.mountExplorer(ctx, mux)
	}
	served := make(chan error, 1)
	go func() {
		defer cancel()
		served <- v.Port.Serve(ctx, listener, mux)
	}()
	err = v.Run(ctx)
	cancel()
	return errors.Join(err, <-served)
}

// mountExplorer serves the explorer, as one more client of the public APIs.
func (v *Validator) mountExplorer(ctx context.Context, mux *http.ServeMux) {
	o := explorer.Options{Ledger: v.PublicLedger, Watcher: client.DialWatcher(daemon.SelfAddr, client.WithHTTPClient(v.Port.Self()))}
	o.Wallet = v.Wallet
	for i := range v.PublicLedger.Len() {
		o.Replicas = append(o.Replicas, v.PublicLedger.Pin(i))
	}
	explorer.New(ctx, o).Mount(mux)
}
