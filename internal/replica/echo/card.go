package echo

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Path is where a replica gives its peers its card.
const Path = "/echo/1"

// askEvery is how often a replica reads each peer's card.
const askEvery = time.Second

// lookEvery is how often it looks again for the route to a peer or a beacon.
const lookEvery = 10 * time.Second

// card is what a replica tells the others.
type card struct {
	Key     key        `json:"key"`
	Address string     `json:"address"`           // Seats reach it there. The host may be missing.
	Prompt  bool       `json:"prompt"`            // Its own link would let the clock run at full speed.
	Beacons bool       `json:"beacons,omitempty"` // It names some, so the echoes of its probes may take any way.
	Site    neighbours `json:"site,omitzero"`
	Knows   []token    `json:"knows"` // It has read the cards that gave it these tokens, and echoes only those peers' probes.
}

// ServeHTTP gives the card. A caller that has just started, or has just read a new key, says so, and its own is then read at once.
func (p *Prober) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has("new") {
		for _, peer := range p.peers {
			wait.Wake(peer.stale)
		}
	}
	own := card{Key: p.key, Address: p.Address, Prompt: p.Verdict().Pace == 1, Beacons: len(p.beacons) > 0, Site: p.site()}
	for _, peer := range p.peers {
		peer.mu.Lock()
		own.Knows = append(own.Knows, peer.route.token)
		peer.mu.Unlock()
	}
	_ = json.NewEncoder(w).Encode(own) // The peer asks again.
}

// AnotherIsPrompt reports whether some peer has lately said that its link is sound and prompt.
func (p *Prober) AnotherIsPrompt() bool {
	for _, peer := range p.peers {
		peer.mu.Lock()
		prompt := peer.card.Prompt && time.Since(peer.heard) < memory
		peer.mu.Unlock()
		if prompt {
			return true
		}
	}
	return false
}

// keepKnowing follows a peer that restarts or moves. While that cannot be asked, its last route is kept.
func (p *Prober) keepKnowing(ctx context.Context, peer *peer) {
	path, pause, warned := Path+"?new", askEvery/16, false
	var routed card // The route was found for this card, at the time looked.
	var looked time.Time
	for ctx.Err() == nil {
		var c card
		err := p.Get(ctx, peer.index, path, func(r io.Reader) error { return json.NewDecoder(io.LimitReader(r, 4<<10)).Decode(&c) })
		pause = min(2*pause, askEvery)
		if err == nil {
			path, pause = Path, askEvery
			peer.take(c)
			p.learnSite(c.Site)
		}
		if err == nil && (c.Key != routed.Key || time.Since(looked) > lookEvery) {
			err = p.reroute(ctx, peer, c)
			if err == nil {
				if c.Key != routed.Key {
					path, pause = Path+"?new", askEvery/64
				}
				routed, looked = c, time.Now()
			} else if !warned && ctx.Err() == nil {
				p.Log.Warn("cannot probe a replica; check its seat_address", "replica", peer.index+1, "error", err)
			}
			warned = err != nil
		}
		select {
		case <-time.After(pause):
		case <-peer.stale:
		case <-ctx.Done():
		}
	}
}

// take notes a peer's card. The probes that came before the peer had read this replica's own were not lost to the link.
func (p *peer) take(c card) {
	p.mu.Lock()
	defer p.mu.Unlock()
	knew := p.knowsUs()
	p.card, p.heard = c, time.Now()
	if p.knowsUs() && !knew {
		p.tally.forget()
	}
}

// knowsUs reports whether the peer has said that it can echo. The caller holds its lock.
func (p *peer) knowsUs() bool { return slices.Contains(p.card.Knows, p.token) }

// Starting reports whether the replica has its port, and has yet to swap cards with a majority. A bad verdict is then no sign of a jam.
func (p *Prober) Starting() bool {
	if p.starting.Load() && p.majority(func(other *peer) bool { return other.knowsUs() && other.route.key == other.card.Key }) {
		p.starting.Store(false)
	}
	return p.starting.Load()
}

func (p *Prober) reroute(ctx context.Context, peer *peer, c card) error {
	r, err := p.routeTo(ctx, WithHostOf(c.Address, p.Peers[peer.index]))
	peer.mu.Lock()
	if err != nil { // A peer that has restarted is most likely where it was.
		r = peer.route
	}
	r.key, r.token = c.Key, c.Key.token(p.Own)
	// A beacon vouches for the seats' link, so a replica that has one may reach its peers over a private network.
	if len(p.beacons) > 0 {
		r.exit, r.entry = Exit{}, 0
	}
	if c.Beacons {
		r.echoExit = Exit{}
	}
	if r.key != peer.route.key || r.to != peer.route.to {
		peer.tally.forget()
	}
	peer.route = r
	peer.mu.Unlock()
	p.reportNeighbours()
	return err
}

// WithHostOf completes an address that names no host, or every interface, with the host of another.
func WithHostOf(address, other string) string {
	host, port, _ := net.SplitHostPort(address) // A bad address fails when it is looked up.
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(other)
	}
	return net.JoinHostPort(host, port)
}

// routeTo finds a route that leaves by the seats' interface, unless it leads to this machine's own address.
func (p *Prober) routeTo(ctx context.Context, address string) (route, error) {
	r, err := findRoute(ctx, address)
	if err != nil || r.local || p.Exit == nil {
		return r, err
	}
	r.exit = p.findExit()
	r.echoExit = r.exit
	// A flood fills the way in, and the other end chooses that. It may follow its routes, over a private network.
	r.entry = r.exit.Interface
	return r, nil
}

// findExit keeps the last exit while none is found, since the flood itself can make the look-up of the replica's own name fail.
func (p *Prober) findExit() Exit {
	found := p.Exit()
	if found != (Exit{}) {
		p.lastExit.Store(&found)
	}
	return *cmp.Or(p.lastExit.Load(), &found)
}

// findRoute takes the first of a name's addresses that this machine has a route to, and tries IPv4 first. It sends nothing there.
func findRoute(ctx context.Context, address string) (route, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "udp4", address)
	if err != nil {
		conn, err = new(net.Dialer).DialContext(ctx, "udp", address)
	}
	if err != nil {
		return route{}, fmt.Errorf("finding a route to %s: %w", address, err)
	}
	defer conn.Close()
	socket := conn.(*net.UDPConn)
	far, near := socket.RemoteAddr().(*net.UDPAddr).AddrPort(), socket.LocalAddr().(*net.UDPAddr).AddrPort()
	to := netip.AddrPortFrom(far.Addr().Unmap(), far.Port())
	return route{to: to, size: sizeFor(to.Addr()), local: to.Addr().IsLoopback() || far.Addr() == near.Addr()}, nil
}

var (
	errNeighbours = errors.New("most replicas are on this machine, so their probes cross no link, and only floods that its interface counts are seen")
	errOneUplink  = errors.New("most replicas are within 2 ms of this one; if they share its uplink, a flood of that which its interface does not count can let a lie win; name a beacon")
)

// reportNeighbours says so if peers that are close by are enough to vouch for its link. It is silent about a port on loopback that needs no beacon.
func (p *Prober) reportNeighbours() {
	if p.onLoopback() && p.WithoutUplink || len(p.beacons) > 0 {
		return
	}
	var neighbours, oneUplink error
	if p.majority(func(other *peer) bool { return other.route.local }) {
		neighbours = errNeighbours
	}
	if p.needsBeacon() {
		oneUplink = ErrNoBeacon
	} else if neighbours == nil && p.Blind() {
		oneUplink = errOneUplink
	}
	p.Defences.Report(p.Log, defence.Probes, neighbours)
	p.Defences.Report(p.Log, defence.Uplink, oneUplink)
}

func (p *Prober) onLoopback() bool {
	host, _, _ := net.SplitHostPort(p.Address) // A bad address leaves no host.
	return net.ParseIP(host).IsLoopback()
}
