//go:build !linux

package nowait

import (
	"io"
	"net"
)

// Stream is the connection itself.
func Stream(conn net.Conn) io.ReadWriter { return conn }

// Receive waits for a datagram, and returns its length and that of its control messages.
func Receive(socket *net.UDPConn, datagram, control []byte) (n, controlled int, err error) {
	n, controlled, _, _, err = socket.ReadMsgUDPAddrPort(datagram, control)
	return n, controlled, err
}
