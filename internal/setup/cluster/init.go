package cluster

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/vm/bare"
)

// TreasuryKey is the file of the key that Init funds.
const TreasuryKey = "treasury.key"

// By default, a replica's other ports lie this far above that of its API.
const (
	PeerOffset     = 100
	SeatPortOffset = seat.PortOffset
)

// Plan describes the chain that Init founds.
type Plan struct {
	Name      string
	Constants chain.Constants
	Guest     []byte
	Funds     uint64 // of the treasury, on the ledger and again in Kestrel
	Capital   uint64 // of each provider, on the ledger
	Faucet    uint64 // play money, whose key the wallet page gives to everyone

	Brought Brought

	// Accounts whose keys the caller has drawn, as in a Founding.
	Users  []genesis.Account
	Others []genesis.Founder
}

// Brought holds the public halves of keys that their owners have made. Init draws those that are left out.
type Brought struct {
	Authority, Treasury   chain.Key
	Validators, Providers []chain.Key // There is one for each in the layout, or none.
}

// keysFor returns the keys that were brought for some daemons, or else draws them.
func keysFor(daemons []string, brought []chain.Key) (keys []chain.Key, drawn []ed25519.PrivateKey, err error) {
	if len(brought) > 0 && len(brought) != len(daemons) {
		return nil, nil, fmt.Errorf("%d keys were given for the %d daemons at %v; give one for each, in the same order", len(brought), len(daemons), daemons)
	}
	for range len(daemons) - len(brought) {
		secret := newKey()
		brought, drawn = append(brought, chain.KeyOf(secret)), append(drawn, secret)
	}
	return brought, drawn, nil
}

// Init tries the guest, draws the keys that were not brought, founds the chain, and writes its cluster in dir.
func Init(dir string, p Plan, l Layout) (_ chain.ID, err error) {
	if err := l.complete(); err != nil {
		return chain.ID{}, err
	}
	if err := l.Secure(); err != nil {
		return chain.ID{}, err
	}
	authority := p.Brought.Authority
	if authority == (chain.Key{}) {
		authority, err = l.Certify()
	}
	if err != nil {
		return chain.ID{}, err
	}
	if err := bare.TryGuest(p.Guest); err != nil {
		return chain.ID{}, fmt.Errorf("no chain was founded, since this guest would lose its users' money: %w", err)
	}
	owners, err := l.drawOwners()
	if err != nil {
		return chain.ID{}, err
	}
	treasury := newKey()
	f := Founding{Name: p.Name, Constants: p.Constants, Guest: p.Guest, Authority: authority, Owners: l.Owners, Others: p.Others}
	f.Users = append(slices.Clip(p.Users), genesis.Account{Key: cmp.Or(p.Brought.Treasury, chain.KeyOf(treasury)), Ledger: p.Funds, Kestrel: p.Funds})
	if p.Faucet > 0 {
		l.Faucet = newKey()
		f.Users = append(f.Users, genesis.Account{Key: chain.KeyOf(l.Faucet), Ledger: p.Faucet})
	}
	f.Validators, l.Keys, err = keysFor(l.Validators, p.Brought.Validators)
	if err != nil {
		return chain.ID{}, err
	}
	var providers []chain.Key
	providers, l.ProviderKeys, err = keysFor(l.Providers, p.Brought.Providers)
	if err != nil {
		return chain.ID{}, err
	}
	for _, key := range providers {
		f.Providers = append(f.Providers, genesis.Account{Key: key, Ledger: p.Capital})
	}
	g, err := f.Genesis()
	if err != nil {
		return chain.ID{}, err
	}
	if err := Write(dir, g, l); err != nil {
		return chain.ID{}, err
	}
	if p.Brought.Treasury == (chain.Key{}) {
		err = client.WriteKey(filepath.Join(dir, TreasuryKey), treasury)
	}
	return g.ID(), errors.Join(err, writeOwners(dir, owners))
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's randomness cannot fail
	return key
}

// complete supplies the addresses for peers and seats if there are none, and checks all of them.
func (l *Layout) complete() error {
	if len(l.Peers) == 0 {
		l.Peers = raisePorts(l.Replicas, PeerOffset)
	}
	if len(l.SeatPorts) == 0 {
		l.SeatPorts = raisePorts(l.Replicas, SeatPortOffset)
	}
	if len(l.Peers) != len(l.Replicas) {
		return fmt.Errorf("%d replicas need as many peer addresses, not %d", len(l.Replicas), len(l.Peers))
	}
	if len(l.SeatPorts) != len(l.Replicas) {
		return fmt.Errorf("%d replicas need as many addresses for seats, not %d", len(l.Replicas), len(l.SeatPorts))
	}
	all := slices.Concat(l.Replicas, l.Peers, l.SeatPorts, l.Validators, l.Watchers, l.Providers)
	for i, addr := range all {
		if _, _, ok := splitAddr(addr); !ok {
			return fmt.Errorf("%q is not an address; write host:port", addr)
		}
		if slices.Contains(all[:i], addr) {
			return fmt.Errorf("%s is given to two daemons, or to two ports of one", addr)
		}
	}
	return nil
}

func raisePorts(addrs []string, offset int) (raised []string) {
	for _, addr := range addrs {
		host, port, _ := splitAddr(addr)
		raised = append(raised, net.JoinHostPort(host, strconv.Itoa(port+offset)))
	}
	return raised
}

func splitAddr(addr string) (host string, port int, ok bool) {
	host, digits, _ := net.SplitHostPort(addr)
	port, _ = strconv.Atoi(digits)
	return host, port, host != "" && port > 0 && port < 1<<16
}

// listenAddr is where a daemon listens that others reach at addr. A machine may
// know its own name by another address than they do, so a name means all of them.
func listenAddr(addr string) string {
	host, port, _ := splitAddr(addr)
	if host == "localhost" || net.ParseIP(host) != nil {
		return addr
	}
	return ":" + strconv.Itoa(port)
}
