package flood

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// pickPortLate has the kernel choose a socket's own port when it connects, and
// not when it is given its address. That is much quicker, and takes no port from
// the other programs on this machine.
func pickPortLate(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
}

// sendInSYN also puts the first write in the SYN, where a replica's kernel looks for an admission token.
func sendInSYN(network, address string, socket syscall.RawConn) error {
	return errors.Join(pickPortLate(network, address, socket), socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT, 1)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_NO_COOKIE, 1)
	}))
}
