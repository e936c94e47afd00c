package watcher

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// Watching is the settings that a watcher and a provider share; see package daemon.
type Watching struct {
	Genesis  string   `toml:"genesis" type:"path" placeholder:"DIR" help:"The chain's genesis."`
	DataDir  string   `toml:"data_dir" type:"path" placeholder:"DIR" help:"Where it keeps past epochs' verdicts, the last state that it checked, and its alarms."`
	Replicas []string `toml:"replicas" placeholder:"ADDR" help:"The replicas' public ports, in order of preference."`

	// CA lets the daemon trust replicas whose certificates come from a private authority, such as kestrel init's. The gain was not
	// measured. It is empty by default, and the system's roots are then trusted for any host but loopback. Set it if those do not
	// vouch for the replicas, or if the replicas speak TLS on loopback. See "TLS" in journal/paid-once.md.
	CA string `toml:"ca,omitempty" type:"path" placeholder:"FILE" help:"The certificate, in PEM, that vouches for those ports. With it, they are dialled with TLS."`

	TrustedSeats []string `toml:"trusted_seats,omitempty" placeholder:"ADDRESS" help:"The owners of the seats that it trusts to be honest; by default, all. It warns when none of them is awake."`

	// GuestFee spares a guest that takes fees a false alarm. It is 0 by default, since a fee and a theft make the same stores, and only
	// someone who has read the guest can tell which it is. Set it on every watcher of such a guest. See journal/stated-guests.md.
	GuestFee uint64 `toml:"-" type:"dollars" default:"0" help:"The most that a custom guest may keep of a transfer, as a fee or to pass on later. A larger transfer that gives its recipient nothing raises the alarm."`

	// TrustUpTo lets a node that has lost its disk vouch before it has checked the old epochs again, or though they are
	// pruned. It is 0 by default, since money may have been lost in one. Set it once another watcher has checked them.
	// See journal/who-vouches.md.
	TrustUpTo uint64 `toml:"trust_up_to,omitzero" placeholder:"EPOCH" help:"The newest epoch that it may take on the ledger's word, and still vouch or buy."`

	// Env is the machine that it runs on. Only a test sets it.
	Env env.Env `toml:"-" kong:"-"`

	daemon.Public
	daemon.Logging
}

func (c Watching) validate() error {
	switch {
	case c.Genesis == "":
		return daemon.BadKey("genesis", "is not set; name the genesis directory that kestrel init wrote")
	case c.DataDir == "":
		return daemon.BadKey("data_dir", "is not set; name a directory of this daemon's own")
	case len(c.Replicas) == 0:
		return daemon.BadKey("replicas", "is empty; list the API address of every replica, the nearest first")
	}
	for _, owner := range c.TrustedSeats {
		var key chain.Key
		if key.UnmarshalText([]byte(owner)) != nil || key.String() != owner {
			return daemon.BadKey("trusted_seats", "%q is not an address; list the seats' owners as the explorer shows them", owner)
		}
	}
	return nil
}

// Config is a watcher's settings.
type Config struct {
	Listen string `toml:"listen" default:"127.0.0.1:7901" help:"The address of its API, its metrics, the explorer and the wallet page."`
	Watching
	explorer.WalletConfig
}

// ProviderConfig is a provider's settings. Money is written in dollars.
type ProviderConfig struct {
	Key    string `toml:"key" type:"path" placeholder:"FILE" help:"The key of the account whose ledger balance it buys with. That is all that it can lose."`
	Listen string `toml:"listen" default:"127.0.0.1:7801" help:"The address of its quotes, its book, a watcher's API and its metrics."`
	Watching

	ApprovedGuests    []string `toml:"approved_guests,omitempty" placeholder:"HASH" help:"The guests of amendments under which it buys, besides that of the genesis."`
	ApprovedConstants []string `toml:"approved_constants,omitempty" placeholder:"NAME=VALUE" help:"The amended constants under which it buys, such as window=900. Fees and the edition of the rules need no approval."`

	Assets []string `toml:"assets,omitempty" placeholder:"ID[:FLAT_FEE[:MAX]]" help:"The other assets that it buys, each with its own purse of that asset. A flat fee or a largest withdrawal that is left out is 0."`

	// AcceptLossesUpTo lets a provider buy again after it has lost money. It is 0 by default, since whoever caused one loss
	// can cause the next. Set it once the cause is mended. See journal/who-vouches.md.
	AcceptLossesUpTo uint64 `toml:"accept_losses_up_to,omitzero" placeholder:"EPOCH" help:"The newest closed epoch in which it may have lost money, and still buy."`

	FlatFee   uint64 `toml:"-" type:"dollars" default:"0.05" help:"The part of its fee that is the same for every withdrawal."`
	FeeBps    uint64 `toml:"-" default:"10" help:"The rest of its fee, in ten-thousandths of the amount, while it has all its capital."`
	DryFeeBps uint64 `toml:"-" default:"100" help:"What fee_bps rises to as its money runs out, if that is more."`

	// MaxWithdrawal keeps one large withdrawal from taking much of the capital. It is off by default, so the balance is the only
	// limit; no reason for that is recorded. Set it to keep the money for smaller sales. The gain was not measured, and no journal
	// entry covers it.
	MaxWithdrawal uint64 `toml:"-" type:"dollars" default:"0" help:"The largest withdrawal that it buys; 0 means any."`
}

func (c ProviderConfig) validate() error {
	switch {
	case c.Key == "":
		return daemon.BadKey("key", "is not set; name the key file of an account that has money on the ledger")
	case c.FeeBps >= market.WholeBps:
		return daemon.BadKey("fee_bps", "is the whole amount or more; 10 is a thousandth of it")
	case c.DryFeeBps >= market.WholeBps:
		return daemon.BadKey("dry_fee_bps", "is the whole amount or more; 100 is a hundredth of it")
	}
	for _, text := range c.ApprovedConstants {
		if !market.IsConstant(text) {
			return daemon.BadKey("approved_constants", "%q is not a constant with a whole number; write each as in window=900, with money in cents", text)
		}
	}
	return nil
}
