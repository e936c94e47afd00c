//go:build !linux

package nowait

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Sleeper returns wait.For.
func Sleeper(ctx context.Context) func(time.Duration) bool {
	return func(d time.Duration) bool { return wait.For(ctx, d) }
}

// Stream is the connection itself.
func Stream(conn net.Conn) io.ReadWriter { return conn }

// Receive waits for a datagram, and returns its length and that of its control messages.
func Receive(socket *net.UDPConn, datagram, control []byte) (n, controlled int, err error) {
	n, controlled, _, _, err = socket.ReadMsgUDPAddrPort(datagram, control)
	return n, controlled, err
}
