package seatport

import (
	"context"
	"log/slog"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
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

// initiationOf returns an initiation with a seat's admission token.
func (r *rig) initiationOf(caller *seatwire.Caller) []byte {
	r.await("a connection", func() bool {
		conn, err := caller.Call(r.t.Context(), r.addresses[0], seatwire.Fetch)
		return err == nil && conn.Close() == nil
	})
	packet, _ := caller.Initiation(r.addresses[0], seatwire.Play)
	return packet
}

// awaitLobbies returns once the kernel sorts calls by their admission tokens. While the lobbies are being opened, it sends a stranger to any of them.
func (r *rig) awaitLobbies() {
	for range 2 { // There is room for the second token only when the port has finished with the one that Tell left.
		r.ports[0].reseated <- struct{}{}
	}
}

// fill stops the port judging initiations, and repeats some until their queues are full. A queue that is
// never served stands for one that a flood fills faster than it is served.
func (r *rig) fill(packets ...[]byte) (resume func()) {
	r.awaitLobbies()
	must(r.t, lobby.Control(r.listeners[0], func(fd int) error { return unix.Listen(fd, 1) }))
	r.ports[0].judging <- struct{}{}
	resume = sync.OnceFunc(func() { <-r.ports[0].judging })
	r.t.Cleanup(resume)
	for _, packet := range packets {
		dropped := func() bool { return say(r.t, r.addresses[0], packet, 500*time.Millisecond) != nil }
		for range 2 { // The port takes one call before it waits to judge, and may do so just after the first SYN has been dropped.
			r.await("a full queue", dropped)
		}
	}
	return resume
}

// awaitRoom returns once a seat's initiation has a place in a queue.
func (r *rig) awaitRoom(caller *seatwire.Caller) {
	r.await("room for the seat", func() bool {
		brief, cancel := context.WithTimeout(r.t.Context(), 200*time.Millisecond)
		defer cancel()
		_, _ = caller.Call(brief, r.addresses[0], seatwire.Play) // Nothing is judged, so this only learns the salt.
		packet, _ := caller.Initiation(r.addresses[0], seatwire.Play)
		return say(r.t, r.addresses[0], packet, 500*time.Millisecond) == nil
	})
}

// The seat has never called, and everyone has its address.
func TestASeatGetsInWhileStrangersAndOtherSeatsFillTheirQueues(t *testing.T) {
	r := newRig(t, 125e6, nil)
	resume := r.fill([]byte{0}, r.initiationOf(r.caller(1)))
	r.awaitRoom(r.caller(0))
	if say(t, r.addresses[0], []byte{0}, 100*time.Millisecond) == nil {
		t.Error("a stranger has found room too")
	}
	must(t, lobby.Attach(r.listeners[0], unix.SO_ATTACH_FILTER, []unix.SockFilter{{Code: unix.BPF_RET}})) // It now drops every packet.
	resume()
	r.asked(0)
}

// He reads the initiations of one validator, and repeats them. Its twin calls on a path that he does not hold.
func TestTheAdmissionTokenOfOneValidatorCannotKeepItsTwinOut(t *testing.T) {
	r := newRig(t, 125e6, nil)
	const tries = 3 // A change of the salt can hide the bug in one try.
	for range tries {
		overheard, twins := r.initiationOf(r.caller(0)), r.initiationOf(r.caller(0))
		resume := r.fill(overheard)
		err := say(t, r.addresses[0], twins, 500*time.Millisecond)
		resume()
		if err != nil {
			t.Errorf("the twin finds no room: %v", err)
			return
		}
	}
}

func TestANewPlayingKeyTakesTheLobbyFromAThief(t *testing.T) {
	r, heir := newRig(t, 125e6, nil), 99
	stolen := r.initiationOf(r.caller(0))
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

func TestAnOverheardAdmissionTokenIsSoonOfNoUse(t *testing.T) {
	r := newRig(t, 125e6, nil)
	caller := r.caller(0)
	admissionToken := func() seatwire.AdmissionToken {
		return seatwire.AdmissionToken(r.initiationOf(caller)[seatwire.AdmissionTokenOffset:])
	}
	overheard := r.initiationOf(caller)
	r.await("a new admission token", func() bool {
		return admissionToken() != seatwire.AdmissionToken(overheard[seatwire.AdmissionTokenOffset:])
	})
	r.fill([]byte{0})
	r.awaitRoom(caller)
	if say(t, r.addresses[0], overheard, 100*time.Millisecond) == nil {
		t.Error("the old admission token has found room")
	}
}

func TestEachAdmissionTokenReachesItsOwnLobby(t *testing.T) {
	needs.RealClock(t)
	common, err := net.Listen("tcp", ":0")
	must(t, err)
	cookieListener, err := openLobby(common)
	must(t, err)
	must(t, forceCookies(cookieListener))
	defer cookieListener.Close()
	listeners, admissionTokens := []net.Listener{common}, make([]seatwire.AdmissionToken, 400)
	for i := range admissionTokens {
		lobby, err := openLobby(common)
		must(t, err)
		listeners = append(listeners, lobby)
		// Each shares either of its words with many others.
		admissionTokens[i] = seatwire.AdmissionToken{3: byte(i / 20), 7: byte(i % 20)}
	}
	for _, l := range listeners {
		defer l.Close()
	}
	must(t, steer(common, admissionTokens, true))
	hosts := []string{"127.0.0.1"}
	if six, err := net.Listen("tcp", "[::1]:0"); err == nil {
		six.Close()
		hosts = append(hosts, "::1")
	}
	for _, host := range hosts {
		for admissionToken, want := range map[seatwire.AdmissionToken]int{admissionTokens[0]: 1, admissionTokens[21]: 22, admissionTokens[399]: 400, {3: 20}: 0, {7: 20}: 0} {
			address := net.JoinHostPort(host, strconv.Itoa(common.Addr().(*net.TCPAddr).Port))
			must(t, say(t, address, append(make([]byte, seatwire.AdmissionTokenOffset), admissionToken[:]...), patience))
			must(t, listeners[want].(*net.TCPListener).SetDeadline(time.Now().Add(patience)))
			conn, err := listeners[want].Accept()
			must(t, err)
			conn.Close()
		}
	}
}

func TestOnlyADatagramOfATokenRequestsLengthTakesAPlaceInTheQueue(t *testing.T) {
	needs.RealClock(t)
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer socket.Close()
	must(t, dropShortTokenRequests(socket))
	for _, length := range []int{0, seatwire.TokenRequestSize - 1, seatwire.TokenRequestSize} {
		_, err := socket.WriteTo(make([]byte, length), socket.LocalAddr())
		must(t, err)
	}
	must(t, socket.SetDeadline(time.Now().Add(patience)))
	if n, err := socket.Read(make([]byte, 2*seatwire.TokenRequestSize)); n != seatwire.TokenRequestSize {
		t.Errorf("the first datagram has %d bytes: %v", n, err)
	}
}

// tokenPort returns a port that has no seats, and a token request that it answers.
func tokenPort(t *testing.T) (p *Port, tokenRequest []byte) {
	hosts, authority := newHosts(t, 1, time.Second)
	initiation, _ := seatwire.NewCaller(secret(0), chain.ID{}, authority).Initiation("", seatwire.Play)
	tokenRequest = make([]byte, seatwire.TokenRequestSize)
	copy(tokenRequest, initiation)
	return New(Config{Host: hosts[0], Constants: chain.Reference(), Log: slog.New(slog.DiscardHandler)}), tokenRequest
}

// answered token requests as often as a seat does, and reports whether a reply comes.
func answered(seat net.Conn, tokenRequest []byte) bool {
	for range 50 {
		next := time.Now().Add(20 * time.Millisecond)
		_ = seat.SetDeadline(next) // The read sees any failure.
		_, _ = seat.Write(tokenRequest)
		if _, err := seat.Read(make([]byte, len(tokenRequest))); err == nil {
			return true
		}
		time.Sleep(time.Until(next))
	}
	return false
}

// A replica that is known by a name listens at all of its addresses.
func TestATokenRequestIsAnsweredFromTheAddressToWhichItWasSent(t *testing.T) {
	needs.RealClock(t)
	listener, err := net.Listen("tcp", ":0")
	must(t, err)
	defer listener.Close()
	p, tokenRequest := tokenPort(t)
	go p.answerTokenRequests(t.Context(), listener.Addr())
	seat, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: listener.Addr().(*net.TCPAddr).Port})
	must(t, err)
	defer seat.Close()
	(&rig{t: t}).await("a reply", func() bool { return answered(seat, tokenRequest) })
}

func TestTokenRequestsFromHostsThatDoNotExistHoldUpNoOther(t *testing.T) {
	needs.RealClock(t)
	needs.OwnNetwork(t)
	// The kernel is to look for a host for longer than the test waits.
	must(t, exec.Command(needs.Program(t, "ip"), "link", "set", "lo", "up").Run())
	must(t, exec.Command("sh", "-c", "ip link add name near type veth peer name far && ip link set far up && ip link set near up"+
		" && ip addr add "+nearAddress+"/24 dev near && ip ntable change name arp_cache dev near retrans 600000").Run())
	at := &net.TCPAddr{IP: net.ParseIP(nearAddress), Port: farPort}
	from := func(host byte) net.Conn {
		conn, err := (&net.Dialer{LocalAddr: &net.UDPAddr{IP: net.IPv4(192, 0, 2, host)}, Control: func(_, _ string, c syscall.RawConn) error {
			return c.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TRANSPARENT, 1) })
		}}).Dial("udp", at.String())
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	seat, forged := from(1), make([]net.Conn, 100)
	for i := range forged {
		forged[i] = from(byte(2 + i))
	}
	p, tokenRequest := tokenPort(t)
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		for batch := range 150 { // Their replies would fill the socket three times.
			for began := time.Now(); !answered(seat, tokenRequest); {
				if time.Since(began) > patience {
					t.Errorf("no token request is answered after %d forged ones", batch*len(forged))
					return
				}
			}
			for _, conn := range forged {
				_, _ = conn.Write(tokenRequest) // It may be lost, like any datagram.
			}
		}
	}()
	p.answerTokenRequests(ctx, at)
}

// Its path drops SYNs that carry data, so its admission token comes only with the initiation. Nothing is judged, and the common queue stays full.
func TestAnAdmissionTokenThatComesAfterABareSYNStillReachesItsLobby(t *testing.T) {
	r := newRig(t, 125e6, nil)
	caller := r.caller(0)
	r.awaitLobbies()
	r.ports[0].judging <- struct{}{}
	defer func() { <-r.ports[0].judging }()
	// The port takes one call before it waits to judge. If it took that from a full queue, it would leave a place.
	must(t, say(t, r.addresses[0], []byte{0}, patience))
	r.await("the port to take a call", func() bool { waiting, _ := queueOf(r.listeners[0]); return waiting == 0 })
	for waiting := 0; waiting <= crowd; waiting, _ = queueOf(r.listeners[0]) {
		_ = say(t, r.addresses[0], []byte{0}, 500*time.Millisecond) // The queue's length says whether it got in.
	}
	r.await("the port to see the crowd", func() bool { _, room := queueOf(r.listeners[0]); return room == crowd })
	acknowledged := func(packet []byte) (yes bool) {
		conn, err := net.DialTimeout("tcp", r.addresses[0], 500*time.Millisecond)
		if err != nil {
			return false
		}
		defer conn.Close()
		_, _ = conn.Write(packet) // After a failure nothing is acknowledged.
		time.Sleep(250 * time.Millisecond)
		must(t, lobby.Control(conn, func(fd int) error {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			yes = err == nil && info.Bytes_acked > 1
			return err
		}))
		return yes
	}
	r.await("room for the seat", func() bool {
		brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, _ = caller.Call(brief, r.addresses[0], seatwire.Play) // Nothing is judged, so this only learns the salt.
		packet, _ := caller.Initiation(r.addresses[0], seatwire.Play)
		return acknowledged(packet)
	})
	if acknowledged([]byte{0}) {
		t.Error("a stranger has found room too")
	}
}
