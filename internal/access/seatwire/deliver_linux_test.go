package seatwire

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// deafListener makes connections, and then drops all that they send.
func deafListener(t *testing.T) net.Listener {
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
func TestTheRefusalOfOneCopyOfAKnockDoesNotLoseTheWelcomeOfAnother(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	replica := must(net.Listen("tcp", "127.0.0.1:0"))
	defer replica.Close()
	answer := func(conn net.Conn, with Refusal) { _, _ = conn.Write(append(appendHeader(nil, 1, 0), byte(with))) }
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

func TestNoCopyIsSentOfAKnockThatArrived(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	slow := must(net.Listen("tcp", "127.0.0.1:0"))
	defer slow.Close()
	conn := must(DialTCP(t.Context(), slow.Addr().String()))
	must(conn.Write([]byte{1}))
	for !knockArrived(conn) {
		time.Sleep(time.Millisecond)
	}
	deliver(ctx, conn, nil, func(context.Context) (net.Conn, error) {
		t.Error("a copy was sent")
		return nil, net.ErrClosed
	})
}
