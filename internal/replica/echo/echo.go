// Package echo measures the link by which seats reach a replica, end to end and both ways.
//
// A flood that is dropped before the machine, or comes in short pulses, shows on no counter. So each replica sends the
// others probes, from its own seats' port to theirs, and they send each back. Whatever drops or delays seats' packets on
// that link does the same to these. A probe all but fills a packet, since a full queue that counts bytes still lets small ones through.
//
// The leader probes each follower a hundred times a second, at random times, so that no flood can keep to
// the gaps. It spares a follower whose link is crowded, if it can do without that one's word (rest.go).
// The others probe now and then, so that each knows whether it would do better.
package echo

import (
	"context"
	cryptorand "crypto/rand"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Config is what a replica gives its prober.
type Config struct {
	Own int // This is its index in Peers.
	// Peers has every replica's address for its peers. The host is used for one that does not know its own.
	Peers []string
	// Address is where seats reach this replica. It may lack the host.
	Address  string
	LinkRate float64 // This is the speed of the link in bytes a second.
	// Get reads a path from the replica with an index, which has proved who it is.
	Get      func(ctx context.Context, peer int, path string, read func(io.Reader) error) error
	Defences *defence.List
	Log      *slog.Logger
}

// Prober sends probes, and echoes those of the other replicas. It is safe for concurrent use.
type Prober struct {
	Config
	key     key
	peers   []*peer
	leading atomic.Bool
	led     chan struct{} // It holds a token if the replica has just begun to lead.

	reviewed time.Time // The rests were last planned then. Only the goroutine that probes uses it.
}

type peer struct {
	index  int
	token  token         // What it sends begins with this.
	stale  chan struct{} // It holds a token if its card should be asked for at once.
	socket *net.UDPConn  // It is set before any probe is sent or read.
	probed time.Time     // It was last probed then. Only the goroutine that probes uses it.

	mu    sync.Mutex // It guards the rest, and is never held across a call to the kernel.
	card  card
	heard time.Time // The card was read then.
	route route     // It is zero until the card has been read.
	tally tally
	rest  rest
	// An echo of a probe with a lower number cannot show again that the peer was away.
	awayUntil uint64
}

// route is how to send a peer a datagram.
type route struct {
	to    netip.AddrPort
	size  int  // Each datagram has this size.
	local bool // The peer is on this machine, so its probes cross no link.
	key   key
	token token
}

// New returns a prober that has yet to run.
func New(c Config) *Prober {
	p := &Prober{Config: c, led: make(chan struct{}, 1)}
	_, _ = cryptorand.Read(p.key[:]) // The system's randomness does not fail.
	for i := range c.Peers {
		if i != c.Own {
			p.peers = append(p.peers, &peer{index: i, token: p.key.token(i), stale: make(chan struct{}, 1)})
		}
	}
	return p
}

// Lead says whether the replica leads.
func (p *Prober) Lead(leading bool) {
	p.leading.Store(leading)
	wait.Wake(p.led)
}

// Verdict judges the link as it is now. A peer that has not been probed yet counts as lost.
func (p *Prober) Verdict() Verdict {
	now := time.Now()
	return judgeRested(readAll(p.peers, now), now)
}

func readAll(peers []*peer, now time.Time) []reading {
	readings := make([]reading, len(peers))
	for i, peer := range peers {
		peer.mu.Lock()
		readings[i] = reading{trip: lostAfter, crowded: true, rest: peer.rest}
		if peer.route.to.IsValid() {
			readings[i].trip, readings[i].crowded = peer.tally.trip(now), peer.tally.crowded(now)
		}
		peer.mu.Unlock()
	}
	return readings
}

// review decides which peers rest from now on.
func (p *Prober) review(now time.Time) {
	readings := readAll(p.peers, now)
	for i, next := range planRests(readings, p.leading.Load(), now) {
		peer := p.peers[i]
		peer.mu.Lock()
		if peer.rest == readings[i].rest { // Otherwise the peer has just been forgotten.
			peer.rest = next
		}
		peer.mu.Unlock()
	}
}

// Blind reports whether peers that are close by make a majority with this replica. Their
// probes need not cross the link by which seats come, so the verdict then says nothing of that.
func (p *Prober) Blind() bool {
	return p.majority(func(other *peer) bool { return other.route.local || other.tally.near() })
}

// majority reports whether this replica and the peers that pass a test are one. The test holds the peer's lock.
func (p *Prober) majority(test func(*peer) bool) bool {
	count := 1
	for _, peer := range p.peers {
		peer.mu.Lock()
		if test(peer) {
			count++
		}
		peer.mu.Unlock()
	}
	return 2*count > len(p.Peers)
}

// Open takes the UDP port at an address, and returns a function that serves it until ctx ends, and then closes it.
// The port's other datagrams go to one more socket, which the caller may open with Share, close, and open again.
func (p *Prober) Open(at netip.AddrPort) (serve func(ctx context.Context), err error) {
	var tokens []token
	for _, peer := range p.peers {
		tokens = append(tokens, peer.token)
	}
	sockets, err := openSorted(at, tokens)
	if err != nil {
		return nil, err
	}
	for i, socket := range sockets {
		p.peers[i].socket = socket
	}
	return p.serve, nil
}

func (p *Prober) serve(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, peer := range p.peers {
		tasks.Go(func() { p.keepKnowing(ctx, peer) })
		tasks.Go(func() { p.listen(ctx, peer) })
	}
	p.keepProbing(ctx)
	for _, peer := range p.peers {
		_ = peer.socket.Close() // It only has to end the read.
	}
	tasks.Wait()
}

// every is the average time between two probes to a peer, if the replica's own link allows so many.
func (p *Prober) every(peer *peer) time.Duration {
	const often, seldom = 10 * time.Millisecond, 250 * time.Millisecond
	peer.mu.Lock()
	defer peer.mu.Unlock()
	if p.leading.Load() && peer.route.to.IsValid() && !peer.rest.resting {
		return often
	}
	return seldom
}

// gap is the average time from one probe to the next, to whichever peer.
func (p *Prober) gap() time.Duration {
	const frame = 1538
	perSecond := 0.0
	for _, peer := range p.peers {
		perSecond += 1 / p.every(peer).Seconds()
	}
	// That is at most a two-hundredth of a gigabit. Of a slower link they take at most a tenth.
	return time.Duration(max(1/perSecond, 10*frame/p.LinkRate) * float64(time.Second))
}

// nextProbe notes a probe to the peer that is due soonest, and returns that peer and the probe's number.
func (p *Prober) nextProbe(now time.Time) (*peer, uint64) {
	if now.Sub(p.reviewed) >= reviewEvery {
		p.reviewed = now
		p.review(now)
	}
	due := func(peer *peer) time.Time { return peer.probed.Add(p.every(peer)) }
	next := slices.MinFunc(p.peers, func(a, b *peer) int { return due(a).Compare(due(b)) })
	next.probed = now
	next.mu.Lock()
	defer next.mu.Unlock()
	return next, next.tally.send(now)
}

func (p *Prober) keepProbing(ctx context.Context) {
	if len(p.peers) == 0 {
		<-ctx.Done()
		return
	}
	datagram := make([]byte, largest)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for next := time.Now(); ; {
		select {
		case <-timer.C:
		case <-p.led:
			next = time.Now()
		case <-ctx.Done():
			return
		}
		now := time.Now()
		peer, number := p.nextProbe(now)
		peer.mu.Lock()
		route := peer.route
		peer.mu.Unlock()
		peer.send(datagram, route, message{number: number})

		gap := p.gap()
		if now.Sub(next) > 4*gap { // Those that a pause has missed are not made up.
			next = now
		}
		next = next.Add(rand.N(2 * gap))
		timer.Reset(time.Until(next))
	}
}

// send never waits, so a peer whose datagrams cannot leave holds up no other. What cannot be sent is lost.
func (p *peer) send(buffer []byte, r route, m message) {
	if r.to.IsValid() {
		r.key.seal(buffer[:r.size], r.token, m)
		sendNow(p.socket, buffer[:r.size], r.to)
	}
}

// listen reads one peer's datagrams. An echo goes to the address on the peer's card and
// not to the probe's source, so that it comes in by the seats' link whatever the routes are.
func (p *Prober) listen(ctx context.Context, peer *peer) {
	datagram, note := make([]byte, largest), make([]byte, 64)
	for ctx.Err() == nil {
		n, noted, _, _, err := peer.socket.ReadMsgUDPAddrPort(datagram, note)
		if err != nil {
			continue
		}
		m, ok := p.key.open(datagram[:n], peer.token)
		if !ok {
			continue
		}
		now := time.Now()
		waited := waitedSince(note[:noted], now)
		if m.echo {
			peer.echoed(m, now.Add(-waited))
			continue
		}
		peer.mu.Lock()
		route := peer.route
		peer.mu.Unlock()
		peer.send(datagram, route, message{echo: true, number: m.number, held: waited})
	}
}

func (p *peer) echoed(m message, arrived time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tally.echoed(m.number, arrived, m.held)
	// A peer that was paused may have had no room for the probes that came meanwhile.
	if m.held >= lostAfter && m.number >= p.awayUntil {
		p.forget()
		p.awayUntil = p.tally.first
	}
}

// forget has a peer that was away judged afresh. The caller holds its lock.
func (p *peer) forget() {
	p.tally.forget()
	p.rest = rest{}
}
