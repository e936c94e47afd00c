package provider

import (
	"math"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// Config is a provider's settings; see package daemon. Money is written in dollars.
type Config struct {
	Genesis string `toml:"genesis" type:"path" placeholder:"DIR" help:"The chain's genesis."`
	Key     string `toml:"key" type:"path" placeholder:"FILE" help:"The key of the account whose ledger balance it buys with."`
	DataDir string `toml:"data_dir" type:"path" placeholder:"DIR" help:"Where it notes that a false claim was confirmed. It keeps nothing else."`

	Listen   string   `toml:"listen" default:"127.0.0.1:7801" help:"The address of its quotes, its book and its metrics."`
	Replicas []string `toml:"replicas" placeholder:"ADDR" help:"The replicas' public ports, in order of preference."`
	CA       string   `toml:"ca,omitempty" type:"path" placeholder:"FILE" help:"The certificate, in PEM, that vouches for those ports. With it, they are dialled with TLS."`

	FlatFee uint64 `toml:"-" type:"dollars" default:"0.05" help:"The part of its price that is the same for every withdrawal."`
	FeeBps  uint64 `toml:"-" default:"10" help:"The rest of its price, in ten-thousandths of the amount."`

	MaxExposure   uint64 `toml:"-" type:"dollars" default:"0" help:"The most that it has paid out and not yet got back. With 0, only its balance limits that."`
	MaxWithdrawal uint64 `toml:"-" type:"dollars" default:"0" help:"The largest withdrawal that it buys; 0 means any."`
	MaxTip        uint64 `toml:"-" type:"dollars" default:"10.00" help:"The most that it bids for a place in a block."`

	daemon.Public
	daemon.Logging
}

func (c Config) validate() error {
	switch {
	case c.Genesis == "":
		return daemon.BadKey("genesis", "is not set; name the genesis directory that kestrel init wrote")
	case c.Key == "":
		return daemon.BadKey("key", "is not set; name the key file of an account that has money on the ledger")
	case c.DataDir == "":
		return daemon.BadKey("data_dir", "is not set; name a directory of this provider's own")
	case len(c.Replicas) == 0:
		return daemon.BadKey("replicas", "is empty; list the API address of every replica, the nearest first")
	case c.FeeBps >= wholeBps:
		return daemon.BadKey("fee_bps", "is the whole amount or more; 10 is a thousandth of it")
	}
	return nil
}

// Price is what a provider asks for buying a withdrawal.
type Price struct {
	Flat uint64 // in cents
	Bps  uint64 // ten-thousandths of the amount, less than all of them
}

const wholeBps = 10_000

// DefaultPrice is that of a provider whose settings name none.
var DefaultPrice = Price{Flat: 5, Bps: 10}

// Of is the least offer that is taken for a withdrawal. If that is not less than
// the amount, the withdrawal is too small to sell.
func (p Price) Of(amount uint64) uint64 {
	high, low := bits.Mul64(amount, p.Bps)
	share, rest := bits.Div64(high, low, wholeBps)
	share += min(rest, 1)
	return share + min(p.Flat, math.MaxUint64-share)
}
