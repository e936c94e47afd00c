package echo

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// If most replicas share an uplink, their probes to each other say nothing of it. To the leader, a flood of it then looks just
// like a seat that keeps silent, as any liar may. Only something beyond the uplink can tell the two apart, and it
// cannot be a seat: a liar could vouch for his own flood, or stop the clock by not echoing.
//
// A beacon is a host there, which the operator names. It holds no key and no state, and returns each probe as it came.
// Nobody can make an echo without having been sent its probe. One beacon that echoes is enough, so the others are spares.
//
// Replicas cannot find out whether they share an uplink. A short round trip shows that they do, but a long one may be
// a large site, a private line, or a queue that the attacker keeps. So every ledger needs a beacon, or the operator's word.
// Until it has one, it ticks only in rounds in which every seat was heard, and so any seat can hold up its withdrawals.

// mostBeacons bounds the probes, which take a megabit a second for each.
const mostBeacons = 4

var (
	// ErrNoBeacon is why the probes allow no tick if they could not see a flood of its uplink.
	ErrNoBeacon = errors.New(`it names no beacon, so nothing shows that its probes cross its uplink, and a flood of that could let a lie win; ` +
		`set beacons to hosts at other sites that run kestrel beacon, or without = ["uplink"] if no three replicas share an uplink`)
	errTwoWaysIn   = errors.New("it is behind a NAT, and a seat has come by another interface than that of the default route; set seat_interface to the one that validators use")
	errBeaconsLost = errors.New("no beacon that has always been over 2 ms away echoes its probes by the seats' interface; is the uplink flooded, or are the beacons down?")
)

// CheckBeacons refuses a list that a prober cannot use.
func CheckBeacons(addresses []string) error {
	if len(addresses) > mostBeacons {
		return fmt.Errorf("lists %d; name at most %d", len(addresses), mostBeacons)
	}
	for _, address := range addresses {
		_, _, err := net.SplitHostPort(address)
		if err != nil {
			return fmt.Errorf("%w; write each as host:port", err)
		}
	}
	return nil
}

// withBeacons slows the peers' verdict to the pace of the best beacon. One that is close by may be behind the same uplink, and does not count.
func withBeacons(v Verdict, beacons []reading) Verdict {
	best := lostAfter
	for _, b := range beacons {
		if !b.near {
			best = min(best, b.trip)
		}
	}
	pace := judge([]time.Duration{best}).Pace
	if pace == 0 && v.Pace > 0 {
		v.Lacks = errBeaconsLost
	}
	v.Pace = min(v.Pace, pace)
	return v
}

// readBeacons takes the readings of the beacons, and lets one on loopback stand for a distant one if the replica may do without any.
// So an operator can rehearse on one machine. Such a beacon shows no flood, but it must still echo.
func (p *Prober) readBeacons(trip func(*tally) time.Duration) []reading {
	beacons := readBy(p.beacons, trip)
	for i, address := range p.Beacons {
		host, _, _ := net.SplitHostPort(address) // CheckBeacons has seen it.
		if p.WithoutUplink && client.IsLoopback(host) {
			beacons[i].near = false
		}
	}
	return beacons
}

// needsBeacon reports whether the probes of a replica that names no beacon can allow no tick.
func (p *Prober) needsBeacon() bool {
	if p.WithoutUplink || len(p.peers) == 0 { // A lone replica starts only if it has named its exception.
		return false
	}
	// A peer whose card has not been read counts as lost, and so allows no tick either way.
	return p.majority(func(other *peer) bool { return other.route.to.IsValid() })
}

// mostReached is far more addresses than a replica's machine has.
const mostReached = 1024

// SeatReached notes the machine's own address in a seat's call. Behind a NAT, nothing else shows by which interface seats come.
// Only a call from the Internet counts, since a validator at the site may come another way.
func (p *Prober) SeatReached(from, own netip.Addr) {
	p.reachedMu.Lock()
	defer p.reachedMu.Unlock()
	if onInternet(from) && len(p.reachedAt) < mostReached && !slices.Contains(p.reachedAt, own) {
		p.reachedAt = append(p.reachedAt, own)
	}
}

// ReachedAt is the addresses that SeatReached has noted.
func (p *Prober) ReachedAt() []netip.Addr {
	p.reachedMu.Lock()
	defer p.reachedMu.Unlock()
	return slices.Clone(p.reachedAt)
}

// unrouted has the ranges, besides the private ones, that the Internet does not carry. They are for carriers, examples and tests.
var unrouted = []netip.Prefix{
	netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"), netip.MustParsePrefix("192.0.2.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("203.0.113.0/24"),
	netip.MustParsePrefix("240.0.0.0/4"), netip.MustParsePrefix("2001:2::/48"), netip.MustParsePrefix("2001:db8::/32"),
}

func onInternet(address netip.Addr) bool {
	isUnrouted := slices.ContainsFunc(unrouted, func(r netip.Prefix) bool { return r.Contains(address) })
	return address.IsGlobalUnicast() && !address.IsPrivate() && !isUnrouted
}

// neighbours is what a replica has itself found to be close by. One that restarts while an attacker
// keeps a queue within the site cannot find that out again, so the others tell it on their cards.
type neighbours struct {
	Peers   []int        `json:"peers,omitempty"`   // These are indices in Config.Peers.
	Beacons []netip.Addr `json:"beacons,omitempty"` // A beacon is known by its address, since a name may move.
}

// site leaves out what the replica was only told, so that a mistake ends once those who made it have restarted, and then those whom they told.
func (p *Prober) site() (s neighbours) {
	for _, target := range p.targets {
		target.mu.Lock()
		known := target.closeness
		target.mu.Unlock()
		switch {
		case known.echoes < proofOfCloseness:
		case slices.Contains(p.beacons, target):
			s.Beacons = append(s.Beacons, known.address)
		default:
			s.Peers = append(s.Peers, target.index)
		}
	}
	return s
}

// learnSite takes a peer's word for which beacons are close by, if that peer is at this replica's own site.
func (p *Prober) learnSite(s neighbours) {
	if !slices.Contains(s.Peers, p.Own) {
		return
	}
	for _, beacon := range p.beacons {
		beacon.mu.Lock()
		at := beacon.route.to.Addr()
		if slices.Contains(s.Beacons, at) {
			beacon.toldClose = at
		}
		beacon.mu.Unlock()
	}
}

// keepFinding follows a beacon whose name moves. While that cannot be looked up, its last route is kept.
func (p *Prober) keepFinding(ctx context.Context, beacon *peer) {
	for ctx.Err() == nil {
		r, err := p.routeTo(ctx, p.Beacons[beacon.index])
		if err != nil {
			wait.For(ctx, askEvery)
			p.reportBeacons()
			continue
		}
		r.key, r.token = p.key, beacon.token
		beacon.mu.Lock()
		if !beacon.route.to.IsValid() { // The probes until now were never sent. Later losses are kept, though a name may have several addresses.
			beacon.tally.forget()
		}
		beacon.route = r
		beacon.mu.Unlock()
		if wait.For(ctx, lookEvery) {
			p.reportBeacons()
		}
	}
}

// reportBeacons says so if some beacon is of no use, so that a spare which has died is noticed before it is needed.
func (p *Prober) reportBeacons() {
	var faults []error
	for i, b := range p.readBeacons(tripAt(time.Now())) {
		switch {
		case b.near:
			faults = append(faults, fmt.Errorf("the beacon %s has echoed within 2 ms, so it may share the uplink", p.Beacons[i]))
		case b.trip >= lostAfter:
			faults = append(faults, fmt.Errorf("the beacon %s cannot be found, or does not echo", p.Beacons[i]))
		}
	}
	p.Defences.Report(p.Log, defence.Beacons, errors.Join(faults...))
}

// reflect turns a probe into its echo, and reports whether the datagram was one. The echo is
// marked in its padding, so that no forged source can set two beacons echoing each other for ever.
func reflect(datagram []byte) bool {
	size := len(datagram)
	if size != sizeFor(netip.IPv4Unspecified()) && size != sizeFor(netip.IPv6Unspecified()) || datagram[size-1] != 0 {
		return false
	}
	datagram[size-1] = 1
	return true
}

// ServeBeacon returns each probe to its sender until ctx ends, and then closes the socket. It never sends more than it was sent.
//
// An echo for a forged address on the beacon's own network stays in the socket for seconds, while the kernel
// looks for that host. A hundred of those leave no room for any other, so a socket that is full is replaced.
func ServeBeacon(ctx context.Context, socket *net.UDPConn) error {
	at := socket.LocalAddr().(*net.UDPAddr)
	for {
		echoUntilFull(ctx, socket)
		if ctx.Err() != nil {
			return nil
		}
		var err error
		socket, err = net.ListenUDP("udp", at)
		if err != nil {
			return fmt.Errorf("opening the beacon's port again: %w", err)
		}
	}
}

// echoUntilFull closes the socket when ctx ends, or when it has no room for an echo.
func echoUntilFull(ctx context.Context, socket *net.UDPConn) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	guardBeacon(socket)
	// Each new socket loses the probes that waited in the old one. The more room it has, the more seldom that happens.
	const buffer = 2 << 20
	_ = socket.SetWriteBuffer(buffer) // A smaller one works too.
	datagram := make([]byte, largest+1)
	for full := false; !full && ctx.Err() == nil; {
		n, from, err := socket.ReadFromUDPAddrPort(datagram)
		if err == nil && reflect(datagram[:n]) {
			full = sendBack(socket, datagram[:n], from)
		}
	}
}
