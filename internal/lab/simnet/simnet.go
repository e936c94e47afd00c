// Package simnet is a network in memory, for tests that run under testing/synctest.
//
// A [Network] has named hosts, and a [Link] from each to each. A [Process] is one run of a program on a host. It owns sockets,
// and can be paused or killed. Every wait is for a channel or a timer, so the simulated clock moves on whenever all are waiting.
//
//	network := simnet.New(seed)
//	server, client := network.Host("server"), network.Host("client")
//	listener, err := server.Start().Env().Listen(server.Address(80))
//	conn, err := client.Start().Env().Dial(ctx, "tcp", server.Address(80))
//	network.SetLink("client", "server", simnet.Link{Delay: 40 * time.Millisecond, Rate: 1 << 20})
//	network.Partition([]string{"client"}, []string{"server"})
package simnet

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Link is the way from one host to another, in one direction.
type Link struct {
	Delay  time.Duration
	Jitter time.Duration // Each packet takes up to this much longer. Datagrams can then overtake each other.
	Rate   int           // All traffic on the link shares so many bytes a second. Zero is no limit.
	// Loss is the share of packets that are lost. A datagram is then gone, and a stream stalls until it has been sent again.
	Loss float64
	// Cut drops datagrams, and holds streams and dials until the link is mended, as TCP's retries would.
	Cut bool
	// Window is how many unread bytes a stream holds before a write waits. Zero means 32 MiB. TLS and HTTP/2 hold a mutex
	// while they write, so a small window can stop the simulated clock if two goroutines write to one connection.
	Window int
}

const (
	defaultWindow = 32 << 20
	retransmit    = 200 * time.Millisecond
	// longestQueue is how long a datagram may wait for a link with a rate. A later one is dropped.
	longestQueue = 100 * time.Millisecond
)

// LAN is the link between hosts for which none has been set.
func LAN() Link { return Link{Delay: 50 * time.Microsecond, Jitter: 200 * time.Microsecond} }

// Rule reports whether packets pass from one host to another. It must not call the network.
type Rule = func(from, to string) bool

// Network is safe for concurrent use. One lock guards it, with all its hosts and sockets.
type Network struct {
	mu      sync.Mutex
	random  *rand.Rand
	hosts   map[string]*Host
	byIP    map[netip.Addr]*Host
	lastIP  netip.Addr
	usual   Link
	paths   map[[2]string]*path
	rule    Rule
	held    []*pipe // These have bytes that wait for a link to be mended.
	changed signal  // It fires when a link, the rule or a process changes.
	idle    []*waiter
}

// path is the state of a link.
type path struct {
	from, to  *Host
	link      *Link // If it is nil, the network's usual link applies.
	busyUntil time.Time
	sent      int64
}

// New returns a network whose delays and losses, and whose processes' randomness, follow from a seed.
func New(seed uint64) *Network {
	return &Network{
		random: rand.New(rand.NewPCG(seed, 0)), usual: LAN(), lastIP: env.SimulatedRange().Addr(),
		hosts: map[string]*Host{}, byIP: map[netip.Addr]*Host{}, paths: map[[2]string]*path{},
	}
}

// SetDefault sets the link between all hosts for which SetLink has set none.
func (n *Network) SetDefault(link Link) { n.change(func() { n.usual = link }) }

// SetLink sets the link in one direction. What is already on its way still arrives.
func (n *Network) SetLink(from, to string, link Link) {
	n.change(func() { n.path(n.host(from), n.host(to)).link = &link })
}

// SetLinks sets the link in both directions.
func (n *Network) SetLinks(a, b string, link Link) {
	n.SetLink(a, b, link)
	n.SetLink(b, a, link)
}

// SetRule cuts every link that the rule refuses. It replaces the last rule or partition. A nil rule passes all.
func (n *Network) SetRule(rule Rule) { n.change(func() { n.rule = rule }) }

// Partition is a rule under which hosts on different sides cannot reach each other. A host on no side reaches all.
func (n *Network) Partition(sides ...[]string) {
	side := func(name string) int {
		return slices.IndexFunc(sides, func(names []string) bool { return slices.Contains(names, name) })
	}
	n.SetRule(func(from, to string) bool { return side(from) == side(to) || side(from) < 0 || side(to) < 0 })
}

// Heal removes the rule, and every link that SetLink has set.
func (n *Network) Heal() {
	n.change(func() {
		n.rule = nil
		for _, p := range n.paths {
			p.link = nil
		}
	})
}

// Sent returns how many bytes one host has sent to another.
func (n *Network) Sent(from, to string) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.path(n.host(from), n.host(to)).sent
}

// change makes a change, and sends on whatever it has freed.
func (n *Network) change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
	n.held = slices.DeleteFunc(n.held, (*pipe).release)
	n.changed.fire()
}

func (n *Network) path(from, to *Host) *path {
	key := [2]string{from.name, to.name}
	if n.paths[key] == nil {
		n.paths[key] = &path{from: from, to: to}
	}
	return n.paths[key]
}

// link returns what applies to a path now.
func (n *Network) link(p *path) Link {
	if p.from == p.to {
		return Link{}
	}
	link := n.usual
	if p.link != nil {
		link = *p.link
	}
	link.Cut = link.Cut || p.to.off || n.rule != nil && !n.rule(p.from.name, p.to.name)
	return link
}

// transmit puts a packet on a path, and returns when it arrives.
func (n *Network) transmit(p *path, size int) time.Time {
	link, sent := n.link(p), time.Now()
	if link.Rate > 0 {
		p.busyUntil = later(sent, p.busyUntil).Add(time.Duration(size) * time.Second / time.Duration(link.Rate))
		sent = p.busyUntil
	}
	p.sent += int64(size)
	return sent.Add(link.Delay + time.Duration(n.random.Int64N(int64(link.Jitter)+1)))
}

// transmitSurely is transmit for a packet that is sent again until it arrives.
func (n *Network) transmitSurely(p *path, size int) time.Time {
	const mostTries = 8
	arrival := n.transmit(p, size)
	for try := 0; try < mostTries && n.loses(p); try++ {
		arrival = arrival.Add(retransmit << try)
	}
	return arrival
}

func (n *Network) loses(p *path) bool {
	loss := n.link(p).Loss
	return loss > 0 && n.random.Float64() < loss
}

// signal wakes all who wait for it.
type signal struct{ waiting []*waiter }

// waiter is what a goroutine sleeps on. Most of a quiet cluster's work is such sleep, so the network reuses them.
type waiter struct {
	woken chan struct{}
	timer *time.Timer
	due   time.Time // It is zero unless the timer is set.
}

func (w *waiter) wakeBy(t time.Time) {
	if !t.IsZero() && (w.due.IsZero() || t.Before(w.due)) {
		w.due = t
		w.timer.Reset(time.Until(t))
	}
}

func (s *signal) fire() {
	for _, w := range s.waiting {
		wait.Wake(w.woken)
	}
}

// fireBy wakes those who wait now, at that time or sooner.
func (s *signal) fireBy(t time.Time) {
	for _, w := range s.waiting {
		w.wakeBy(t)
	}
}

// await lets go of the lock until the signal fires, ctx ends, or the first of the times that are not zero.
func (n *Network) await(ctx context.Context, s *signal, times ...time.Time) {
	if len(n.idle) == 0 {
		n.idle = append(n.idle, &waiter{woken: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)})
	}
	w := n.idle[len(n.idle)-1]
	n.idle, s.waiting, w.due = n.idle[:len(n.idle)-1], append(s.waiting, w), time.Time{}
	w.timer.Stop()
	for _, t := range times {
		w.wakeBy(t)
	}
	n.mu.Unlock()
	select {
	case <-w.woken:
	case <-w.timer.C:
	case <-ctx.Done():
	}
	n.mu.Lock()
	if len(w.woken) > 0 {
		<-w.woken
	}
	n.idle, s.waiting = append(n.idle, w), slices.DeleteFunc(s.waiting, func(other *waiter) bool { return other == w })
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func reached(t time.Time) bool { return !time.Now().Before(t) }

// overdue returns the error for a deadline that has passed.
func overdue(deadline time.Time) error {
	if !deadline.IsZero() && reached(deadline) {
		return os.ErrDeadlineExceeded
	}
	return nil
}
