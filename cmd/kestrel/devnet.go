package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// playMoney is what the wallet page of a devnet has to give away, in cents.
const playMoney = 100_000_000_00

type devnetCmd struct {
	Dir        string `type:"path" default:"devnet" help:"Where it keeps its data. If a chain is there already, that is run, and flags that describe another are refused."`
	Port       int    `default:"7401" help:"The first replica's port. The others follow it; peers start 100 higher, validators 200, providers 400, the watcher 500, and witnesses 600."`
	Validators int    `default:"1" help:"Honest validators."`
	Providers  int    `default:"1" env:"-" help:"Providers, which buy withdrawals."`

	Asset []newAsset `env:"-" placeholder:"SYMBOL:DECIMALS" help:"List another asset, such as EUR:2. The funded key holds some on the ledger and in Kestrel, and is its issuer."`
	chainFlags
	jsonFlag
}

func (*devnetCmd) Help() string {
	return "By default it funds 1,000 users for kestrel load, and ten attackers for kestrel attack. Seats that --dishonest asks for are silent, so they delay payouts for the first window."
}

func (c *devnetCmd) Run(ctx context.Context, typed *kong.Context) (err error) {
	devnet, err := c.open(typed)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, devnet.Stop()) }() // After a failed start, how the others stopped would only bury its cause.
	if err := startDevnetDaemons(ctx, devnet); errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w; stop whatever holds that port, or make a devnet with another --port and --dir", err)
	} else if err != nil {
		return err
	}
	if err := c.announce(devnet); err != nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case crash := <-devnet.Crashes(): // killing a daemon is a fair thing to try on a devnet
			fmt.Fprintln(os.Stderr, crash)
		}
	}
}

// startDevnetDaemons waits until each is ready. But a provider never is under terms that it has not approved, so on an amended chain it gets only a while.
func startDevnetDaemons(ctx context.Context, devnet *cluster.Cluster) error {
	if err := devnet.Start(ctx, slices.Concat(devnet.Replicas, devnet.Validators, devnet.Watchers, devnet.Witnesses)); err != nil {
		return err
	}
	ledger, err := client.Dial(cluster.Addrs(devnet.Replicas))
	if err != nil {
		return err
	}
	defer ledger.Close()
	status, err := ledger.Status(ctx)
	if err != nil {
		return err
	} else if status.Amendments.GetSerial() == 0 {
		return devnet.Start(ctx, devnet.Providers)
	}
	unapproved := errors.New("after an amendment, its config.toml needs the approved_guests and approved_constants that its log names")
	awhile, cancel := context.WithTimeoutCause(ctx, 10*time.Second, unapproved)
	defer cancel()
	if err = devnet.Start(awhile, devnet.Providers); errors.Is(err, unapproved) {
		fmt.Fprintf(os.Stderr, "Fast exits will fail, since %v.\n\n", err)
		return nil
	}
	return err
}

func (c *devnetCmd) open(typed *kong.Context) (*cluster.Cluster, error) {
	switch devnet, err := cluster.Open(c.Dir); {
	case err == nil:
		return devnet, c.checkFlags(typed, devnet)
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	if !given(typed, "accounts") {
		c.Accounts = 1000
	}
	if !given(typed, "dishonest") {
		c.Dishonest = 10
	}
	plan, err := c.planNew()
	if err != nil {
		return nil, err
	}
	// Silent seats would hold up every agreement for a window. So attackers that nobody asked for keep their bonds, for kestrel attack to stake.
	if plan.Constants.Continuous() && !given(typed, "dishonest") && c.Scenario == "" {
		for i := range plan.Others {
			a := &plan.Others[i]
			a.Ledger, a.Stake = a.Ledger+a.Stake, 0
		}
	}
	if len(c.Asset) > 0 && !plan.Constants.Kernel() {
		return nil, errors.New("--asset needs the kernel, so a continuous chain of the newest rules and no other guest")
	}
	for _, a := range c.Asset {
		plan.Assets = append(plan.Assets, chain.Listing(a))
	}
	plan.Faucet, plan.Trial = playMoney, new(true)
	if _, _, err := setup.Init(c.Dir, plan, cluster.DevnetLayout(c.Port, c.Validators, c.Providers)); err != nil {
		return nil, err
	}
	return cluster.Open(c.Dir)
}

// planNew gives the kernel a longer history than any other guest.
func (c *devnetCmd) planNew() (setup.Plan, error) {
	base := c.withEditionThatFits(cluster.DevnetConstants())
	flags := c.withDefaultGuest(cluster.WithRoomForTheKernel(base))
	if flags.Kernel != nil && *flags.Kernel {
		base = cluster.WithRoomForTheKernel(base)
	}
	return flags.plan("devnet", base, chain.DefaultPreset)
}

// checkFlags refuses the flags that ask for another devnet than the one in the directory. The command that made it passes.
func (c *devnetCmd) checkFlags(typed *kong.Context, devnet *cluster.Cluster) error {
	g, err := genesisdir.ReadManifest(filepath.Join(c.Dir, setup.GenesisDir))
	if err != nil {
		return err
	}
	flags := c.chainFlags
	flags.Kernel = nil // The stored constants say whether it has the kernel.
	plan, err := flags.plan(g.Name, g.Constants, "")
	otherConstants := plan.Constants != g.Constants
	if err != nil && !otherConstants { // Other constants need not suit the stored ones that they would join.
		return err
	}
	differs := map[string]bool{
		"dir": false, "json": false, "name": plan.Name != g.Name, "guest": !bytes.Equal(plan.Guest, g.Guest),
		"set": otherConstants, "constants": otherConstants, "scenario": otherConstants,
		"call-data":  c.CallData != nil && *c.CallData != (g.Constants.Has(chain.CallData) && !g.NoData),
		"kernel":     c.Kernel != nil && *c.Kernel != g.Constants.Kernel(),
		"preset":     (c.Preset == chain.Continuous) != g.Constants.Continuous(),
		"asset":      !slices.EqualFunc(c.Asset, g.Assets, func(a newAsset, l chain.Listing) bool { return a.Symbol == l.Symbol && a.Decimals == l.Decimals }),
		"port":       !strings.HasSuffix(devnet.Replicas[0].API, fmt.Sprint(":", c.Port)),
		"validators": c.Validators != len(devnet.Validators), "providers": c.Providers != len(devnet.Providers),
	}
	for _, flag := range typed.Selected().Flags {
		switch other, compared := differs[flag.Name]; {
		case !given(typed, flag.Name):
		case other:
			return fmt.Errorf("%s holds a chain already, and --%s asks for another; leave that out, name a new --dir, or delete this one", c.Dir, flag.Name)
		case !compared:
			fmt.Fprintf(os.Stderr, "%s holds a chain already, so --%s has no effect.\n", c.Dir, flag.Name)
		}
	}
	return nil
}

func (c *devnetCmd) announce(devnet *cluster.Cluster) error {
	g, err := genesisdir.ReadManifest(filepath.Join(c.Dir, setup.GenesisDir))
	if err != nil {
		return err
	}
	replicas, validators := cluster.Addrs(devnet.Replicas), cluster.Addrs(devnet.Validators)
	providers := strings.Join(cluster.Addrs(devnet.Providers), ",")
	watchers := cluster.Addrs(devnet.Watchers)
	// A watcher's explorer also knows Kestrel's balances and verdicts.
	explorer, key := client.URL(slices.Concat(watchers, replicas)[0]), filepath.Join(c.Dir, setup.TreasuryKey)
	if c.JSON {
		return printJSON(map[string]any{
			"chain": g.ID(), "replicas": replicas, "validators": validators, "watchers": watchers,
			"providers": cluster.Addrs(devnet.Providers), "explorer": explorer, "key": key,
		})
	}
	inAsset := ""
	if len(g.Assets) > 0 {
		inAsset = fmt.Sprintf("  kestrel withdraw 10 --asset %s --wait\n", g.Assets[0].Symbol)
	}
	fmt.Printf(`The devnet is up, with a block every %s and a window of %d. Its data and logs are in %s.

  explorer    %s
  wallet      %[4]s/wallet
  replicas    %s
  validators  %s
  watcher     %[8]s
  providers   %[9]s
  funded key  %[7]s

In another terminal, try:

  export KESTREL_REPLICAS=%[5]s KESTREL_WATCHERS=%[8]s KESTREL_PROVIDERS=%[9]s KESTREL_KEY=%[7]s KESTREL_CHAIN=%[10]s
  kestrel withdraw 20.00 --fast
  kestrel withdraw 10.00 --wait
%[11]s
Ctrl-C stops it. Run it again to go on from where it stopped.
`, g.Constants.BlockTime, g.Constants.Window, c.Dir, explorer, strings.Join(replicas, ","), strings.Join(validators, ","), key, strings.Join(watchers, ","), providers, g.ID(), inAsset)
	return nil
}
