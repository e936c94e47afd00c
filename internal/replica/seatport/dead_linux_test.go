package seatport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
)

// Bug 5424.
func TestAMachineThatHasGoneOffIsToldFromAQuietOne(t *testing.T) {
	needs.RealClock(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer far.Close()
	conn, err := listener.Accept()
	must(t, err)
	near, err := detach(conn)
	must(t, err)
	defer near.reset()

	const long = 100 * time.Millisecond
	if time.Sleep(2 * long); near.unanswered(long) {
		t.Error("a machine that was sent nothing counts as gone")
	}
	dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	must(t, lobby.Control(far, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll})
	}))
	_, err = unix.Write(near.fd, []byte("a head"))
	must(t, err)
	if !near.unanswered(long) {
		t.Error("a machine that takes no packet does not count as gone")
	}
}
