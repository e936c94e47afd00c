package flood

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// pickPortLate has the kernel choose a socket's own port when it connects, and
// not when it is given its address. That is much quicker, and takes no port from
// the other programs on this machine.
func pickPortLate(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
}
