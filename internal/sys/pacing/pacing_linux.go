package pacing

import (
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Tune has a connection send with BBR, at no more than rate bytes a second, and take no more writes while unsent bytes
// wait in the kernel. Each option only helps, so a failure is left for the daemon's own check of BBR to report.
func Tune(conn net.Conn, rate, unsent int) {
	UseBBR(conn)
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsent) })
	Limit(conn, rate)
}

// UseBBR has a connection send with BBR, whatever the system's default.
func UseBBR(conn net.Conn) {
	control(conn, func(fd int) { _ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
}

// Limit has the kernel space a connection's packets, so that they carry no more than rate bytes a second.
func Limit(conn net.Conn, rate int) {
	control(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, min(rate, math.MaxInt32))
	})
}

// control does nothing with a connection that is no socket, or is closed.
func control(conn net.Conn, set func(fd int)) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { set(int(fd)) })
		}
	}
}
