// Package setup founds a chain, and writes a directory for each of its daemons.
//
// A daemon's directory holds all that it needs, under relative paths, so it can
// be copied to another machine:
//
//	replica1/    config.toml  genesis/  credentials/   data/
//	validator1/  config.toml            validator.key  data/
//	twin1/       the same, for the seat's second validator
//	watcher1/    config.toml  genesis/                 data/
//	provider1/   config.toml  genesis/  provider.key   data/
//	witness1/    config.toml            witness.key    data/
//
// With TLS, each also holds tls.crt, tls.key and perhaps ca.pem.
// Beside them lie genesis/, for clients, the keys that belong on no daemon's
// machine, and cluster.json, which lists the daemons and is written last.
package setup

import (
	"fmt"
	"path/filepath"

	"github.com/kestrel-bridge/kestrel/client"
)

// These lie beside the daemons' directories.
const (
	DaemonsFile  = "cluster.json"
	GenesisDir   = "genesis"       // Each daemon that reads the genesis has a copy under this name too.
	TreasuryKey  = "treasury.key"  // It holds the funds.
	AuthorityKey = "authority.key" // It certifies the replicas, founds the chain and accepts a loss.
)

// These lie in a daemon's directory.
const (
	ConfigFile     = "config.toml"
	DataDir        = "data"
	CredentialsDir = "credentials"

	tlsCertFile = "tls.crt"
	tlsKeyFile  = "tls.key"
)

// Daemons is what DaemonsFile holds.
type Daemons struct {
	Replicas   []Listing `json:"replicas"`
	Validators []Listing `json:"validators"`
	Twins      []Listing `json:"twins,omitempty"` // Each has the seat and the key of the validator in its place.
	Watchers   []Listing `json:"watchers,omitempty"`
	Providers  []Listing `json:"providers,omitempty"`
	Witnesses  []Listing `json:"witnesses,omitempty"`
}

// Listing says what one daemon is, and where it is found.
type Listing struct {
	Name     string `json:"name"`    // of its directory
	Command  string `json:"command"` // replica, validator, watcher, provider or witness
	API      string `json:"api"`
	Peer     string `json:"peer,omitempty"`      // where the other replicas reach a replica
	SeatPort string `json:"seat_port,omitempty"` // where seats reach a replica
	TLS      bool   `json:"tls,omitempty"`       // of its public port
}

// Daemons names the daemons of a layout whose addresses and TLS are complete.
func (l Layout) Daemons() Daemons {
	list := func(command string, addrs []string) (listings []Listing) {
		for i, addr := range addrs {
			listings = append(listings, Listing{Name: fmt.Sprint(command, i+1), Command: command, API: addr, TLS: l.TLS != nil})
		}
		return listings
	}
	all := Daemons{list("replica", l.Replicas), list("validator", l.Validators), l.twins(), list("watcher", l.Watchers), list("provider", l.Providers), list("witness", l.Witnesses)}
	for i := range all.Witnesses {
		all.Witnesses[i].TLS = false // Their messages are signed.
	}
	for i := range all.Replicas {
		all.Replicas[i].Peer, all.Replicas[i].SeatPort = l.Peers[i], l.SeatPorts[i]
	}
	return all
}

// URL is where the daemon's public port is reached.
func (d Listing) URL() string { return client.URL(d.dialled(d.API)) }

// dialled is an address that leads to the daemon's public port, as others must write it.
func (d Listing) dialled(addr string) string {
	if d.TLS {
		return "https://" + addr
	}
	return addr
}

// KeyFile is where a validator's or a provider's key lies, from the directory that holds the daemon's own.
func (d Listing) KeyFile() string { return filepath.Join(d.Name, d.Command+".key") }

// URLs lists where some daemons' public ports are reached.
func URLs(daemons []Listing) (urls []string) {
	for _, d := range daemons {
		urls = append(urls, d.URL())
	}
	return urls
}
