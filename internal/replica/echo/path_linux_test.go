package echo

import (
	"net/netip"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// The route is as one forged error leaves it. Fragments are dropped, as they are when a stranger has filled the room for them.
func TestWhatAStrangerTellsTheKernelOfAPathNeitherShrinksNorSplitsAProbe(t *testing.T) {
	needs.RealClock(t)
	ip, nft := needs.Program(t, "ip"), needs.Program(t, "nft")
	needs.OwnNetwork(t)
	run := func(program, args string) {
		t.Helper()
		if output, err := exec.Command(program, strings.Fields(args)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	run(ip, "link set lo up")
	run(nft, "add table ip t; add chain ip t in { type filter hook prerouting priority -450; }; add rule ip t in ip frag-off & 0x3fff != 0 drop")
	for _, at := range []string{"127.0.0.1:7701", "[::]:7702"} {
		run(ip, "route replace local 127.0.0.1 dev lo table local mtu lock 1500")
		sockets, err := openSorted(netip.MustParseAddrPort(at), []token{{}})
		must(t, err)
		p := &peer{socket: sockets[0]}
		defer p.socket.Close()
		address := "127.0.0.1" + at[len(at)-5:]
		before, err := findRoute(t.Context(), address)
		must(t, err)
		run(ip, "route replace local 127.0.0.1 dev lo table local mtu lock 552")
		after, err := findRoute(t.Context(), address)
		must(t, err)
		for _, r := range []route{before, after} {
			datagram := make([]byte, largest)
			p.send(datagram, r, message{})
			must(t, p.socket.SetReadDeadline(time.Now().Add(5*time.Second)))
			n, err := p.socket.Read(datagram)
			if err != nil || n < 1280-28 {
				t.Errorf("at %s, %d bytes of a probe arrived: %v", at, n, err)
			}
		}
	}
}

// The routes lead to the peer over a private network. Its datagram must still leave by the seats' interface.
func TestAProbeLeavesByTheSeatsInterfaceWhateverTheRoutesSay(t *testing.T) {
	needs.RealClock(t)
	ip, nft := needs.Program(t, "ip"), needs.Program(t, "nft")
	needs.OwnNetwork(t)
	run := func(program, args string) string {
		t.Helper()
		output, err := exec.Command(program, strings.Fields(args)...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return string(output)
	}
	for _, args := range []string{
		"link add seats index 10 type veth peer name private", "link set seats up", "link set private up",
		"addr add 10.77.1.2/24 dev seats", "route add default via 10.77.1.1", "route add 10.77.2.2 dev private",
	} {
		run(ip, args)
	}
	run(nft, "add table ip t; add chain ip t out { type filter hook output priority 0; }; add rule ip t out oif seats udp dport 7701 counter")
	p := New(Config{Exit: func() Exit { return Exit{Interface: 10, From: netip.MustParseAddr("10.77.1.2")} }})
	r, err := p.routeTo(t.Context(), "10.77.2.2:7701")
	must(t, err)
	for _, at := range []string{"10.77.1.2:7701", "[::]:7702"} {
		sockets, err := openSorted(netip.MustParseAddrPort(at), []token{{}})
		must(t, err)
		defer sockets[0].Close()
		(&peer{socket: sockets[0]}).send(make([]byte, largest), r, message{})
	}
	counted := run(nft, "list table ip t")
	if !strings.Contains(counted, "packets 2 ") {
		t.Errorf("not both probes left that way: %s", counted)
	}
}
