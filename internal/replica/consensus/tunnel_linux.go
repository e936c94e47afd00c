package consensus

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The seats' port asks for the same options, and says so when the system refuses them.

// enlargeSending passes the system's limit on a socket's buffer if the process is allowed to.
func enlargeSending(fd, bytes int) {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, bytes) != nil {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bytes)
	}
}

// leastTrip is the shortest round trip that the kernel has seen on a connection, or zero. The peer's load does not show in it.
func leastTrip(conn net.Conn) (trip time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only if the connection has ended.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				trip = time.Duration(info.Min_rtt) * time.Microsecond
			}
		})
	}
	return trip
}
