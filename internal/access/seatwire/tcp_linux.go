package seatwire

import (
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// These are a seat's half of the rules beneath the port. Each closes an attack on TCP
// itself. The replica's half is in package seatport, in the file of the same name.

// tuneCall prepares a socket that is about to connect. Each option only helps, so none may fail the call.
func tuneCall(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		// Silent callers can force a replica into SYN cookies, and it then accepts a connection
		// before its first packet has come. So the knock travels with the last packet of TCP's handshake.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1)
		// Answers that wait in the kernel cannot be passed when a new turn begins, so few may.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 256<<10)
		_ = askForBBR(int(fd))
	})
}

// tuneBadgedCall also puts the knock in the SYN, where the replica's kernel looks for its badge. That kernel
// does not keep it, so ours sends it again at the end of TCP's handshake. If the SYN is lost, the next goes without it.
func tuneBadgedCall(network, address string, c syscall.RawConn) error {
	return errors.Join(tuneCall(network, address, c), c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT, 1)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_NO_COOKIE, 1)
	}))
}

// Other seats can overflow the queue before the leader's link with answers that were asked
// for. A sender that halves its rate at each loss then misses every tick, and BBR does not.
func askForBBR(fd int) error {
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// CheckBBR returns an error if this process may not send with BBR.
func CheckBBR() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = errors.Join(askForBBR(fd), unix.Close(fd))
	}
	if err != nil {
		return fmt.Errorf("the kernel refuses BBR: %w; load tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control", err)
	}
	return nil
}

// CheckBadges returns an error if the kernel will not put data in a SYN, which is where a call shows its badge.
func CheckBadges() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT, 1), unix.Close(fd))
	}
	if err != nil {
		return fmt.Errorf("the kernel puts no data in a SYN (%w), so a flood of calls can keep this seat out; set net.ipv4.tcp_fastopen to 1", err)
	}
	return nil
}
