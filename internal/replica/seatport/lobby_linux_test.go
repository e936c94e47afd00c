package seatport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// say connects from an address and sends a byte, which is enough to be put in a queue.
func say(t *testing.T, from netip.Addr, to string, patience time.Duration) error {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}, Timeout: patience}).Dial("tcp", to)
	if err == nil {
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Write([]byte{0})
	}
	return err
}

func TestASeatGetsInWhileStrangersFillTheQueueOfConnections(t *testing.T) {
	r := newRig(t, 125e6, nil)
	port, home, elsewhere := r.ports[0], netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")
	r.dialTCP = func(ctx context.Context, address string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: home.AsSlice()}}).DialContext(ctx, "tcp", address)
	}
	r.dial(0, seatwire.Play)

	// A queue that is short and never served stands for one that a flood fills faster than it is served.
	must(t, control(r.listeners[0], func(fd int) error { return unix.Listen(fd, 1) }))
	const brief = 100 * time.Millisecond
	port.judging <- struct{}{}
	func() {
		defer func() { <-port.judging }()
		r.await("a full queue", func() bool { return say(t, elsewhere, r.addresses[0], 10*brief) != nil })
		r.await("room for the seat", func() bool { return say(t, home, r.addresses[0], brief) == nil })
		if say(t, elsewhere, r.addresses[0], brief) == nil {
			t.Error("a stranger has found room too")
		}
	}()
	r.asked(0, seatwire.Play)
}

func TestANewPlayingKeyTakesTheLobbyBackFromAThief(t *testing.T) {
	r := newRig(t, 125e6, nil)
	port, home, thief, stranger := r.ports[0], netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3"), netip.MustParseAddr("127.0.0.4")
	for _, from := range []netip.Addr{home, thief} {
		r.dialTCP = func(ctx context.Context, address string) (net.Conn, error) {
			return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}).DialContext(ctx, "tcp", address)
		}
		r.dial(0, seatwire.Play)
	}

	must(t, control(r.listeners[0], func(fd int) error { return unix.Listen(fd, 1) }))
	const brief = 100 * time.Millisecond
	port.judging <- struct{}{}
	defer func() { <-port.judging }()
	r.await("a full queue", func() bool { return say(t, stranger, r.addresses[0], 10*brief) != nil })
	r.await("room for the thief", func() bool { return say(t, thief, r.addresses[0], brief) == nil })
	r.view.Seats = slices.Clone(r.view.Seats)
	r.view.Seats[0].Playing = chain.KeyOf(secret(99))
	port.Tell(r.view)
	r.await("room for the seat", func() bool { return say(t, home, r.addresses[0], brief) == nil })
}

func TestEachAddressReachesItsOwnLobby(t *testing.T) {
	common, err := net.Listen("tcp", ":0")
	must(t, err)
	listeners := []net.Listener{common}
	served := make([]netip.Addr, mostLobbies)
	for i := range served {
		lobby, err := openLobby(common)
		must(t, err)
		listeners, served[i] = append(listeners, lobby), netip.AddrFrom4([4]byte{127, 1, byte(i >> 8), byte(i)})
	}
	for _, l := range listeners {
		defer l.Close()
	}
	// These two differ from the next by one word each.
	served[0], served[1], served[2], served[3] = netip.MustParseAddr("0.0.0.1"), netip.MustParseAddr("100::1"), netip.IPv6Loopback(), netip.Addr{}
	must(t, steer(common, served))
	reaches := map[netip.Addr]int{served[4]: 5, served[mostLobbies-1]: mostLobbies, netip.MustParseAddr("127.1.0.3"): 0}
	if six, err := net.Listen("tcp", "[::1]:0"); err == nil {
		six.Close()
		reaches[served[2]] = 3
	}
	for from, want := range reaches {
		must(t, say(t, from, netip.AddrPortFrom(from, common.Addr().(*net.TCPAddr).AddrPort().Port()).String(), patience))
		must(t, listeners[want].(*net.TCPListener).SetDeadline(time.Now().Add(patience)))
		conn, err := listeners[want].Accept()
		must(t, err)
		conn.Close()
	}
}

func TestAnAddressKeepsItsLobbyWhileOthersComeAndGo(t *testing.T) {
	a, b, c := netip.MustParseAddr("::a"), netip.MustParseAddr("::b"), netip.MustParseAddr("::c")
	if got := assign([]netip.Addr{a, b}, []netip.Addr{b, c}); !slices.Equal(got, []netip.Addr{c, b}) {
		t.Errorf("the lobbies serve %v", got)
	}
}
