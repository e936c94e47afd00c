package cluster

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/provider"
	"github.com/kestrel-bridge/kestrel/internal/replica"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

const (
	// GenesisDir holds the genesis, in the cluster's directory and in each daemon's.
	GenesisDir = "genesis"
	// AuthorityKey is the file of the key that certifies the replicas. It belongs on no daemon's machine.
	AuthorityKey = "authority.key"

	credentialsDir = "credentials"
	keyFile        = "validator.key"
	providerKey    = "provider.key"
	tlsCertFile    = "tls.crt"
	tlsKeyFile     = "tls.key"
)

// Layout says where a chain's daemons are to be found. Addresses are host:port.
type Layout struct {
	Replicas   []string // their APIs
	Peers      []string // where they reach each other, in the same order
	SeatPorts  []string // where seats reach them, likewise
	Validators []string
	Keys       []ed25519.PrivateKey // one for each, or none if their operators bring their own
	Owners     []chain.Key          // of their seats, unless each of those keys owns its own
	Watchers   []string

	Providers    []string
	ProviderKeys []ed25519.PrivateKey // likewise; the genesis must fund their accounts

	// Certify makes these two. Without them, the replicas' operators bring their own credentials.
	Authority   ed25519.PrivateKey
	Credentials []place.Credentials
	// TLS is nil if the public ports speak plain text, which clients take only on loopback.
	TLS *TLS
	// Exempt lists the callers that no daemon's public port limits.
	Exempt []string
	// PublicCores is every daemon's setting of that name.
	PublicCores int
	// Retention is every replica's setting of that name.
	Retention replica.Retention
	// Faucet, if set, is a key that the wallet page gives to everyone, for play money.
	Faucet ed25519.PrivateKey

	// Route, if set, gives the address that one daemon dials to reach another at addr.
	Route func(from, to *Daemon, addr string) (string, error)
}

// Certify makes the replicas' credentials, and returns the authority that the genesis must carry.
func (l *Layout) Certify() (authority chain.Key, err error) {
	l.Authority, l.Credentials, err = place.Found(len(l.Replicas))
	if err != nil {
		return chain.Key{}, err
	}
	return chain.KeyOf(l.Authority), nil
}

// Write lays out a cluster in dir, which must not hold one already.
func Write(dir string, g *genesis.Genesis, l Layout) error {
	if _, err := os.Stat(filepath.Join(dir, manifestFile)); err == nil {
		return fmt.Errorf("%s holds a cluster already; name another directory, or delete it with its keys", dir)
	}
	w := writer{dir: dir, genesis: g, Layout: l}
	for i, addr := range l.Replicas {
		w.cluster.Replicas = append(w.cluster.Replicas, &Daemon{
			Name: fmt.Sprint("replica", i+1), Command: "replica", API: addr, Peer: l.Peers[i], SeatPort: l.SeatPorts[i],
		})
	}
	for i, addr := range l.Validators {
		w.cluster.Validators = append(w.cluster.Validators, &Daemon{Name: fmt.Sprint("validator", i+1), Command: "validator", API: addr})
	}
	for i, addr := range l.Watchers {
		w.cluster.Watchers = append(w.cluster.Watchers, &Daemon{Name: fmt.Sprint("watcher", i+1), Command: "watcher", API: addr})
	}
	for i, addr := range l.Providers {
		w.cluster.Providers = append(w.cluster.Providers, &Daemon{Name: fmt.Sprint("provider", i+1), Command: "provider", API: addr})
	}
	if err := genesisdir.Write(filepath.Join(dir, GenesisDir), g); err != nil {
		return err
	}
	if w.ca() != "" {
		w.keep(os.WriteFile(filepath.Join(dir, GenesisDir, CAFile), l.TLS.CA, 0o644))
	}
	if l.Authority != nil {
		w.keep(client.WriteKey(filepath.Join(dir, AuthorityKey), l.Authority))
	}
	for i := range l.Replicas {
		w.writeReplica(i)
	}
	for i := range l.Validators {
		w.writeValidator(i)
	}
	for i := range l.Watchers {
		w.writeWatcher(i)
	}
	for i := range l.Providers {
		w.writeProvider(i)
	}
	manifest, err := json.MarshalIndent(&w.cluster, "", "  ")
	if w.keep(err); w.err != nil {
		return w.err
	}
	return os.WriteFile(filepath.Join(dir, manifestFile), append(manifest, '\n'), 0o644)
}

// writer keeps its first error.
type writer struct {
	Layout
	dir     string
	genesis *genesis.Genesis
	cluster Cluster
	err     error
}

func (w *writer) keep(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *writer) route(from, to *Daemon, addr string) string {
	if w.Route == nil || from == to {
		return addr
	}
	addr, err := w.Route(from, to, addr)
	w.keep(err)
	return addr
}

// dialled is a daemon's public address as others must write it.
func (w *writer) dialled(addr string) string {
	if w.TLS != nil {
		return "https://" + addr
	}
	return addr
}

// ca names the file with which a daemon checks the replicas' certificates, if it needs one.
func (w *writer) ca() string {
	if w.TLS == nil || w.TLS.CA == nil {
		return ""
	}
	return CAFile
}

// public lets the pages that replicas and watchers serve call every daemon.
func (w *writer) public() daemon.Public {
	p := daemon.Public{Exempt: w.Exempt, PublicCores: w.PublicCores}
	if w.TLS != nil {
		p.TLSCert, p.TLSKey = tlsCertFile, tlsKeyFile
	}
	for _, addr := range slices.Concat(w.Replicas, w.Watchers) {
		p.Origins = append(p.Origins, client.URL(w.dialled(addr)))
		if port, loopback := strings.CutPrefix(addr, "127.0.0.1:"); loopback && w.TLS == nil {
			p.Origins = append(p.Origins, client.URL("localhost:"+port)) // which a browser takes for another site
		}
	}
	return p
}

func (w *writer) wallet() explorer.WalletConfig {
	urls := func(addrs []string) (urls []string) {
		for _, addr := range addrs {
			urls = append(urls, client.URL(w.dialled(addr)))
		}
		return urls
	}
	c := explorer.WalletConfig{
		WalletChain: w.genesis.ID().String(), WalletReplicas: urls(w.Replicas), WalletWatchers: urls(w.Watchers), WalletProviders: urls(w.Providers),
	}
	if w.Faucet != nil {
		c.WalletFaucet = hex.EncodeToString(w.Faucet.Seed())
	}
	return c
}

func (w *writer) writeReplica(i int) {
	d := w.cluster.Replicas[i]
	config := replica.Config{
		Genesis: GenesisDir, Credentials: credentialsDir, DataDir: dataDir, Retention: w.Retention,
		Listen: listenAddr(d.API), PeerListen: listenAddr(d.Peer), SeatListen: listenAddr(d.SeatPort),
	}
	config.Public, config.WalletConfig = w.public(), w.wallet()
	for _, peer := range w.cluster.Replicas {
		config.Peers = append(config.Peers, w.route(d, peer, peer.Peer))
	}
	w.writeDaemon(d, config)
	credentials := filepath.Join(w.dir, d.Name, credentialsDir)
	w.keep(os.MkdirAll(credentials, 0o700))
	if w.Credentials != nil {
		w.keep(replica.SaveCredentials(credentials, w.Credentials[i]))
	}
}

// writeValidator starts each validator's list at a different place, to spread the load.
func (w *writer) writeValidator(i int) {
	replicas, validators := w.cluster.Replicas, w.cluster.Validators
	d := validators[i]
	config := validator.Config{DataDir: dataDir, Listen: listenAddr(d.API)}
	config.Public = w.public()
	config.Chain, config.Authority = w.genesis.ID().String(), w.genesis.Authority.String()
	for j := range replicas {
		r := replicas[(i+j)%len(replicas)]
		config.SeatPorts = append(config.SeatPorts, w.route(d, r, r.SeatPort))
	}
	config.Key = keyFile
	if len(w.Owners) > 0 {
		config.Owner = w.Owners[i].String()
	}
	w.keep(os.MkdirAll(filepath.Join(w.dir, d.Name), 0o755))
	if w.Keys != nil {
		w.keep(client.WriteKey(filepath.Join(w.dir, d.Name, keyFile), w.Keys[i]))
	}
	w.writeDaemon(d, config)
}

// watching is the settings of the i'th watcher or provider. Each list starts at a different place, to spread the load.
func (w *writer) watching(d *Daemon, i int) provider.Watching {
	replicas := w.cluster.Replicas
	config := provider.Watching{Genesis: GenesisDir, DataDir: dataDir, CA: w.ca(), Public: w.public()}
	for j := range replicas {
		r := replicas[(i+j)%len(replicas)]
		config.Replicas = append(config.Replicas, w.dialled(w.route(d, r, r.API)))
	}
	return config
}

func (w *writer) writeWatcher(i int) {
	d := w.cluster.Watchers[i]
	w.writeDaemon(d, provider.WatcherConfig{Listen: listenAddr(d.API), Watching: w.watching(d, i), WalletConfig: w.wallet()})
}

func (w *writer) writeProvider(i int) {
	d := w.cluster.Providers[i]
	w.writeDaemon(d, provider.Config{Key: providerKey, Listen: listenAddr(d.API), Watching: w.watching(d, i)})
	if w.ProviderKeys != nil {
		w.keep(client.WriteKey(filepath.Join(w.dir, d.Name, providerKey), w.ProviderKeys[i]))
	}
}

func (w *writer) writeDaemon(d *Daemon, config any) {
	dir := filepath.Join(w.dir, d.Name)
	w.keep(linkFiles(filepath.Join(w.dir, GenesisDir), filepath.Join(dir, GenesisDir)))
	if w.TLS != nil {
		w.writeCertificate(d, dir)
	}
	text, err := toml.Marshal(config)
	w.keep(err)
	header := fmt.Sprintf("# Run with: kestrel %s --config %s\n# Every key is listed by: kestrel %[1]s --help\n\n", d.Command, configFile)
	w.keep(os.WriteFile(filepath.Join(dir, configFile), append([]byte(header), text...), 0o644))
}

// writeCertificate also gives the daemon its own copy of the authority, since a genesis may be lost and fetched again.
func (w *writer) writeCertificate(d *Daemon, dir string) {
	host, _, _ := splitAddr(d.API)
	c, err := w.TLS.certificateFor(host)
	w.keep(err)
	w.keep(os.WriteFile(filepath.Join(dir, tlsCertFile), c.Chain, 0o644))
	w.keep(os.WriteFile(filepath.Join(dir, tlsKeyFile), c.Key, 0o600))
	if w.ca() != "" {
		w.keep(os.WriteFile(filepath.Join(dir, CAFile), w.TLS.CA, 0o644))
	}
	d.TLS = true
}

// linkFiles makes a directory with the same files as another. They are hard
// links where that works, since a genesis can be large.
func linkFiles(from, to string) error {
	files, err := os.ReadDir(from)
	if err := errors.Join(err, os.RemoveAll(to), os.MkdirAll(to, 0o755)); err != nil {
		return err
	}
	for _, f := range files {
		if os.Link(filepath.Join(from, f.Name()), filepath.Join(to, f.Name())) != nil {
			return errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)))
		}
	}
	return nil
}
