package replica

import (
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/proxy"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
)

const apiPort, peerPort, seatsPort = 7401, 7501, 7701

// simulatedTests holds the running tests whose network is simulated.
var simulatedTests sync.Map

func markSimulated(t *testing.T) {
	simulatedTests.Store(t, true)
	t.Cleanup(func() { simulatedTests.Delete(t) })
}

// simulate runs a test in parallel with others, with a simulated clock and network for its clusters.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	simnet.Test(t, func(t *testing.T) {
		markSimulated(t)
		failOnLeftovers(t)
		test(t)
	})
}

// simulateCase is simulate for a subtest.
func simulateCase(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { simulate(t, test) })
}

// simulateNetworkOnly leaves the clock real.
func simulateNetworkOnly(t *testing.T) {
	needs.RealClock(t)
	t.Parallel()
	markSimulated(t)
}

func isSimulated(t *testing.T) bool {
	_, ok := simulatedTests.Load(t)
	return ok
}

// parallel is t.Parallel for a helper that a simulated test may call too.
func parallel(t *testing.T) {
	if !isSimulated(t) {
		t.Parallel()
	}
}

// network joins a cluster's hosts. Those are each replica by its name, "client" and "seat".
type network interface {
	SetRule(rule func(from, to string) bool)
	// Link returns the address that one host dials to reach another's target.
	Link(from, to, target string) (string, error)
	// address returns where a host can listen.
	address(host string, port uint16) string
	// process starts a process on a host.
	process(host string) (_ env.Env, exit func())
	// machine is process for one that lasts as long as the test.
	machine(host string) env.Env
}

func newNetwork(t *testing.T) network {
	if isSimulated(t) {
		seed := fnv.New64()
		seed.Write([]byte(t.Name()))
		return simulatedNetwork{simnet.New(seed.Sum64())}
	}
	needs.RealClock(t)
	n := &loopback{Network: proxy.New(), t: t, ips: map[string]string{}}
	t.Cleanup(n.Close)
	return n
}

type simulatedNetwork struct{ *simnet.Network }

func (simulatedNetwork) Link(_, _, target string) (string, error) { return target, nil }

func (n simulatedNetwork) address(host string, port uint16) string { return n.Host(host).Address(port) }

func (n simulatedNetwork) process(host string) (env.Env, func()) {
	p := n.Host(host).Start()
	return p.Env(), p.Kill
}

func (n simulatedNetwork) machine(host string) env.Env { return n.Host(host).Start().Env() }

// simulated returns the network of a simulated cluster, on which a test can set delays and rates.
func simulated(n network) *simnet.Network { return n.(simulatedNetwork).Network }

// loopback is the kernel's network. Each host has an address of its own, so its ports stay free across a restart.
type loopback struct {
	*proxy.Network
	t   *testing.T
	ips map[string]string
}

func (n *loopback) address(host string, port uint16) string {
	for n.ips[host] == "" {
		ip := fmt.Sprintf("127.%d.%d.%d", 100+rand.N(100), rand.N(256), 1+rand.N(254))
		claim, err := net.Listen("tcp", ip+":7400") // No other test then takes this address.
		if !errors.Is(err, syscall.EADDRINUSE) {
			must(n.t, err)
			n.t.Cleanup(func() { claim.Close() })
			n.ips[host] = ip
		}
	}
	return fmt.Sprint(n.ips[host], ":", port)
}

func (*loopback) process(string) (env.Env, func()) { return env.Env{}, func() {} }

func (*loopback) machine(string) env.Env { return env.Env{} }

// web returns a client for plain requests to the replica.
func (m *member) web() *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: m.network.machine("client").Dial, DisableKeepAlives: true}}
}

// gate is a lock for which a simulated clock does not stop. Its zero value is open.
type gate struct{ shut atomic.Pointer[chan struct{}] }

func (g *gate) Lock() { g.shut.Store(new(make(chan struct{}))) }

func (g *gate) Unlock() { close(*g.shut.Swap(nil)) }

func (g *gate) pass() {
	if shut := g.shut.Load(); shut != nil {
		<-*shut
	}
}
