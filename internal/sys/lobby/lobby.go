// Package lobby keeps a flood of calls from crowding out the callers that a port expects.
//
// New connections wait in a queue of the kernel's, which drops those that do not fit. A lobby is
// a second listener on the same port, with a queue of its own. The kernel sends a call there if its
// very first packet shows an admission token, wherever it comes from. Any other call waits at the common listener.
//
// An admission token only buys a place in a queue. Whoever accepts the call must still find out who made it.
package lobby

import (
	"errors"
	"fmt"
	"syscall"
)

// AdmissionToken is a secret of a caller and a listener, which travels in the clear.
type AdmissionToken [8]byte

// Route sends the calls that show an admission token to a lobby. Lobbies count from 1, in the order of their opening.
type Route struct {
	AdmissionToken AdmissionToken
	Lobby          int
}

// Arrived reads what a connection has received so far, without waiting. It returns how many bytes that is.
func Arrived(conn any, into []byte) (n int) {
	_ = Control(conn, func(fd int) error { // A connection that has failed has received nothing.
		got, err := syscall.Read(fd, into)
		n = max(got, 0)
		return err
	})
	return n
}

// Control runs f on a socket's file descriptor.
func Control(of any, f func(fd int) error) error {
	conn, ok := of.(syscall.Conn)
	if !ok {
		return fmt.Errorf("a %T is no socket", of)
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return fmt.Errorf("reaching a socket: %w", err)
	}
	return ControlRaw(raw, f)
}

// ControlRaw is [Control] for a socket that is still being opened.
func ControlRaw(raw syscall.RawConn, f func(fd int) error) error {
	var failure error
	err := raw.Control(func(fd uintptr) { failure = f(int(fd)) })
	return errors.Join(err, failure)
}
