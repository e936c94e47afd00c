package seatport

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// say puts a packet in a SYN, and returns once the kernel has found the call a place in a queue.
func say(t *testing.T, to string, packet []byte, patience time.Duration) error {
	conn, err := (&net.Dialer{Timeout: patience, Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT, 1)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_NO_COOKIE, 1)
		})
	}}).Dial("tcp", to)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err = conn.Write(packet)
	if err == nil {
		_, err = conn.Write([]byte{0}) // This one waits for the handshake.
	}
	return err
}

// knockOf returns a knock with a seat's badge.
func (r *rig) knockOf(caller *seatwire.Caller) []byte {
	r.await("a connection", func() bool {
		conn, err := caller.Call(r.t.Context(), r.addresses[0], seatwire.Fetch)
		return err == nil && conn.Close() == nil
	})
	packet, _ := caller.Knock(r.addresses[0], seatwire.Play)
	return packet
}

// fill stops the port judging knocks, and repeats some until their queues are full. A queue that is
// never served stands for one that a flood fills faster than it is served.
func (r *rig) fill(packets ...[]byte) (resume func()) {
	must(r.t, control(r.listeners[0], func(fd int) error { return unix.Listen(fd, 1) }))
	r.ports[0].judging <- struct{}{}
	resume = sync.OnceFunc(func() { <-r.ports[0].judging })
	r.t.Cleanup(resume)
	for _, packet := range packets {
		r.await("a full queue", func() bool { return say(r.t, r.addresses[0], packet, 500*time.Millisecond) != nil })
	}
	return resume
}

// awaitRoom returns once a seat's knock has a place in a queue.
func (r *rig) awaitRoom(caller *seatwire.Caller) {
	r.await("room for the seat", func() bool {
		brief, cancel := context.WithTimeout(r.t.Context(), 200*time.Millisecond)
		defer cancel()
		_, _ = caller.Call(brief, r.addresses[0], seatwire.Play) // Nothing is judged, so this only learns the salt.
		packet, _ := caller.Knock(r.addresses[0], seatwire.Play)
		return say(r.t, r.addresses[0], packet, 500*time.Millisecond) == nil
	})
}

// The seat has never called, and everyone has its address.
func TestASeatGetsInWhileStrangersAndOtherSeatsFillTheirQueues(t *testing.T) {
	r := newRig(t, 125e6, nil)
	resume := r.fill([]byte{0}, r.knockOf(r.caller(1)))
	r.awaitRoom(r.caller(0))
	if say(t, r.addresses[0], []byte{0}, 100*time.Millisecond) == nil {
		t.Error("a stranger has found room too")
	}
	must(t, attach(r.listeners[0], unix.SO_ATTACH_FILTER, []unix.SockFilter{{Code: unix.BPF_RET}})) // It now drops every packet.
	resume()
	r.asked(0, seatwire.Play)
}

func TestANewPlayingKeyTakesTheLobbyFromAThief(t *testing.T) {
	r, heir := newRig(t, 125e6, nil), 99
	stolen := r.knockOf(r.caller(0))
	r.fill([]byte{0})
	r.view.Seats = slices.Clone(r.view.Seats)
	r.view.Seats[0].Playing = chain.KeyOf(secret(heir))
	r.ports[0].Tell(r.view)
	caller := r.caller(heir)
	caller.Owner = chain.KeyOf(secret(0))
	r.awaitRoom(caller)
	if say(t, r.addresses[0], stolen, 100*time.Millisecond) == nil {
		t.Error("the thief has found room too")
	}
}

func TestAnOverheardBadgeIsSoonOfNoUse(t *testing.T) {
	r := newRig(t, 125e6, nil)
	caller := r.caller(0)
	badge := func() seatwire.Badge { return seatwire.Badge(r.knockOf(caller)[seatwire.BadgeOffset:]) }
	overheard := r.knockOf(caller)
	r.await("a new badge", func() bool { return badge() != seatwire.Badge(overheard[seatwire.BadgeOffset:]) })
	r.fill([]byte{0})
	r.awaitRoom(caller)
	if say(t, r.addresses[0], overheard, 100*time.Millisecond) == nil {
		t.Error("the old badge has found room")
	}
}

func TestEachBadgeReachesItsOwnLobby(t *testing.T) {
	common, err := net.Listen("tcp", ":0")
	must(t, err)
	listeners, badges := []net.Listener{common}, make([]seatwire.Badge, 400)
	for i := range badges {
		lobby, err := openLobby(common)
		must(t, err)
		listeners = append(listeners, lobby)
		// Each shares either of its words with many others.
		badges[i] = seatwire.Badge{3: byte(i / 20), 7: byte(i % 20)}
	}
	for _, l := range listeners {
		defer l.Close()
	}
	must(t, steer(common, badges))
	hosts := []string{"127.0.0.1"}
	if six, err := net.Listen("tcp", "[::1]:0"); err == nil {
		six.Close()
		hosts = append(hosts, "::1")
	}
	for _, host := range hosts {
		for badge, want := range map[seatwire.Badge]int{badges[0]: 1, badges[21]: 22, badges[399]: 400, {3: 20}: 0, {7: 20}: 0} {
			address := net.JoinHostPort(host, strconv.Itoa(common.Addr().(*net.TCPAddr).Port))
			must(t, say(t, address, append(make([]byte, seatwire.BadgeOffset), badge[:]...), patience))
			must(t, listeners[want].(*net.TCPListener).SetDeadline(time.Now().Add(patience)))
			conn, err := listeners[want].Accept()
			must(t, err)
			conn.Close()
		}
	}
}

func TestOnlyADatagramOfAHailsLengthTakesAPlaceInTheQueue(t *testing.T) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer socket.Close()
	must(t, dropShortHails(socket))
	for _, length := range []int{0, seatwire.HailSize - 1, seatwire.HailSize} {
		_, err := socket.WriteTo(make([]byte, length), socket.LocalAddr())
		must(t, err)
	}
	must(t, socket.SetDeadline(time.Now().Add(patience)))
	if n, err := socket.Read(make([]byte, 2*seatwire.HailSize)); n != seatwire.HailSize {
		t.Errorf("the first datagram has %d bytes: %v", n, err)
	}
}
