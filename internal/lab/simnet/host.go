package simnet

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/kestrel-bridge/kestrel/internal/sys/env"
)

// Host is a machine with one address.
type Host struct {
	network   *Network
	name      string
	ip        netip.Addr
	off       bool // It has lost its power, so nothing reaches it.
	lastPort  uint16
	listeners map[uint16]*listener
	udp       map[uint16]*packetConn
}

const firstEphemeralPort = 32768

// Host returns the host with a name, and makes it if there is none.
func (n *Network) Host(name string) *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.host(name)
}

func (n *Network) host(name string) *Host {
	if n.hosts[name] == nil {
		n.lastIP = n.lastIP.Next()
		h := &Host{network: n, name: name, ip: n.lastIP, listeners: map[uint16]*listener{}, udp: map[uint16]*packetConn{}}
		n.hosts[name], n.byIP[h.ip] = h, h
	}
	return n.hosts[name]
}

// Address returns the address of one of the host's ports.
func (h *Host) Address(port uint16) string { return netip.AddrPortFrom(h.ip, port).String() }

// Listens reports whether a port accepts TCP connections.
func (h *Host) Listens(port uint16) bool {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	return h.listeners[port] != nil
}

func (h *Host) freePort() uint16 {
	for {
		h.lastPort = max(h.lastPort+1, firstEphemeralPort)
		if h.listeners[h.lastPort] == nil && h.udp[h.lastPort] == nil {
			return h.lastPort
		}
	}
}

// resolve takes an empty, unspecified or usual loopback address for this host's own.
func (h *Host) resolve(address string) (*Host, uint16, error) {
	name, digits, err := net.SplitHostPort(address)
	if err != nil {
		return nil, 0, err
	}
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return nil, 0, &net.AddrError{Err: "invalid port", Addr: address}
	}
	if slices.Contains([]string{"", "0.0.0.0", "::", "127.0.0.1", "::1", "localhost"}, name) {
		return h, uint16(port), nil
	}
	ip, _ := netip.ParseAddr(name) // No host has the zero address.
	if to := h.network.byIP[ip.Unmap()]; to != nil {
		return to, uint16(port), nil
	}
	return nil, 0, syscall.EHOSTUNREACH
}

// Process is one run of a program, and an [env.Network].
type Process struct {
	host    *Host
	seeds   lockedSource
	dead    bool
	paused  bool
	opened  uint64
	sockets map[socket]uint64 // The values give the order in which they were opened.
}

// socket is what a process holds. Its methods are called with the network's lock held.
type socket interface {
	// abort closes it as the kernel does when a process dies.
	abort()
	// wake has those who wait for it look again.
	wake()
}

// Start starts a process, and first the host if that has lost its power.
func (h *Host) Start() *Process {
	p := &Process{host: h, sockets: map[socket]uint64{}}
	h.network.change(func() {
		h.off = false
		p.seeds.source = rand.NewPCG(h.network.random.Uint64(), h.network.random.Uint64())
	})
	return p
}

// Env returns the process's network and randomness. The caller adds a disk.
func (p *Process) Env() env.Env { return env.Env{Net: p, Seeds: &p.seeds} }

// Kill resets the process's connections. Its goroutines run on until their context ends, but can reach nobody.
func (p *Process) Kill() { p.host.network.change(p.kill) }

// PowerOff is Kill, but nobody hears of it. Peers learn that their connections are gone when the host starts again.
func (p *Process) PowerOff() {
	p.host.network.change(func() {
		p.host.off = true
		p.kill()
	})
}

func (p *Process) kill() {
	p.dead, p.paused = true, false
	for _, s := range p.inOrder() {
		s.abort()
	}
}

// SetPaused makes every read, accept and dial of the process wait, and holds back what it writes, or lets all go on.
// Packets still queue for it. Its timers are not stopped.
func (p *Process) SetPaused(paused bool) {
	p.host.network.change(func() {
		p.paused = paused
		for _, s := range p.inOrder() {
			s.wake()
		}
	})
}

func (p *Process) own(s socket) {
	p.opened++
	p.sockets[s] = p.opened
}

func (p *Process) inOrder() []socket {
	sockets := make([]socket, 0, len(p.sockets))
	for s := range p.sockets {
		sockets = append(sockets, s)
	}
	slices.SortFunc(sockets, func(a, b socket) int { return cmp.Compare(p.sockets[a], p.sockets[b]) })
	return sockets
}

// bind returns the port of this host that an address asks for.
func (p *Process) bind(address string, taken func(port uint16) bool) (netip.AddrPort, error) {
	at, port, err := p.host.resolve(address)
	switch {
	case p.dead:
		err = net.ErrClosed
	case err != nil:
	case at != p.host:
		err = syscall.EADDRNOTAVAIL
	case port == 0:
		port = p.host.freePort()
	case taken(port):
		err = syscall.EADDRINUSE
	}
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("listening on %s: %w", address, err)
	}
	return netip.AddrPortFrom(p.host.ip, port), nil
}

// DialContext connects over TCP or UDP.
func (p *Process) DialContext(ctx context.Context, network, address string) (conn net.Conn, err error) {
	if strings.HasPrefix(network, "udp") {
		conn, err = p.dialUDP(address)
	} else {
		conn, err = p.dialTCP(ctx, address)
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: fmt.Errorf("%s: %w", address, err)}
	}
	return conn, nil
}

type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}
