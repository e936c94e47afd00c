package main

import (
	"cmp"
	"errors"
	"os"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/wallet"
)

// walletFlags are shared by the users' commands.
type walletFlags struct {
	Replicas []string      `default:"127.0.0.1:7401" placeholder:"ADDR" help:"The ledger's replicas; any of them will do."`
	Watchers []string      `placeholder:"ADDR" help:"Validators or watchers, which know Kestrel's balances and what it made of a move."`
	Key      string        `type:"path" placeholder:"FILE" help:"Your key file."`
	Timeout  time.Duration `default:"30s" help:"How long to try for an answer."`
	caFlag
	jsonFlag
}

// signFlags are for the commands that make a move.
type signFlags struct {
	walletFlags
	Print     bool   `help:"Print the signed request, as a body for curl, and do not send it."`
	SignedDir string `type:"path" placeholder:"DIR" help:"Where to keep a move until its fate is known. By default, beside the key file."`
}

var errNoKey = errors.New("name your key file with --key or KESTREL_KEY; kestrel key new makes one")

func (f walletFlags) reader() (*wallet.Wallet, error) {
	c, trust, err := f.dial(f.Replicas)
	return &wallet.Wallet{
		Ledger: c, Watchers: f.Watchers, Dialling: []client.Option{trust}, Timeout: f.Timeout,
		Out: os.Stdout, Notes: f.narration(), JSON: f.JSON,
	}, err
}

func (f signFlags) signer() (*wallet.Wallet, error) {
	if f.Key == "" {
		return nil, errNoKey
	}
	w, err := f.reader()
	if err != nil {
		return nil, err
	}
	w.PrintOnly, w.SignedDir = f.Print, cmp.Or(f.SignedDir, f.Key+".signed")
	w.Secret, err = client.ReadKey(f.Key)
	return w, err
}

// orOwn is the account that was named, or else that of the key file.
func (f walletFlags) orOwn(named *chain.Key) (chain.Key, error) {
	if named != nil {
		return *named, nil
	}
	if f.Key == "" {
		return chain.Key{}, errNoKey
	}
	secret, err := client.ReadKey(f.Key)
	if err != nil {
		return chain.Key{}, err
	}
	return chain.KeyOf(secret), nil
}
