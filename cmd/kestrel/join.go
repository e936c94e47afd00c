package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

type joinCmd struct {
	Watcher   joinWatcherCmd   `cmd:"" help:"Write a watcher's directory, from one replica's address and the chain's id."`
	Validator joinValidatorCmd `cmd:"" help:"Write the directories of a seat's two validators likewise, with a new playing key."`
}

type joinFlags struct {
	Replica string     `arg:"" help:"The public port of any replica."`
	Chain   chain.Hash `required:"" placeholder:"ID" help:"The chain's id, from a source that you trust."`
	caFlag
}

func (f joinFlags) join(ctx context.Context, dir string, n setup.Newcomer) error {
	replica, _, err := f.dial([]string{f.Replica})
	if err != nil {
		return err
	}
	defer replica.Close()
	n.Chain, n.Ask = chain.ID(f.Chain), f.askAddresses
	if f.CA != "" {
		if n.CA, err = os.ReadFile(f.CA); err != nil {
			return err
		}
	}
	if err := setup.Join(ctx, dir, replica.Directory(), n); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. Start it with:\n\n    kestrel %s --config %q\n", dir, n.Command(), filepath.Join(dir, setup.ConfigFile))
	return nil
}

func (f joinFlags) askAddresses(ctx context.Context, address string) (*api.AddressesResponse, error) {
	replica, _, err := f.dial([]string{address})
	if err != nil {
		return nil, err
	}
	defer replica.Close()
	return replica.Directory().Addresses(ctx, &api.AddressesRequest{})
}

type joinWatcherCmd struct {
	joinFlags
	Out    string `env:"-" type:"path" default:"watcher" placeholder:"DIR" help:"The directory to make."`
	Listen string `env:"-" default:"127.0.0.1:7901" help:"The address of its API and its pages."`
}

func (c *joinWatcherCmd) Run(ctx context.Context) error {
	err := c.join(ctx, c.Out, setup.Newcomer{Listen: c.Listen})
	if err == nil {
		fmt.Printf("\nIt serves plain text, at http://%s. Clients on other machines need tls_cert and tls_key in its settings.\n", c.Listen)
	}
	return err
}

type joinValidatorCmd struct {
	joinFlags
	Owner      chain.Key `required:"" env:"-" placeholder:"ADDRESS" help:"The account that stakes for the seat. Keep its key off this machine."`
	Out        string    `env:"-" type:"path" default:"validator" placeholder:"DIR" help:"The directory to make. The twin's has -twin after that name."`
	Listen     string    `env:"-" default:"127.0.0.1:7601" help:"The address of its status and metrics."`
	TwinListen string    `env:"-" placeholder:"ADDR" help:"The same for its twin. By default, 50 ports higher on loopback."`
	SeatPorts  []string  `env:"-" placeholder:"ADDR" help:"Every replica's port for seats, in the order of their numbers, in place of those that the replica lists."`
}

func (c *joinValidatorCmd) Run(ctx context.Context) error {
	_, playing, err := ed25519.GenerateKey(nil)
	twin := filepath.Clean(c.Out) + "-twin"
	if err == nil {
		err = c.join(ctx, c.Out, setup.Newcomer{
			Listen: c.Listen, Playing: playing, Owner: c.Owner, SeatPorts: c.SeatPorts,
			TwinDir: twin, TwinListen: cmp.Or(c.TwinListen, setup.TwinListen(c.Listen)),
		})
	}
	if err == nil {
		fmt.Printf("\nIts twin has the same key, so that either can fail. Start that at another site:\n\n    kestrel validator --config %q\n", filepath.Join(twin, setup.ConfigFile))
		fmt.Printf("\nThey wait for a seat. Its owner, %s, needs a bond and some fees on the ledger. With that key's file, run:\n\n"+
			"    kestrel bond --key OWNER.key\n    kestrel playing-key --key OWNER.key %s\n", c.Owner, chain.KeyOf(playing))
	}
	return err
}
