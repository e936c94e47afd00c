package uplink

import (
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
)

// No interface has the address at which seats reach the replica.
func TestAReplicaBehindANATFindsTheInterfaceByWhichEchoesMustCome(t *testing.T) {
	ip := needs.Program(t, "ip")
	needs.OwnNetwork(t)
	const outward, private = 10, 11
	for _, args := range []string{
		"link add private index 11 type veth peer name outward index 10", "link set outward up", "link set private up",
		"addr add 10.77.1.2/24 dev outward", "route add default via 10.77.1.1", "addr add 10.78.0.1/24 dev private",
	} {
		must(t, exec.Command(ip, strings.Fields(args)...).Run())
	}
	beacons := []string{"192.0.2.1:7702"}
	for _, c := range []struct {
		named   string
		beacons []string
		want    int
	}{{"", nil, 0}, {"", beacons, outward}, {NoInterface, beacons, outward}, {"private", nil, private}, {"private", beacons, private}} {
		got := exitOf(Config{SeatListen: ":7701", SeatAddress: "10.76.0.1:7701", SeatInterface: c.named, Beacons: c.beacons})
		if got.Interface != c.want {
			t.Errorf("with %+v, it finds interface %d", c, got.Interface)
		}
	}
}

// No call may move the probes (bug 155), and none may be passed over (bug 333).
func TestASeatsCallFromTheInternetDisputesTheGuessBehindANAT(t *testing.T) {
	ip := needs.Program(t, "ip")
	needs.OwnNetwork(t)
	const private = 11
	for _, args := range []string{
		"link add private index 11 type veth peer name outward index 10", "link set outward up", "link set private up",
		"addr add 10.77.1.2/24 dev outward", "addr add 10.78.0.1/24 dev private", "route add default via 10.78.0.100",
	} {
		must(t, exec.Command(ip, strings.Fields(args)...).Run())
	}
	for _, c := range []struct {
		caller, named  string
		late, disputed bool
	}{{"11.0.0.2", "", false, true}, {"11.0.0.2", "", true, true}, {"10.77.1.9", "", false, false}, {"11.0.0.2", "private", false, false}} {
		probes := echo.New(echo.Config{})
		byDefaultRoute := func() { probes.SeatReached(netip.MustParseAddr("11.0.0.3"), netip.MustParseAddr("10.78.0.1")) }
		if c.late {
			byDefaultRoute()
		}
		probes.SeatReached(netip.MustParseAddr(c.caller), netip.MustParseAddr("10.77.1.2"))
		byDefaultRoute()
		cfg := Config{SeatListen: ":7701", SeatAddress: "10.76.0.1:7701", SeatInterface: c.named, Beacons: []string{"192.0.2.1:7702"}}
		got := exitAfterCalls(cfg, probes.ReachedAt())
		if got != (echo.Exit{Interface: private, Disputed: c.disputed}) {
			t.Errorf("with %+v, it finds %+v", c, got)
		}
	}
}
