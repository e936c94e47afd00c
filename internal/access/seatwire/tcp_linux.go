package seatwire

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These are a seat's half of the rules beneath the port. Each closes an attack on TCP
// itself. The replica's half is in package seatport, in the file of the same name.

// tuneCall prepares a socket that is about to connect. Each option only helps, so none may fail the call.
func tuneCall(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		// Silent callers can force a replica into SYN cookies, and it then accepts a connection
		// before its first packet has come. So the initiation travels with the last packet of TCP's handshake.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1)
		// Answers that wait in the kernel cannot be passed when a new turn begins, so few may.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 256<<10)
		_ = askForBBR(int(fd))
	})
}

// tuneCallWithToken also puts the initiation in the SYN, where the replica's kernel looks for its admission token. That kernel
// does not keep it, so ours sends it again at the end of TCP's handshake. If the SYN is lost, the next goes without it.
func tuneCallWithToken(network, address string, c syscall.RawConn) error {
	return errors.Join(tuneCall(network, address, c), c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT, 1)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_NO_COOKIE, 1)
	}))
}

// tuneTokenRequest has the kernel disregard what it has been told of a path. A stranger's forged error would otherwise have each token request sent
// in fragments, and he can fill a replica's room for those. No such error can split a token request over IPv6, where every path carries one.
func tuneTokenRequest(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT)
	})
}

// initiationArrived reports whether the other end's kernel has acknowledged some of what a connection has sent. The SYN counts as one byte.
func initiationArrived(conn net.Conn) bool { return stateOf(conn).Bytes_acked > 1 }

// initiationOverdue reports whether a connection is made, and its initiation should have been acknowledged by now.
func initiationOverdue(conn net.Conn) bool {
	const established, slack = 1, 10 * time.Millisecond
	state := stateOf(conn)
	roundTrip, silence := time.Duration(state.Rtt)*time.Microsecond, time.Duration(state.Last_ack_recv)*time.Millisecond
	return state.State == established && state.Bytes_acked <= 1 && silence > roundTrip*3/2+slack
}

// stateOf returns what the kernel knows of a connection. That is nothing if it is closed, or is not one of TCP.
func stateOf(conn net.Conn) (state unix.TCPInfo) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return state
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return state
	}
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			state = *info
		}
	})
	return state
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

// CheckAdmissionTokens returns an error if the kernel will not put data in a SYN, which is where a call shows its admission token.
func CheckAdmissionTokens() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT, 1), unix.Close(fd))
	}
	if err != nil {
		return fmt.Errorf("the kernel puts no data in a SYN (%w), so a flood of calls can keep this seat out; set net.ipv4.tcp_fastopen to 1", err)
	}
	return nil
}
