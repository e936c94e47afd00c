package validator

import (
	"net"
	"net/url"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
)

// Config is a validator's settings; see package daemon.
type Config struct {
	Genesis string `toml:"genesis" type:"path" placeholder:"DIR" help:"The chain's genesis."`
	Key     string `toml:"key,omitempty" type:"path" placeholder:"FILE" help:"The key of its seat. Without one it is a watcher, and makes no moves."`
	DataDir string `toml:"data_dir" type:"path" placeholder:"DIR" help:"Where it keeps states and histories. All of it can be recomputed."`

	Chain     string `toml:"chain,omitempty" placeholder:"ID" help:"The chain's id, as in genesis.json. With it and the authority, a genesis that is damaged or gone is fetched from the replicas."`
	Authority string `toml:"authority,omitempty" placeholder:"ADDRESS" help:"The key that vouches for the replicas, as in genesis.json."`

	Listen   string   `toml:"listen" default:"127.0.0.1:7601" help:"The address of its API, metrics and explorer."`
	Replicas []string `toml:"replicas" placeholder:"ADDR" help:"The replicas' public ports, in order of preference. With a key, only the explorer uses them."`
	Doors    []string `toml:"doors,omitempty" placeholder:"ADDR" help:"The replicas' ports for seats, which a validator with a key uses for everything. By default, 300 above the public ones."`

	CA string `toml:"ca,omitempty" type:"path" placeholder:"FILE" help:"The certificate, in PEM, that vouches for other daemons' public ports. With it, those are dialled with TLS."`

	Cores     int `toml:"cores,omitempty" help:"How many cores to use; 0 means all."`
	MemoryMiB int `toml:"memory_mib,omitempty" name:"memory-mib" default:"1900" help:"The memory within which it tries to stay."`

	explorer.WalletConfig
	daemon.Public
	daemon.Logging
}

func (c Config) validate() error {
	if err := c.CheckWallet(); err != nil {
		return err
	}
	switch {
	case c.Genesis == "":
		return daemon.BadKey("genesis", "is not set; name the genesis directory that kestrel init wrote")
	case c.Chain != "" && new(chain.ID).UnmarshalText([]byte(c.Chain)) != nil:
		return daemon.BadKey("chain", "is not 64 hexadecimal digits; copy it from genesis.json")
	case c.Chain != "" && new(chain.Key).UnmarshalText([]byte(c.Authority)) != nil:
		return daemon.BadKey("authority", "must be an address when chain is set; copy it from genesis.json")
	case c.DataDir == "":
		return daemon.BadKey("data_dir", "is not set; name a directory of this validator's own, with 4 GiB free")
	case len(c.Replicas) == 0:
		return daemon.BadKey("replicas", "is empty; list the API address of every replica, the nearest first")
	case c.Cores < 0:
		return daemon.BadKey("cores", "is negative; give a number of cores, or 0 for all")
	case c.MemoryMiB < 0:
		return daemon.BadKey("memory_mib", "is negative; give a number of MiB, or 0 for no limit")
	}
	for _, addr := range c.Doors {
		if _, _, err := net.SplitHostPort(addr); err != nil || strings.Contains(addr, "/") {
			return daemon.BadKey("doors", "%q is not an address; write each as host:port", addr)
		}
	}
	return validateAddrs("replicas", c.Replicas)
}

// doors lists the replicas' ports for seats.
func (c Config) doors() ([]string, error) {
	if len(c.Doors) > 0 {
		return c.Doors, nil
	}
	return seat.DefaultDoors(c.Replicas)
}

// validateAddrs catches what would otherwise look like a daemon that never answers.
func validateAddrs(key string, addrs []string) error {
	for _, addr := range addrs {
		if u, err := url.Parse(client.URL(addr)); err != nil || u.Host == "" || u.Port() == "" && u.Host == addr {
			return daemon.BadKey(key, "%q is not an address; write each as host:port, or as a URL", addr)
		}
	}
	return nil
}
