package seatwire

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestACallSendsWithBBRAndKeepsTheLastPacketOfItsHandshakeForTheInitiation(t *testing.T) {
	needs.RealClock(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := DialTCP(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	raw, _ := conn.(*net.TCPConn).SyscallConn() // It is open.
	err = raw.Control(func(fd uintptr) {
		// The kernel sends that packet by itself after 200 ms.
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Segs_out != 1 && info.Last_ack_recv < 150 {
			t.Errorf("%d packets have been sent before the initiation: %v", info.Segs_out, err)
		}
		name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if (name == "bbr") != (CheckBBR() == nil) {
			t.Errorf("it sends with %s, and the check says %v", name, CheckBBR())
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
