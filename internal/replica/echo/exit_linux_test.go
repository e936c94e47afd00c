package echo

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
)

var (
	exit4 = Exit{Interface: 10, From: netip.MustParseAddr("10.77.1.2")}
	exit6 = Exit{Interface: 10, From: netip.MustParseAddr("fd77:1::2")}
)

// twoNetworks gives the test a seats' interface, and routes that lead to a peer by a private one.
// It returns a function that sends that peer a message from an address, and names the interface by which it left.
func twoNetworks(t *testing.T) (leavesBy func(at string, r route, m message) string) {
	needs.RealClock(t)
	ip, nft := needs.Program(t, "ip"), needs.Program(t, "nft")
	needs.OwnNetwork(t)
	run := func(program, args string) string {
		t.Helper()
		output, err := exec.Command(program, strings.Fields(args)...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", args, err, output)
		}
		return string(output)
	}
	for _, args := range []string{
		"link add seats index 10 type veth peer name private", "link set lo up", "link set seats up", "link set private up",
		"addr add 10.77.1.2/24 dev seats", "route add default via 10.77.1.1", "route add 10.77.2.2 dev private",
		"addr add fd77:1::2/64 dev seats nodad", "route add default via fd77:1::1", "route add fd77:2::2 dev private",
	} {
		run(ip, args)
	}
	return func(at string, r route, m message) string {
		run(nft, "flush ruleset; add table inet t; add chain inet t out { type filter hook output priority 0; };"+
			" add rule inet t out udp dport 7701 oif seats counter; add rule inet t out udp dport 7701 oif private counter")
		p := New(Config{Peers: make([]string, 2)})
		_, err := p.Open(netip.MustParseAddrPort(at))
		must(t, err)
		defer p.close()
		p.peers[0].send(make([]byte, largest), r, m)
		counted := run(nft, "list table inet t")
		for _, name := range []string{"seats", "private"} {
			if strings.Contains(counted, fmt.Sprintf("%q counter packets 1 ", name)) {
				return name
			}
		}
		return "neither"
	}
}

// A name may have an address of each family, and the replica's own need not be of the same one as its peer's.
func TestAProbeLeavesByTheSeatsInterfaceInEitherFamily(t *testing.T) {
	needs.RealClock(t)
	leavesBy := twoNetworks(t)
	for _, c := range []struct {
		at, to string
		exit   Exit
	}{
		{"[::]:7701", "[fd77:2::2]:7701", exit6},
		{"[::]:7701", "10.77.2.2:7701", exit6},
		{"[::]:7701", "[fd77:2::2]:7701", exit4},
	} {
		r, err := New(Config{Exit: func() Exit { return c.exit }}).routeTo(t.Context(), c.to)
		must(t, err)
		way := leavesBy(c.at, r, message{})
		if way != "seats" {
			t.Errorf("from %s to %s, with seats at %s, it left by %s", c.at, c.to, c.exit.From, way)
		}
		if r.to.Addr().Is6() && r.entry != c.exit.Interface {
			t.Errorf("an echo from %s would count though it came by a private network", c.to)
		}
	}
}

// The flood itself can keep a replica from looking up its own name.
func TestAProbeLeavesByTheSeatsInterfaceThoughALookUpFails(t *testing.T) {
	needs.RealClock(t)
	leavesBy := twoNetworks(t)
	found := exit4
	p := New(Config{Exit: func() Exit { return found }})
	for range 2 {
		r, err := p.routeTo(t.Context(), "10.77.2.2:7701")
		must(t, err)
		way := leavesBy("[::]:7701", r, message{})
		if way != "seats" {
			t.Errorf("having found %v, it left by %s", found, way)
		}
		found = Exit{}
	}
}

// The echo is what crosses the flooded link, so it is the prober's beacons that must decide its way, and not the echoer's.
func TestOnlyAReplicaWithABeaconIsAnsweredOverAPrivateNetwork(t *testing.T) {
	leavesBy := twoNetworks(t)
	beacons := map[bool][]string{true: {"192.0.2.1:7702"}}
	want := map[bool]string{true: "private", false: "seats"}
	for _, c := range []struct{ here, there bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		answer := httptest.NewRecorder()
		New(Config{Address: "10.77.2.2:7701", Beacons: beacons[c.there]}).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, Path, nil))
		var told card
		must(t, json.Unmarshal(answer.Body.Bytes(), &told))
		p := New(Config{
			Peers: make([]string, 2), Beacons: beacons[c.here], Exit: func() Exit { return exit4 },
			Defences: new(defence.List), Log: slog.New(slog.DiscardHandler),
		})
		must(t, p.reroute(t.Context(), p.peers[0], told))
		probe, echo := leavesBy("[::]:7701", p.peers[0].route, message{}), leavesBy("[::]:7701", p.peers[0].route, message{echo: true})
		if probe != want[c.here] || echo != want[c.there] {
			t.Errorf("with beacons %+v, a probe left by %s and an echo by %s", c, probe, echo)
		}
	}
}

// A peer that does not know its own seats' interface echoes by its routes.
func TestAPeersEchoMustComeByTheSeatsInterface(t *testing.T) {
	twoNetworks(t)
	p := New(Config{Peers: make([]string, 2), Exit: func() Exit { return exit4 }, Defences: new(defence.List), Log: slog.New(slog.DiscardHandler)})
	must(t, p.reroute(t.Context(), p.peers[0], card{Address: "10.77.2.2:7701"}))
	if p.peers[0].route.entry != exit4.Interface {
		t.Error("it would count though it came by a private network")
	}
}

// The stranger's datagrams seem to come from hosts on the beacon's network that do not exist. The kernel is told to look for them for minutes.
func TestEchoesThatCannotLeaveDoNotFillABeacon(t *testing.T) {
	twoNetworks(t)
	must(t, exec.Command(needs.Program(t, "ip"), "ntable", "change", "name", "arp_cache", "dev", "seats", "retrans", "100000").Run())
	at := &net.UDPAddr{IP: exit4.From.AsSlice(), Port: 7702}
	socket, err := net.ListenUDP("udp", at)
	must(t, err)
	replica, err := net.DialUDP("udp", nil, at)
	must(t, err)
	defer replica.Close()
	stranger, err := net.ListenUDP("udp4", nil)
	must(t, err)
	defer stranger.Close()
	raw, err := stranger.SyscallConn()
	must(t, err)
	must(t, lobby.ControlRaw(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TRANSPARENT, 1) }))

	// The beacon opens its port again, so it must run on the test's own thread, which alone is in this network.
	ctx, stop := context.WithCancel(t.Context())
	const probes, forgedForEach, mayBeLost = 400, 10, 100
	lost := 0
	go func() {
		defer stop()
		for i := 0; i < probes && lost <= mayBeLost; i++ {
			forged := unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: [4]byte{10, 77, 1, byte(10 + i%100)}})
			for range forgedForEach {
				_, _, _ = stranger.WriteMsgUDP(make([]byte, largest), forged, at) // One that meets no socket is lost.
			}
			_, _ = replica.Write(make([]byte, largest)) // The read sees any failure.
			_ = replica.SetReadDeadline(time.Now().Add(100 * ms))
			_, err := replica.Read(make([]byte, largest))
			if err != nil {
				lost++
			}
		}
	}()
	must(t, ServeBeacon(ctx, socket))
	if lost > mayBeLost {
		t.Errorf("more than %d of %d probes were lost", mayBeLost, probes)
	}
}

func TestABeaconsEchoMustComeByTheSeatsInterface(t *testing.T) {
	twoNetworks(t)
	ctx, foundOnce := context.WithCancel(t.Context())
	defer foundOnce()
	p := New(Config{Beacons: []string{"10.77.2.2:7702"}, Exit: func() Exit {
		foundOnce()
		return exit4
	}, Defences: new(defence.List), Log: slog.New(slog.DiscardHandler)})
	time.AfterFunc(time.Minute, foundOnce)
	p.keepFinding(ctx, p.beacons[0])
	r := p.beacons[0].route
	if r.entry != exit4.Interface || r.echoExit != exit4 {
		t.Errorf("its probes leave by %v, and must return by %d", r.echoExit, r.entry)
	}
}

// Each echo comes over loopback. A probe follows it, whose own echo shows that the first has been read.
func TestAnEchoCountsOnlyIfItComesByTheInterfaceThatItMust(t *testing.T) {
	twoNetworks(t)
	const loopback = 1
	for _, c := range []struct{ at, from string }{{"127.0.0.1:7701", "127.0.0.1"}, {"[::]:7702", "127.0.0.1"}, {"[::]:7703", "::1"}, {"[::1]:7704", "::1"}} {
		at, from := netip.MustParseAddrPort(c.at), netip.MustParseAddr(c.from)
		other, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, at.Port())))
		must(t, err)
		defer other.Close()
		p := New(Config{Peers: make([]string, 2)})
		_, err = p.Open(at)
		must(t, err)
		peer := p.peers[0]
		ctx, cancel := context.WithCancel(t.Context())
		var listening sync.WaitGroup
		listening.Go(func() { p.listen(ctx, peer) })
		for entry, want := range map[int]int{0: 1, loopback: 1, exit4.Interface: 0} {
			peer.mu.Lock()
			peer.route = route{to: netip.AddrPortFrom(from, other.LocalAddr().(*net.UDPAddr).AddrPort().Port()), size: sizeFor(from), entry: entry}
			number := peer.tally.send(time.Now())
			peer.mu.Unlock()
			datagram := make([]byte, sizeFor(from))
			for _, echo := range []bool{true, false} {
				p.key.seal(datagram, peer.token, message{echo: echo, number: number})
				_, err = other.Write(datagram)
				must(t, err)
			}
			must(t, other.SetReadDeadline(time.Now().Add(time.Minute)))
			_, err = other.Read(datagram)
			must(t, err)
			peer.mu.Lock()
			got := peer.tally.probes[number-peer.tally.first].echoes
			peer.mu.Unlock()
			if got != want {
				t.Errorf("at %s, where it must come by interface %d, %d echoes from %s count", at, entry, got, from)
			}
		}
		cancel()
		p.close()
		listening.Wait()
	}
}

func TestAStrangersSmallDatagramsTakeNoRoomAtABeacon(t *testing.T) {
	needs.RealClock(t)
	beacon, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	must(t, err)
	defer beacon.Close()
	guardBeacon(beacon)
	caller, err := net.Dial("udp", beacon.LocalAddr().String())
	must(t, err)
	defer caller.Close()
	least := sizeFor(netip.IPv6Unspecified())
	for size := range least + 1 {
		_, err = caller.Write(make([]byte, size))
		must(t, err)
	}
	must(t, beacon.SetReadDeadline(time.Now().Add(time.Minute)))
	n, err := beacon.Read(make([]byte, largest))
	if n != least {
		t.Errorf("the first in its queue has %d bytes: %v", n, err)
	}
}

// What a beacon has returned it does not return again, and without the key nothing passes for an echo.
func FuzzNothingMakesABeaconLoopOrPassesForItsEcho(f *testing.F) {
	f.Add(make([]byte, largest))
	f.Add(make([]byte, 64))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		datagram = append([]byte(nil), datagram...)
		k := key{1}
		returned := reflect(datagram)
		_, opened := k.open(datagram, k.token(5))
		if opened || returned && reflect(datagram) {
			t.Errorf("%x passes for a probe or an echo", datagram)
		}
	})
}
