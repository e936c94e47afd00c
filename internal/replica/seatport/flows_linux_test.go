package seatport

import (
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
)

func TestAReplicaCanTellThatItsPortIsTrackedAndTheShippedFirewallEndsThat(t *testing.T) {
	needs.RealClock(t)
	nft, ip := needs.Program(t, "nft"), needs.Program(t, "ip")
	needs.OwnNetwork(t)
	run := func(program string, args ...string) {
		t.Helper()
		if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	run(ip, "link", "set", "lo", "up")
	run(ip, "addr", "add", "10.77.0.1/32", "dev", "lo")
	run(ip, "addr", "add", "fd77::1/128", "dev", "lo", "nodad")
	listener, err := net.Listen("tcp", ":7701")
	must(t, err)
	defer listener.Close()
	expect := func(firewall string, want bool, hosts ...string) {
		t.Helper()
		for _, host := range hosts {
			caller, err := net.Dial("tcp", net.JoinHostPort(host, "7701"))
			must(t, err)
			conn, err := listener.Accept()
			must(t, err)
			s, err := detach(conn)
			must(t, err)
			if s.tracked() != want {
				t.Errorf("behind %s, a call to %s is tracked: %v", firewall, host, !want)
			}
			s.reset()
			caller.Close()
		}
	}
	expect("no firewall", false, "10.77.0.1", "fd77::1")
	run(nft, "add table inet usual; add chain inet usual in { type filter hook input priority 0; }; add rule inet usual in ct state established accept")
	expect("the usual firewall", true, "10.77.0.1", "fd77::1")
	expect("the usual firewall", false, "127.0.0.1")
	if count, most := flows(); count == 0 || nearlyFull(count, most) || !nearlyFull(most-1, most) {
		t.Errorf("the table holds %d flows of %d", count, most)
	}
	run(nft, "-f", "../../../deploy/firewall-replica.nft")
	expect("the shipped firewall as well", false, "10.77.0.1", "fd77::1")
}

func TestNoTickIsMadeWhileTheFirewallHasNoRoomForASeat(t *testing.T) {
	r := newRig(t, 125e6, nil)
	r.endRound()
	r.ports[0].Counts.TableFull.Store(true)
	r.expectNoRoundToEnd()
	r.ports[0].Counts.TableFull.Store(false)
	r.endRound()
}

// No seat calls after the firewall is loaded, so only a connection that was made before can show it.
func TestAReplicaNoticesAFirewallThatIsLoadedAfterItsSeatsHaveConnected(t *testing.T) {
	needs.RealClock(t)
	nft, ip := needs.Program(t, "nft"), needs.Program(t, "ip")
	needs.OwnNetwork(t)
	must(t, exec.Command("sh", "-c", ip+" link set lo up && "+ip+" addr add 10.77.0.1/32 dev lo").Run())
	listener, err := net.Listen("tcp", "10.77.0.1:7701")
	must(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer caller.Close()
	conn, err := listener.Accept()
	must(t, err)
	s, err := detach(conn)
	must(t, err)
	defer s.reset()

	p, _ := tokenPort(t)
	l := &loop{Port: p, seats: []*seat{{players: []*playerConn{{socket: s}}}}}
	p.noteTracking(s)
	must(t, exec.Command(nft, "add table inet usual; add chain inet usual in { type filter hook input priority 0; }; add rule inet usual in ct state established accept").Run())
	must(t, s.write([]byte("a head")))
	l.recheckTracking(time.Now())
	if !p.Defences.Off(defence.Untracked) {
		t.Error("the replica takes its port to be untracked")
	}
}

func TestAFullTableStopsTheTicksUnlessASeatsConnectionShowsThePortUntracked(t *testing.T) {
	if !shutsOut(true, true, true) || !shutsOut(true, false, false) || shutsOut(true, false, true) || shutsOut(false, true, false) {
		t.Error("it decides otherwise")
	}
}

// This firewall tracks every new connection, and leaves the seat's old one alone (bug 343). The setting is that of the test's own network.
func TestAConnectionThatAStrictFirewallNeverTookUpDoesNotShowThePortUntracked(t *testing.T) {
	needs.RealClock(t)
	nft, ip := needs.Program(t, "nft"), needs.Program(t, "ip")
	needs.OwnNetwork(t)
	must(t, exec.Command("sh", "-c", ip+" link set lo up && "+ip+" addr add 10.77.0.1/32 dev lo").Run())
	listener, err := net.Listen("tcp", "10.77.0.1:7701")
	must(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer caller.Close()
	conn, err := listener.Accept()
	must(t, err)
	s, err := detach(conn)
	must(t, err)
	defer s.reset()

	p, _ := tokenPort(t)
	l := &loop{Port: p, seats: []*seat{{players: []*playerConn{{socket: s}}}}}
	l.recheckTracking(time.Now())
	if p.wouldShutOut(true) {
		t.Error("with the default setting, a seat's connection should show that the port is untracked")
	}
	must(t, exec.Command(nft, "add table inet usual; add chain inet usual in { type filter hook input priority 0; }; add rule inet usual in ct state established accept").Run())
	must(t, os.WriteFile("/proc/sys/net/netfilter/nf_conntrack_tcp_loose", []byte("0"), 0))
	must(t, s.write([]byte("a head")))
	l.trackingChecked = time.Time{}
	l.recheckTracking(time.Now())
	if !p.wouldShutOut(true) {
		t.Error("the replica would go on ticking behind a full table")
	}
}
