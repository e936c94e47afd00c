package seatwire

import (
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// One forged error has most kernels believe that a path carries 552 bytes. The stranger then keeps the replica's room for fragments full.
func TestWhatAStrangerTellsTheKernelOfAPathDoesNotSplitATokenRequest(t *testing.T) {
	needs.RealClock(t)
	ip, nft := needs.Program(t, "ip"), needs.Program(t, "nft")
	needs.OwnNetwork(t)
	run := func(program, args string) {
		t.Helper()
		output, err := exec.Command(program, strings.Fields(args)...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	run(ip, "link set lo up")
	run(ip, "route replace local 127.0.0.1 dev lo table local mtu lock 552")
	run(nft, "add table ip t; add chain ip t in { type filter hook prerouting priority -450; }; add rule ip t in ip frag-off & 0x3fff != 0 drop")
	replica := must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer replica.Close()
	go func() {
		tokenRequest := make([]byte, TokenRequestSize)
		_, from, err := replica.ReadFrom(tokenRequest)
		if err == nil {
			_, _ = replica.WriteTo(echo(tokenRequest), from)
		}
	}()
	_, _, answered := exchangeAmong(t.Context(), []string{replica.LocalAddr().String()}, make([]byte, TokenRequestSize), patientTokenRequests)
	if !answered {
		t.Error("no token request arrived")
	}
}
