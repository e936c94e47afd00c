package seatwire

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// deafListener makes connections, and then drops all that they send.
func deafListener(t *testing.T) net.Listener {
	needs.RealClock(t)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	const flagsOffset, syn, whole = 13, 0x02, 1 << 16
	onlySYNs := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset}, {Code: unix.BPF_JMP | unix.BPF_JSET, K: syn, Jf: 1},
		{Code: unix.BPF_RET, K: whole}, {Code: unix.BPF_RET, K: 0},
	}
	var failure error
	err := must(listener.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) {
		failure = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(onlySYNs)), Filter: &onlySYNs[0]})
	})
	if err != nil || failure != nil {
		t.Fatal(err, failure)
	}
	return listener
}

// The first copy is admitted, and waits for its tunnel. The second is refused at once, since the ticket is spent.
func TestTheRefusalOfOneCopyOfAnInitiationDoesNotLoseTheWelcomeOfAnother(t *testing.T) {
	needs.RealClock(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	replica := must(net.Listen("tcp", "127.0.0.1:0"))
	defer replica.Close()
	answer := func(conn net.Conn, with Refusal) { _, _ = conn.Write(append(appendHeader(nil, 1), byte(with))) }
	go func() {
		var calls [2]net.Conn
		for i := range calls {
			calls[i] = must(replica.Accept())
			context.AfterFunc(ctx, func() { calls[i].Close() })
			must(calls[i].Read(make([]byte, 1)))
		}
		time.Sleep(250 * time.Millisecond) // Even a delayed acknowledgment has then been sent.
		answer(calls[1], Unproved)
		time.Sleep(100 * time.Millisecond)
		answer(calls[0], welcome)
	}()
	lost := must(DialTCP(ctx, deafListener(t).Addr().String()))
	o := deliver(ctx, lost, []byte{1}, func(ctx context.Context) (net.Conn, error) { return DialTCP(ctx, replica.Addr().String()) })
	if !o.welcomed() {
		t.Fatalf("the reply is %v, and the error %v", o.reply, o.err)
	}
	o.conn.Close()
}

func TestNoCopyIsSentOfAnInitiationThatArrived(t *testing.T) {
	needs.RealClock(t)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	slow := must(net.Listen("tcp", "127.0.0.1:0"))
	defer slow.Close()
	conn := must(DialTCP(t.Context(), slow.Addr().String()))
	must(conn.Write([]byte{1}))
	for !initiationArrived(conn) {
		time.Sleep(time.Millisecond)
	}
	deliver(ctx, conn, nil, func(context.Context) (net.Conn, error) {
		t.Error("a copy was sent")
		return nil, net.ErrClosed
	})
}

// Whoever holds one path answers each SYN and drops each initiation. That must cost the other paths none of their copies (bug 340).
func TestOnePathCannotDrawCopiesWithoutEnd(t *testing.T) {
	needs.RealClock(t)
	held, other := deafListener(t).Addr().String(), deafListener(t).Addr().String()
	caller := NewCaller(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), chain.ID{}, chain.Key{})
	var dials atomic.Int64
	caller.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if ctx.Value(firstOf{}).(*atomic.Bool).Swap(true) {
			dials.Add(1)
			return nil, net.ErrClosed // A copy is only counted, so that the test needs few files.
		}
		return DialTCP(context.WithoutCancel(ctx), address)
	}
	call := func(ctx context.Context, address string) {
		_, _ = caller.Call(context.WithValue(ctx, firstOf{}, new(atomic.Bool)), address, Play) // Nothing answers.
	}

	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for range 20 {
		calls.Go(func() { call(ctx, held) })
	}
	calls.Wait()
	drawn := dials.Load()
	if most := savedCopies + int64(time.Since(began)/copyCost); drawn > most {
		t.Errorf("he drew %d copies, and may have %d", drawn, most)
	}
	for range savedCopies {
		if !caller.mayCopy(other, began) {
			t.Fatal("the other path has lost some of its allowance")
		}
	}
	if caller.mayCopy(other, began) || !caller.mayCopy(other, began.Add(copyCost)) {
		t.Error("an allowance that is used up should grow by one copy, and only after a pause")
	}
}

// firstOf is the key of a flag that says whether a call has made its first connection.
type firstOf struct{}
