package scenarios_test

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

var (
	floodHosts = flag.Int("flood-hosts", 65_536, "how many hosts the flood comes from; 0 is the control")
	floodRate  = flag.Int("flood-rate", 1000, "its calls a second, at each replica")
	floodHow   = flag.String("flood-how", "upload", "upload, which takes little processor time, or unread, which takes little bandwidth")
	floodAt    = flag.Int("flood-at", 5, "how many replicas are flooded; the users know only those")
	userTries  = flag.Duration("user-tries", 2*time.Minute, "for how long each user keeps trying")

	// -ipv6 plays the flood from one network of IPv6, under which all 40 users were saved, the slowest in 17 s. It is off by default
	// because the machine must first be set up as its help says. Turn it on after a change to how hosts are told apart. See
	// journal/bugs/bug-32-cheaper-hosts-kept-every-user-out.md.
	overIPv6 = flag.Bool("ipv6", false, "come from one network of IPv6; this needs: ip -6 route add local fd00::/8 dev lo, and net.ipv6.ip_nonlocal_bind=1")
)

// hostOf is the address of the i'th host of a kind. In IPv6 all of one kind lie in one /32.
func hostOf(kind byte, i int) netip.Addr {
	if *overIPv6 {
		return netip.AddrFrom16([16]byte{0xfd, 0, 0, kind, byte(i >> 16), byte(i >> 8), byte(i), 15: 1})
	}
	return netip.AddrFrom4([4]byte{127, kind<<4 + byte(i>>16), byte(i >> 8), byte(i)})
}

func sockaddr(a netip.AddrPort) unix.Sockaddr {
	if a.Addr().Is6() {
		return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
	}
	return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
}

// endlessHello is the start of a TLS handshake whose first message never ends.
var endlessHello = slices.Repeat(append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, 16<<10-4)...), 3)

// takeTheLink has one host after another use up the strangers' 200 Mbit/s, for as long as it is light and a little longer.
// Each uploads 48 KiB, or else asks for the wallet's script with a window that is shut. The port
// counts what it writes to a socket, although hardly any of that is ever sent.
func takeTheLink(ctx context.Context, running *sync.WaitGroup, to netip.AddrPort, calls, letIn *atomic.Int64) {
	config := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}
	ask := func(fd int) {
		file := os.NewFile(uintptr(fd), "")
		conn, err := net.FileConn(file)
		file.Close()
		if err != nil {
			return
		}
		defer conn.Close()
		leave := time.Now().Add(5 * time.Second)
		_ = conn.SetDeadline(leave)
		if _, err := tls.Client(conn, config).Write([]byte("GET /explorer/wallet.js HTTP/1.1\r\nHost: x\r\n\r\n")); err == nil {
			wait.For(ctx, time.Until(leave))
		}
	}
	family := map[bool]int{false: unix.AF_INET, true: unix.AF_INET6}[*overIPv6]
	var called []int
	for n, began := 0, time.Now(); wait.For(ctx, 10*time.Millisecond); {
		for _, fd := range called { // Only those that were not turned away are worth a handshake.
			if failure, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR); failure != 0 {
				_ = unix.Close(fd)
				continue
			}
			letIn.Add(1)
			if *floodHow == "unread" {
				running.Go(func() { ask(fd) })
				continue
			}
			_, _ = unix.Write(fd, endlessHello)
			running.Add(1)
			time.AfterFunc(3*time.Second, func() { _ = unix.Close(fd); running.Done() })
		}
		for called = called[:0]; n < int(time.Since(began).Seconds()*float64(*floodRate)) && len(called) < 200; n++ {
			fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
			if err != nil {
				panic("the flood is out of descriptors, and so the users would be too: " + err.Error())
			}
			_ = unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_FREEBIND, 1)
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 4<<10)
			_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
			_ = unix.Bind(fd, sockaddr(netip.AddrPortFrom(hostOf(2, n%*floodHosts), 0)))
			_ = unix.Connect(fd, sockaddr(to))
			called = append(called, fd)
			calls.Add(1)
		}
	}
	for _, fd := range called {
		_ = unix.Close(fd)
	}
}

// onLoopback is how many bytes have passed in both directions, with their headers.
func onLoopback() float64 {
	_, row, _ := strings.Cut(string(must(os.ReadFile("/proc/self/net/dev"))), "lo:")
	return must(strconv.ParseFloat(strings.Fields(row)[0], 64))
}

// Each user is the Go client, at a host of its own. It knows all five replicas, and keeps trying.
func TestFreshHostsCannotKeepAWithdrawalOutOfEveryReplica(t *testing.T) {
	needs.Time(t)
	const users = 40
	f := found(t, map[bool]string{false: "127.0.0.1", true: "::1"}[*overIPv6], "--accounts=1000")
	before, began, bytes := f.height(t), time.Now(), onLoopback()
	flooding, stop := context.WithCancel(t.Context())
	var running, sending sync.WaitGroup
	var calls, letIn atomic.Int64
	for _, addr := range f.public[:min(*floodHosts, *floodAt)] {
		running.Go(func() { takeTheLink(flooding, &running, netip.MustParseAddrPort(addr), &calls, &letIn) })
	}
	time.Sleep(10 * time.Second)

	took, failed := make([]time.Duration, users), atomic.Int64{}
	for i := range users {
		time.Sleep(500 * time.Millisecond)
		sending.Go(func() {
			transport := client.NewTransport()
			transport.TLSClientConfig = &tls.Config{RootCAs: f.roots}
			transport.DialContext = (&net.Dialer{Timeout: 3 * time.Second, LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(hostOf(1, 1+i), 0))}).DialContext
			defer transport.CloseIdleConnections()
			ledger := must(client.Dial(f.public[:*floodAt], client.WithRoots(f.roots), client.WithHTTPClient(&http.Client{Transport: transport})))
			ctx, cancel := context.WithTimeout(t.Context(), *userTries)
			defer cancel()
			secret, sent := load.Secret(1, i), time.Now()
			if _, err := ledger.Send(ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: 100}); err != nil {
				failed.Add(1)
			}
			took[i] = time.Since(sent).Round(time.Second)
		})
	}
	sending.Wait()
	stop()
	span, bytes := time.Since(began).Seconds()*float64(*floodAt), onLoopback()-bytes
	running.Wait()

	// A user who heard nothing may have been saved all the same.
	saved := 0
	for i := range users {
		if len(must(f.ledger.Withdrawals(t.Context(), chain.KeyOf(load.Secret(1, i)), chain.MoveID{}, 1)).Withdrawals) > 0 {
			saved++
		}
	}
	slices.Sort(took)
	t.Logf("%d hosts made %.0f calls a second at each replica, of which %.0f were let in; all traffic came to %.1f Mbit/s for each",
		*floodHosts, float64(calls.Load())/span, float64(letIn.Load())/span, bytes*8/1e6/span)
	t.Logf("%d blocks in %.0f s; %d of %d users saved, and %d never told so; they tried for %s", f.height(t)-before, time.Since(began).Seconds(), saved, users, failed.Load(), fmt.Sprint(took))
	if saved < users {
		t.Errorf("%d of %d users got no withdrawal into any replica in %s", users-saved, users, *userTries)
	}
	f.noneHasEnded(t)
}
