package drill

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/lab/pace"
	"github.com/kestrel-bridge/kestrel/internal/lab/process"
	"github.com/kestrel-bridge/kestrel/internal/lab/proxy"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// stage is everything that a scenario is played with.
type stage struct {
	*scenario.Scenario
	out, scratch string
	narrator     *Narrator
	clock        *pace.Clock
	teardown     []func() // to be run from the last to the first

	genesis *genesis.Genesis
	keys    []ed25519.PrivateKey // with which the honest validators play at first
	owners  []ed25519.PrivateKey // of their seats
	buyers  []ed25519.PrivateKey // the honest providers' keys
	record  *record.Writer       // of the attackers, and for notes
	load    *load.Load
	market  load.Market
	hostile []net.Listener // of the hostile providers
	dismiss func()         // lets the users go, once they are paid
	attack  *attack.Attacker
	stuffer *attack.Stuffer
	sybils  *attack.Sybils // nil unless the scenario has some
	oracle  *attack.Oracle // nil unless a flood needs one

	layout                      setup.Layout
	network                     *proxy.Network
	taps                        *taps
	cluster                     *cluster.Cluster
	replicas, honest, providers []*victim
	public, seatPorts           []string       // the replicas' addresses for clients, whose links can fail
	apis                        []string       // and those that go straight to them
	cores                       []int          // that the drill was given
	leaderCores                 []int          // which nothing else uses
	direct                      *client.Client // the director's, whose links cannot
	machine                     Machine
}

func (s *stage) onClose(undo func()) { s.teardown = append(s.teardown, undo) }

func (s *stage) close() {
	for _, undo := range slices.Backward(s.teardown) {
		undo()
	}
}

func keysOf(secrets []ed25519.PrivateKey) []chain.Key {
	var keys []chain.Key
	for _, secret := range secrets {
		keys = append(keys, chain.KeyOf(secret))
	}
	return keys
}

// honestOwners names each honest seat once, though it may have two validators.
func (s *stage) honestOwners() []chain.Key { return slices.Compact(slices.Clone(s.layout.Owners)) }

// found makes the chain, and starts its record in place of any earlier one.
func (s *stage) found(guest []byte) (err error) {
	for i := range s.Validators.Honest {
		seat := i%s.Validators.HonestSeats() + 1
		s.keys = append(s.keys, s.secretOf("honest validator", seat))
		s.owners = append(s.owners, s.secretOf("owner of a seat", seat))
	}
	s.layout.Owners = keysOf(s.owners)
	s.layout.Replicas = make([]string, scenario.Replicas) // layOut fills them in
	authority, err := s.layout.Certify()
	if err != nil {
		return err
	}
	users := s.LoadPlan().Users()
	providers := s.fundProviders(users)
	if s.Stuffing.Accounts > 0 {
		for _, number := range []int{1, 2} {
			users = append(users, genesis.Account{Key: chain.KeyOf(s.pennilessUser(number)), Kestrel: pennilessBalance})
		}
	}
	users = append(users, s.fundRobbery()...)
	s.genesis, err = setup.Founding{
		Name: "drill", Constants: s.Chain, Guest: guest, Authority: authority, Trial: true, Stake: s.AtHighestBond().Bond,
		Users: users, Validators: slices.Compact(keysOf(s.keys)), Owners: s.honestOwners(), Assets: s.LoadPlan().Listings(), Purses: s.LoadPlan().Purses(users),
		Providers: providers, Others: s.AttackPlan().Accounts(s.AtHighestBond()),
	}.Genesis()
	if err != nil {
		return err
	}
	if err := record.Remove(s.out); err != nil {
		return err
	}
	if err := record.Create(s.out, s.genesis); err != nil {
		return err
	}
	s.record, err = record.Open(s.out, "attackers")
	return err
}

// hire prepares the users and the attackers.
func (s *stage) hire(observe func(*chain.Block, []attack.Pending)) error {
	log, err := os.Create(filepath.Join(s.out, logsDir, "attackers.log"))
	if err != nil {
		return err
	}
	s.onClose(func() { log.Close() })
	s.load, err = load.New(s.LoadPlan(), s.genesis)
	if err != nil {
		return err
	}
	s.load.GoBy(s.clock)
	s.dismiss = s.load.Linger()
	if err := s.openMarket(); err != nil {
		return err
	}
	// The attackers can keep every core busy, twice over. With threads to
	// spare, the proxies wait for the kernel's scheduler, which favours them,
	// and not in Go's queue behind that work.
	cores := runtime.GOMAXPROCS(0)
	if left, err := process.Cores(); err == nil {
		cores = min(cores, len(left))
	}
	runtime.GOMAXPROCS(4 * cores)
	if len(s.Attacks) == 0 && (s.Load.Crowded() || s.Load.Batched() || s.Stuffing.Accounts > 0) {
		// Thousands of calls a second make much garbage. The collector takes a quarter
		// of the threads, so it would have every core, and the users' calls would leave late.
		runtime.GOMAXPROCS(cores)
		percent := debug.SetGCPercent(s.Load.GCPercent())
		s.onClose(func() { debug.SetGCPercent(percent) })
	}
	s.onClose(runtime.SetDefaultGOMAXPROCS)
	s.stuffer = attack.NewStuffer(s.AttackPlan(), s.genesis, s.record)
	if s.Stuffing.Accounts > 0 {
		s.sybils, err = attack.NewSybils(s.AttackPlan(), s.genesis, s.record)
		if err != nil {
			return err
		}
	}
	s.attack, err = attack.New(s.AttackPlan(), s.genesis, attack.Options{
		Clock: s.clock, Retry: s.ByTicks, Constants: s.AtHighestBond(),
		Observe: observe, SeatPorts: s.seatPorts, Cores: cores, Record: s.record, Log: slog.New(slog.NewTextHandler(log, nil)),
	})
	return err
}

// layOut writes the cluster's files, with the proxies and taps that the scenario needs.
func (s *stage) layOut(g gate) error {
	const n = scenario.Replicas
	var ports cluster.Ports
	s.onClose(ports.Release)
	watchers := max(s.Validators.Watchers, 1)
	addrs, err := ports.Take(3*n + s.Validators.Honest + watchers + s.Providers.Count)
	if err != nil {
		return err
	}
	s.network = proxy.New()
	s.onClose(s.network.Close)
	layout := &s.layout
	layout.Providers, addrs = addrs[:s.Providers.Count], addrs[s.Providers.Count:]
	layout.Watchers, addrs = addrs[:watchers], addrs[watchers:]
	layout.Replicas, layout.Peers, layout.SeatPorts, layout.Validators = addrs[:n], addrs[n:2*n], addrs[2*n:3*n], addrs[3*n:]
	layout.Retention = s.Ledger.Retention
	if s.Chain.Witnessed() || slices.ContainsFunc(s.Amends, func(a scenario.Amend) bool { return a.Constants.Witnessed() }) {
		if layout.Witnesses, err = ports.Take(3); err != nil {
			return err
		}
	}
	daemons, secrets := layout.Daemons(), slices.Concat(s.keys, s.buyers)
	for i, d := range slices.Concat(daemons.Validators, daemons.Providers) {
		layout.Keep(d.KeyFile(), secrets[i])
	}
	// This address stands for all the users' hosts at once. Floods come from other addresses.
	layout.Exempt, layout.PublicCores = []string{"127.0.0.1"}, s.Ledger.PublicCores
	for _, a := range s.Amends {
		layout.ApprovedConstants = append(layout.ApprovedConstants, market.ConstantsToApprove(s.Chain, a.Constants)...)
		if a.ELF != nil {
			layout.ApprovedGuests = append(layout.ApprovedGuests, a.Hash)
		}
	}
	s.taps = newTaps(g)
	layout.Route = func(from, to setup.Listing, addr string) (_ string, err error) {
		r := slices.Index(layout.SeatPorts, addr)
		if r < 0 {
			return s.link(from.Name, to.Name, addr)
		}
		if needsTaps(s.Scenario) {
			addr, err = s.taps.open(slices.Index(layout.Validators, from.API), r)
			if err != nil {
				return "", err
			}
		}
		return s.seatLink(from.Name, to.Name, addr)
	}
	if err := s.secure(); err != nil {
		return err
	}
	if err := setup.Write(s.scratch, s.genesis, *layout); err != nil {
		return err
	}
	s.cluster, err = cluster.Open(s.scratch)
	if err != nil {
		return err
	}
	for _, node := range s.cluster.Validators {
		s.honest = append(s.honest, &victim{Daemon: node, honest: true})
	}
	for _, node := range s.cluster.Providers {
		s.providers = append(s.providers, &victim{Daemon: node})
	}
	for _, node := range s.cluster.Replicas {
		public, publicErr := s.link(clients, node.Name, node.API)
		seatPort, seatErr := s.seatLink(clients, node.Name, node.SeatPort)
		if err := errors.Join(publicErr, seatErr); err != nil {
			return err
		}
		s.apis = append(s.apis, node.URL())
		s.replicas, s.public, s.seatPorts = append(s.replicas, &victim{Daemon: node}), append(s.public, s.dialled(public)), append(s.seatPorts, seatPort)
	}
	s.direct, err = client.Dial(s.apis)
	return err
}

// link is the address at which one party reaches another. Much of the ports' defence lies in how they use
// TCP, which a proxy hides, and a proxy takes cores from the system. So there is none unless a fault needs it.
func (s *stage) link(from, to, addr string) (string, error) {
	if !s.cutsLinks() {
		return addr, nil
	}
	return s.network.Link(from, to, addr)
}

// cutsLinks reports whether some fault is carried out by the proxies.
func (s *stage) cutsLinks() bool {
	cutting := []scenario.Action{scenario.CutOff, scenario.Mute, scenario.Deaf, scenario.IsolatePeers}
	return slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return slices.Contains(cutting, f.Action) })
}

// secure gives the public ports TLS if users have connections of their own or gateways, since it is part of what those cost.
func (s *stage) secure() error {
	if !s.Load.Crowded() && !s.Load.Batched() {
		return nil
	}
	s.layout.TLS = new(setup.TLS)
	// The drill's clients are dialled in many places, so the authority becomes a root for the whole process.
	return errors.Join(s.layout.Secure(), os.Setenv("SSL_CERT_FILE", filepath.Join(s.scratch, setup.GenesisDir, setup.CAFile)))
}

// dialled is the address of a link to a public port, as a client must write it.
func (s *stage) dialled(addr string) string {
	if s.layout.TLS != nil {
		return "https://" + addr
	}
	return addr
}

// equip tells each node where to log, and gives a faulty disk to those that a fault may slow or hang.
func (s *stage) equip() error {
	for _, node := range s.cluster.Daemons() {
		node.Log = filepath.Join(s.out, logsDir, node.Name+".log")
		if err := os.RemoveAll(node.Log); err != nil {
			return err
		}
	}
	for _, f := range s.Faults {
		if f.Action != scenario.SlowDisk && !f.Action.Hangs() {
			continue
		}
		for _, v := range s.mayHit(f) {
			if v.disk == nil {
				v.disk = &faultyDisk{syncDelay: time.Duration(s.Chain.BlockTime) / 2, seen: map[string]bool{}}
				v.Disk = &process.Disk{Hold: v.disk.hold}
			}
			if f.Action.Hangs() {
				v.Disk.Dir = v.Data()
			}
		}
	}
	return nil
}

// mayHit lists the nodes that a fault may turn out to name. The replicas get their names only later.
func (s *stage) mayHit(f scenario.Fault) (victims []*victim) {
	if f.HitsReplica() {
		victims = slices.Clone(s.replicas)
	}
	for _, who := range f.Who {
		if v := s.named(who); v != nil {
			victims = append(victims, v)
		}
	}
	return victims
}

// named is the node with a fixed name, or nil for a replica.
func (s *stage) named(who scenario.Who) *victim {
	switch who.Role {
	case scenario.Honest:
		return s.honest[who.Number-1]
	case scenario.Provider:
		return s.providers[who.Number-1]
	default:
		return nil
	}
}

// shareCores holds each honest validator to its cores, out of those that the
// drill was given. If at least as many are left over, the validators have
// theirs to themselves.
func (s *stage) shareCores() error {
	all, err := process.Cores()
	s.cores, s.machine = all, thisMachine()
	if err != nil {
		s.narrator.say(0, setting, "honest validators are not held to their cores: %v", err)
		return nil
	}
	if kept := s.Ledger.LeaderCores; kept > 0 {
		if len(all) <= kept {
			return fmt.Errorf("ledger.leader_cores is %d, and this machine has only %d cores for the whole drill", kept, len(all))
		}
		whole := all
		s.onClose(func() { _ = process.Confine(whole) }) // they were ours a moment ago
		s.leaderCores, all = all[:kept], all[kept:]
		if err := process.Confine(all); err != nil {
			return err
		}
	}
	each := min(s.Validators.HonestCores, len(all))
	s.machine.HonestCores = each
	for i, v := range s.honest {
		for j := range each {
			v.Cores = append(v.Cores, all[len(all)-1-(i*each+j)%len(all)])
		}
	}
	taken := each * len(s.honest)
	s.machine.Exclusive = taken > 0 && 2*taken <= len(all)
	if !s.machine.Exclusive {
		return nil
	}
	s.onClose(func() { _ = process.Confine(all) }) // they were ours a moment ago
	return process.Confine(all[:len(all)-taken])
}

// seatLink is a link to a replica's port for seats, which may be far away.
func (s *stage) seatLink(from, to, addr string) (string, error) {
	if trip := time.Duration(s.Validators.RoundTrip); trip > 0 {
		return s.network.FarLink(from, to, addr, trip/2)
	}
	return s.link(from, to, addr)
}
