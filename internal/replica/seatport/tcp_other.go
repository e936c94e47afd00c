//go:build !linux

package seatport

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// Other systems run without the rules in tcp_linux.go. They will do for a devnet, and not for a real chain.

type tuning struct{}

var errUndefended = errors.New("the seats' port is defended only on Linux")

func tuneListener(net.Listener) error           { return errUndefended }
func tuneLobby(int)                             {}
func forceCookies(net.Listener) error           { return errUndefended }
func checkCookies() error                       { return errUndefended }
func queueOf(net.Listener) (waiting, room int)  { return 0, 0 }
func setQueue(net.Listener, int) error          { return errUndefended }
func dropShortTokenRequests(*net.UDPConn) error { return nil }
func noteAddressees(*net.UDPConn) error         { return nil }
func fromAddressee([]byte) []byte               { return nil }

// awaitInitiation waits a moment, since a connection is accepted before it has sent anything.
func awaitInitiation(s *socket) {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}, 100) // The read sees any failure.
}

func (s *socket) limitSending(bytes int) {
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bytes) // The next write sees any failure.
}

func (*socket) limitReceiving(int)                {}
func (*socket) pace(int)                          {}
func (*socket) unanswered(time.Duration) bool     { return false }
func (*socket) cost() (overhead int, queued bool) { return 0, false }

// InterfaceCounter fails, since only Linux's counters are read.
func InterfaceCounter(string) (func() uint64, error) {
	return nil, errors.New("an interface's counter is read only on Linux")
}

// CheckBuffers fails, since only Linux's are set.
func CheckBuffers() error { return errUndefended }

func (*socket) tracked() bool                  { return false }
func (*socket) ends() (caller, own netip.Addr) { return }
func flows() (count, most int)                 { return 0, 0 }

func takesUpOldFlows() bool { return true }
