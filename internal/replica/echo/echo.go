// Package echo measures the link by which seats reach a replica, end to end and both ways.
//
// A flood that is dropped before the machine, or comes in short pulses, shows on no counter. So each replica sends the
// others probes, from its own seats' port to theirs, and they send each back. Whatever drops or delays seats' packets on
// that link does the same to these. A probe all but fills a packet, since a full queue that counts bytes still lets small ones through.
//
// Each probes every other a hundred times a second, at random times, so that no flood can keep to
// the gaps. It backs off where a path cannot carry so many (backoff.go). Some probes go in trains, to measure one flow's rate (train.go).
// A burst of losses can be forgiven, at the price of every seat's connection (recall.go).
// While no round is needed, it sends a tenth as many (idle.go).
//
// Replicas that share an uplink reach each other without crossing it. So they must also probe a beacon beyond it (beacon.go).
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
	"github.com/kestrel-bridge/kestrel/internal/sys/nowait"
)

// Config is what a replica gives its prober.
type Config struct {
	Own int // This is its index in Peers.
	// Peers has every replica's address for its peers. The host is used for one that does not know its own.
	Peers []string
	// Address is where seats reach this replica. It may lack the host.
	Address  string
	LinkRate float64 // This is the speed of the link in bytes a second.
	// Beacons has the addresses of hosts beyond the uplink that send probes back. If there are any, one of them must do so.
	Beacons []string
	// WithoutUplink says that the chain is a trial, or that the operator wants ticks even if no probe crosses the uplink.
	// It is "uplink" in the setting Without of replica.Config, which says what it gains and why it is off.
	WithoutUplink bool
	// Exit finds the way by which seats come, or returns the zero value. It may be nil, and may take a few seconds.
	Exit func() Exit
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
	beacons []*peer
	targets []*peer // These are the peers and then the beacons.

	idleness idleness
	starting atomic.Bool
	lastExit atomic.Pointer[Exit] // It is nil until Exit has found one.

	reachedMu sync.Mutex
	reachedAt []netip.Addr // Seats from the Internet have reached the machine at these addresses. There are at most mostReached.
}

// peer is another replica, or a beacon. A beacon has no card.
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
	// Unlike the tally, this outlasts any flood, and the peer's restarts.
	closeness closeness
	// A replica at this site has found that this address of a beacon's is close by.
	toldClose netip.Addr
	// An echo of a probe with a lower number cannot show again that the peer was away.
	awayUntil uint64
}

// route is how to send a peer a datagram.
type route struct {
	to    netip.AddrPort
	size  int  // Each datagram has this size.
	local bool // The peer has an address of this machine's, so its probes cross no link.
	// Probes leave by exit, and the echoes of the peer's probes by echoExit.
	exit, echoExit Exit
	entry          int // If this is not 0, an echo counts only if it comes in by the interface with that index.
	key            key
	token          token
}

// Exit is the interface by which seats come, and the replica's address on it. Probes and echoes leave that way, whatever the
// routes say, since a private network between the replicas would carry them past a flood. The zero value leaves it to the routes.
type Exit struct {
	Interface int
	From      netip.Addr
	// Disputed says that the interface is only a guess, and that some seat has come by another. The probes then allow no tick.
	Disputed bool
}

// New returns a prober that has yet to run.
func New(c Config) *Prober {
	p := &Prober{Config: c}
	p.starting.Store(true)
	_, _ = cryptorand.Read(p.key[:]) // The system's randomness does not fail.
	for i := range c.Peers {
		if i != c.Own {
			p.peers = append(p.peers, &peer{index: i, tally: tally{linkRate: c.LinkRate}, token: p.key.token(i), stale: make(chan struct{}, 1)})
		}
	}
	for i := range c.Beacons {
		p.beacons = append(p.beacons, &peer{index: i, tally: tally{linkRate: c.LinkRate}, token: p.key.token(len(c.Peers) + i)})
	}
	p.targets = slices.Concat(p.peers, p.beacons)
	return p
}

// Verdict judges the link as it is now. A peer that has not been probed yet counts as lost.
func (p *Prober) Verdict() Verdict {
	return p.verdictAt(time.Now())
}

func (p *Prober) verdictAt(now time.Time) Verdict {
	v := p.verdictBy(tripAt(now))
	v.sparse = p.idleness.sparse(now)
	return v
}

func (p *Prober) verdictBy(trip func(*tally) time.Duration) Verdict {
	v := judgePeers(readBy(p.peers, trip))
	exit := p.lastExit.Load()
	switch {
	case exit != nil && exit.Disputed:
		v.Pace, v.Lacks = 0, errTwoWaysIn
	case len(p.beacons) > 0:
		v = withBeacons(v, p.readBeacons(trip))
	case p.needsBeacon():
		v.Pace, v.Lacks = 0, ErrNoBeacon
	}
	return v
}

// reading is what is known of one peer at some moment.
type reading struct {
	trip time.Duration
	near bool
}

func tripAt(now time.Time) func(*tally) time.Duration {
	return func(t *tally) time.Duration { return t.trip(now) }
}

// readBy calls trip with each peer's lock held.
func readBy(peers []*peer, trip func(*tally) time.Duration) []reading {
	readings := make([]reading, len(peers))
	for i, peer := range peers {
		peer.mu.Lock()
		readings[i] = reading{trip: lostAfter}
		if peer.route.to.IsValid() {
			readings[i] = reading{trip(&peer.tally), peer.isNear()}
		}
		peer.mu.Unlock()
	}
	return readings
}

func judgePeers(peers []reading) Verdict {
	trips := make([]time.Duration, len(peers))
	for i, p := range peers {
		trips[i] = p.trip
	}
	return judge(trips)
}

// Blind reports whether there is no beacon, and peers that are close by make a majority with this replica. Their
// probes need not cross the link by which seats come, so the verdict then says nothing of that.
func (p *Prober) Blind() bool {
	return len(p.beacons) == 0 && p.majority((*peer).isNear)
}

// isNear reports whether probes to the peer may stay within the building. The caller holds its lock.
func (p *peer) isNear() bool {
	at := p.route.to.Addr()
	return p.route.local || p.tally.near() || p.closeness.shown(at) || at.IsValid() && at == p.toldClose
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
	for _, peer := range p.targets {
		tokens = append(tokens, peer.token)
	}
	sockets, err := openSorted(at, tokens)
	p.starting.Store(err == nil)
	if err != nil {
		return nil, err
	}
	for i, socket := range sockets {
		p.targets[i].socket = socket
	}
	return p.serve, nil
}

func (p *Prober) serve(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, peer := range p.peers {
		tasks.Go(func() { p.keepKnowing(ctx, peer) })
	}
	for _, beacon := range p.beacons {
		tasks.Go(func() { p.keepFinding(ctx, beacon) })
	}
	for _, peer := range p.targets {
		tasks.Go(func() { p.listen(ctx, peer) })
	}
	p.keepProbing(ctx)
	p.close()
	tasks.Wait()
}

func (p *Prober) close() {
	for _, peer := range p.targets {
		_ = peer.socket.Close() // It only has to end the read.
	}
}

// every is the average time between two probes to a peer, if the replica's own link allows so many.
func (p *Prober) every(peer *peer) time.Duration {
	peer.mu.Lock()
	defer peer.mu.Unlock()
	if peer.route.to.IsValid() {
		return peer.tally.every()
	}
	return seldom
}

func (p *peer) inTrain() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.tally.inTrain()
}

// gap is the average time from one probe to the next, to whichever peer.
func (p *Prober) gap() time.Duration {
	if slices.ContainsFunc(p.targets, (*peer).inTrain) {
		return time.Nanosecond
	}
	const frame, perSending = 1538, float64(trainEvery) / (trainEvery - trainLength + 1)
	perSecond := 0.0
	for _, peer := range p.targets {
		perSecond += 1 / p.every(peer).Seconds()
	}
	// That is a thousandth of a gigabit for each peer. Of a slower link they take at most a tenth.
	return time.Duration(max(1/perSecond, 10*frame/p.LinkRate) * perSending * float64(time.Second))
}

// nextProbe notes a probe to the peer that is due soonest, and returns that peer and the probe's number.
func (p *Prober) nextProbe(now time.Time) (*peer, uint64) {
	due := func(peer *peer) time.Time { return peer.probed.Add(p.every(peer)) }
	next := slices.MinFunc(p.targets, func(a, b *peer) int { return due(a).Compare(due(b)) })
	if i := slices.IndexFunc(p.targets, (*peer).inTrain); i >= 0 {
		next = p.targets[i]
	}
	next.probed = now
	next.mu.Lock()
	defer next.mu.Unlock()
	return next, next.tally.send(now)
}

func (p *Prober) keepProbing(ctx context.Context) {
	if len(p.targets) == 0 {
		<-ctx.Done()
		return
	}
	datagram := make([]byte, largest)
	for sleep, next := nowait.Sleeper(ctx), time.Now(); sleep(time.Until(next)); {
		now := time.Now()
		peer, number := p.nextProbe(now)
		peer.mu.Lock()
		route := peer.route
		peer.mu.Unlock()
		// A beacon knows no key, so it is sent the very echo that it is to return.
		peer.send(datagram, route, message{number: number, echo: slices.Contains(p.beacons, peer)})

		if peer.inTrain() {
			continue
		}
		gap := p.gap()
		if now.Sub(next) > 4*gap { // Those that a pause has missed are not made up.
			next = now
		}
		next = next.Add(rand.N(2 * gap))
	}
}

// send never waits, so a peer whose datagrams cannot leave holds up no other. What cannot be sent is lost.
func (p *peer) send(buffer []byte, r route, m message) {
	if !r.to.IsValid() {
		return
	}
	exit := r.exit
	if m.echo {
		exit = r.echoExit
	}
	r.key.seal(buffer[:r.size], r.token, m)
	sendNow(p.socket, buffer[:r.size], r.to, exit)
}

// listen reads one peer's datagrams. An echo goes to the address on the peer's card and
// not to the probe's source, so that it comes in by the seats' link whatever the routes are.
func (p *Prober) listen(ctx context.Context, peer *peer) {
	datagram, note := make([]byte, largest), make([]byte, 128)
	for ctx.Err() == nil {
		n, noted, err := nowait.Receive(peer.socket, datagram, note)
		if err != nil {
			continue
		}
		m, ok := p.key.open(datagram[:n], peer.token)
		if !ok {
			continue
		}
		now := time.Now()
		waited := waitedSince(note[:noted], now)
		peer.mu.Lock()
		route := peer.route
		peer.mu.Unlock()
		switch {
		case !m.echo:
			peer.send(datagram, route, message{echo: true, number: m.number, held: waited})
		case route.entry == 0 || route.entry == cameBy(note[:noted]):
			peer.echoed(m, now.Add(-waited))
		}
	}
}

func (p *peer) echoed(m message, arrived time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	trip, known := p.tally.echoed(m.number, arrived, m.held)
	if known {
		p.closeness = p.closeness.after(p.route.to.Addr(), trip)
	}
	// A peer that was paused may have had no room for the probes that came meanwhile.
	if m.held >= lostAfter && m.number >= p.awayUntil {
		p.tally.forget()
		p.awayUntil = p.tally.first
	}
}
