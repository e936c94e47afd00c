package validator

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"runtime/debug"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/genesis"
	"github.com/kestrel-bridge/kestrel/internal/node"
)

// Open returns the validator that the settings describe.
func Open(c Config, log *slog.Logger) (*Validator, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	o := Options{Balances: BalancesIn(c.Genesis), DataDir: c.DataDir, Cores: runtime.GOMAXPROCS(0), Log: log}
	if c.Cores > 0 {
		o.Cores = min(c.Cores, runtime.NumCPU())
	}
	var err error
	if o.Genesis, err = genesis.ReadManifest(c.Genesis); err != nil {
		return nil, node.BadKey("genesis", "%v", err)
	}
	if c.Key != "" {
		if o.Secret, err = client.ReadKey(c.Key); err != nil {
			return nil, node.BadKey("key", "%v", err)
		}
	}
	ledger, err := client.Dial(c.Replicas)
	if err != nil {
		return nil, node.BadKey("replicas", "%v; write each as host:port", err)
	}
	o.Ledger = replicas{ledger}
	for _, addr := range c.Peers {
		o.Peers = append(o.Peers, client.DialWatcher(addr))
	}
	return New(o), nil
}

// BalancesIn is the Balances of the genesis in a directory.
func BalancesIn(dir string) func() ([]uint64, error) {
	return func() ([]uint64, error) {
		g, err := genesis.Read(dir)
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
	debug.SetGCPercent(50)
	if memoryMiB > 0 {
		debug.SetMemoryLimit(int64(memoryMiB) << 20)
	}
}

// Serve is Run, with the API served at an address.
func (v *Validator) Serve(ctx context.Context, addr string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return node.BadKey("listen", "%v; choose a free address of this machine", err)
	}
	v.Log.Info("serving", "listen", listener.Addr().String(), "chain", v.chain, "watcher", v.Secret == nil)
	go v.checkSpeed()

	ctx, cancel := context.WithCancel(ctx)
	served := make(chan error, 1)
	go func() {
		defer cancel()
		served <- node.Serve(ctx, listener, v.Handler(), v.Log)
	}()
	err = v.Run(ctx)
	cancel()
	return errors.Join(err, <-served)
}
