package scenarios_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// callFlood calls one replica as fast as the kernel will let it, and waits for no reply.
type callFlood struct {
	to                   unix.SockaddrInet4
	withToken            []atomic.Pointer[[]byte] // These are initiations with the admission tokens of the attacker's own seats.
	calls, tokenRequests atomic.Int64
}

// hangUp sends a packet from one of 65,536 hosts, or from the honest seat's, and resets the connection. A failure only weakens the flood.
func (f *callFlood) hangUp(host *unix.SockaddrInet4, packet []byte) {
	fd, _ := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	defer unix.Close(fd)
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_FASTOPEN_NO_COOKIE, 1)
	if host != nil {
		_ = unix.Bind(fd, host)
	}
	to := f.to
	_ = unix.Sendto(fd, packet, unix.MSG_FASTOPEN, &to)
	f.calls.Add(1)
}

func (f *callFlood) asStrangers(ctx context.Context) {
	for i := 0; ctx.Err() == nil; i++ {
		f.hangUp(&unix.SockaddrInet4{Addr: [4]byte{127, 9, byte(i >> 8), byte(i)}}, []byte{0})
	}
}

func (f *callFlood) asSeats(ctx context.Context) {
	for i := 0; ctx.Err() == nil; i++ {
		f.hangUp(nil, *f.withToken[i%len(f.withToken)].Load())
	}
}

func (f *callFlood) withTokenRequests(ctx context.Context) {
	socket := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 9, 0, 1)}))
	defer socket.Close()
	tokenRequest := make([]byte, seatwire.TokenRequestSize)
	for copy(tokenRequest, *f.withToken[0].Load()); ctx.Err() == nil; f.tokenRequests.Add(1) {
		_, _ = socket.WriteToUDPAddrPort(tokenRequest, netip.AddrPortFrom(netip.AddrFrom4(f.to.Addr), uint16(f.to.Port)))
	}
}

// keepAdmissionToken keeps one of the flood's admission tokens good.
func (f *callFlood) keepAdmissionToken(ctx context.Context, i int, caller *seatwire.Caller, addr string) {
	for wait.For(ctx, time.Second) {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		if conn, err := caller.Call(brief, addr, seatwire.Fetch); err == nil {
			conn.Close()
		}
		cancel()
		initiation, _ := caller.Initiation(addr, seatwire.Play)
		f.withToken[i].Store(&initiation)
	}
}

// flood starts a flood at the first replica from every dishonest seat but the first, and from strangers.
func (x *target) flood(seats int) *callFlood {
	addr := x.seatPorts[0]
	to := netip.MustParseAddrPort(addr)
	f := &callFlood{to: unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}, withToken: make([]atomic.Pointer[[]byte], seats-1)}
	ctx, stop := context.WithCancel(x.ctx)
	var running sync.WaitGroup
	x.Cleanup(func() { stop(); running.Wait() })
	for i := range f.withToken {
		caller := x.caller(1 + i)
		must(caller.Call(ctx, addr, seatwire.Fetch)).Close()
		initiation, _ := caller.Initiation(addr, seatwire.Play)
		f.withToken[i].Store(&initiation)
		running.Go(func() { f.keepAdmissionToken(ctx, i, caller, addr) })
	}
	for _, part := range []func(context.Context){f.asStrangers, f.asStrangers, f.asStrangers, f.asSeats, f.asSeats, f.withTokenRequests, f.withTokenRequests} {
		running.Go(func() { part(ctx) })
	}
	return f
}

// admitted has a seat start afresh ten times, and counts how often its first call gets in. It waits
// for less than the second after which TCP would try again.
func (x *target) admitted(what string, fresh func() *seatwire.Caller) (times int) {
	return x.admittedOn(what, fresh, func(*seatwire.Conn) bool { return true })
}

// admittedOn is admitted, but counts only some of the connections.
func (x *target) admittedOn(what string, fresh func() *seatwire.Caller, counts func(*seatwire.Conn) bool) (times int) {
	var longest time.Duration
	for range 10 {
		wait.For(x.ctx, 250*time.Millisecond) // A seat may not call more often.
		ctx, cancel := context.WithTimeout(x.ctx, 900*time.Millisecond)
		began := time.Now()
		conn, err := fresh().Call(ctx, x.seatPorts[0], seatwire.Play)
		switch {
		case err != nil:
			x.Logf("%s failed after %v: %v", what, time.Since(began), err)
		case counts(conn):
			times, longest = times+1, max(longest, time.Since(began))
		default:
			x.Logf("%s got in only by a copy, after %v", what, time.Since(began))
		}
		if err == nil {
			conn.Close()
		}
		cancel()
	}
	x.Logf("%s got in %d times of 10, within %v", what, times, longest)
	return times
}

// initiatedInSYN reports whether a connection is the one that showed its admission token in its SYN. One that carried a copy of the initiation is not.
func initiatedInSYN(conn *seatwire.Conn) (yes bool) {
	_ = must(conn.Conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) { // After a failure the call does not count.
		yes = must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT)) == 1
	})
	return yes
}

// dropsFalseAdmissionToken puts a false admission token in a SYN, and reports whether the replica's kernel has left that unanswered. TCP repeats it only after a second.
func (f *callFlood) dropsFalseAdmissionToken(ctx context.Context) bool {
	fd := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(fd)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_FASTOPEN_NO_COOKIE, 1)
	to := f.to
	_ = unix.Sendto(fd, make([]byte, seatwire.InitiationSize), unix.MSG_FASTOPEN, &to) // After a failure no SYN is waiting.
	wait.For(ctx, 50*time.Millisecond)
	return must(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)).State == unix.BPF_TCP_SYN_SENT
}

// checkAdmissionTokensNeeded is the control. The flood must keep out half of the calls whose admission token is false.
func (x *target) checkAdmissionTokensNeeded(f *callFlood) {
	const calls = 40
	keptOut := 0
	for range calls {
		if f.dropsFalseAdmissionToken(x.ctx) {
			keptOut++
		}
	}
	x.Logf("a call with a false admission token was kept out %d times of %d", keptOut, calls)
	if keptOut < calls/2 {
		x.Fatal("the flood is too weak to show anything")
	}
}

// awaitFullQueue checks that the flood is strong enough to show anything. The kernel must find
// at least 128 calls waiting at one of the first replica's listeners, five times. No lobby holds so many.
func (x *target) awaitFullQueue() {
	listening := regexp.MustCompile(fmt.Sprintf(`:%04X 0+:0000 0A \w+:(\w+)`, netip.MustParseAddrPort(x.seatPorts[0]).Port()))
	for seen := 0; seen < 5; {
		if !wait.For(x.ctx, 50*time.Millisecond) {
			x.Fatal("the flood is too weak to show anything")
		}
		for _, match := range listening.FindAllSubmatch(must(os.ReadFile("/proc/net/tcp")), -1) {
			if must(strconv.ParseUint(string(match[1]), 16, 32)) >= 128 {
				seen++
			}
		}
	}
}

// No replica has seen the honest seat before, and it shares its address with all the others.
func TestAFloodOfCallsCannotKeepASeatOut(t *testing.T) {
	needs.Time(t)
	const seats = 199
	x := newTarget(t, "--dishonest="+strconv.Itoa(seats), "--providers=0", "--set=block_time=250ms", "--set=trace_bits=18")
	f, began := x.flood(seats), time.Now()
	getsIn := func(what string, fresh func() *seatwire.Caller) {
		// One call may meet a change of the salt. Copies of an initiation could hide an admission token that does not work, so they do not count.
		if x.admittedOn(what, fresh, initiatedInSYN) < 9 {
			t.Errorf("%s was kept out", what)
		}
	}
	getsIn("a seat that has never called", func() *seatwire.Caller { return x.caller(0) })
	x.awaitFullQueue()
	x.checkAdmissionTokensNeeded(f)

	// The second seat's key has been in the attacker's hands, and its lobby is full.
	owner, next := attack.Secret(1, 1), attack.Secret(1, seats)
	must(x.ledger.Send(x.ctx, owner, chain.Rekey{Key: chain.KeyOf(next)}))
	x.awaitBlocks(2)
	getsIn("a seat whose stolen key was replaced", func() *seatwire.Caller {
		caller := x.caller(seats)
		caller.Owner = chain.KeyOf(owner)
		return caller
	})

	_, _ = x.Process.Signal(os.Interrupt), x.Wait()
	x.devnet = startDevnet(t, "--dir", x.dir, "--port", strconv.Itoa(x.port))
	x.Cancel = func() error { return x.Process.Signal(os.Interrupt) }
	x.awaitBlocks(2)
	getsIn("a seat at a replica that has just started", func() *seatwire.Caller { return x.caller(0) })
	seconds := time.Since(began).Seconds()
	t.Logf("%.0f calls and %.0f token requests a second", float64(f.calls.Load())/seconds, float64(f.tokenRequests.Load())/seconds)
}

// The seat's path drops its token requests, so it has no admission token to show. It is held to the same limit as the seats that have one.
func TestAFloodOfCallsCannotKeepOutASeatWhoseTokenRequestsAreDropped(t *testing.T) {
	needs.Time(t)
	const seats = 20
	x := newTarget(t, "--dishonest="+strconv.Itoa(seats), "--providers=0", "--set=block_time=250ms", "--set=trace_bits=18")
	x.flood(seats)
	x.awaitBlocks(4)
	times := x.admitted("a seat whose token requests are dropped", func() *seatwire.Caller {
		caller := x.caller(0)
		caller.Dial = seatwire.DialTCP // This is how it calls when no token request is answered.
		return caller
	})
	if times < 9 {
		t.Errorf("the seat was kept out %d times of 10", 10-times)
	}
}
