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
