//go:build !linux

package consensus

import (
	"net"
	"syscall"
)

func enlargeSending(fd, bytes int) {
	_ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_SNDBUF, bytes) // A smaller buffer is only slower.
}

func leastTrip(net.Conn) time.Duration { return 0 }
