package daemon

import (
	"net"
	"syscall"

	"github.com/kestrel-bridge/kestrel/internal/sys/env"
)

// socket is a stranger's connection, on which no read or write waits.
type socket interface {
	// reading and writing call try until it reports that it is done, and wait for the socket between the calls.
	reading(try func(attempt) (done bool)) error
	writing(try func(attempt) (done bool)) error
	// overhead returns what has been sent in headers and repeats since it was last counted.
	overhead() int
}

// attempt reads or writes once. It fails with EAGAIN if it would have to wait.
type attempt func(p []byte) (n, overhead int, err error)

// newSocket prepares a connection, and reports false if its caller must be turned away.
// Every close is then a reset, so that the kernel keeps nothing for a caller who is gone.
func newSocket(conn net.Conn) (_ socket, acceptable bool) {
	// These calls fail only on a socket that is closed already.
	if stream, ok := conn.(env.Stream); ok {
		_ = stream.SetLinger(0)
		return streamSocket{stream}, true
	}
	tcp := conn.(*net.TCPConn)
	_, _, _ = tcp.SetLinger(0), tcp.SetReadBuffer(socketReadBuffer), tcp.SetWriteBuffer(socketWriteBuffer)
	raw, _ := tcp.SyscallConn()
	return &kernelSocket{raw: raw}, boundPackets(raw)
}

type kernelSocket struct {
	raw   syscall.RawConn
	meter meter
}

func (s *kernelSocket) reading(try func(attempt) bool) error {
	return s.raw.Read(func(fd uintptr) bool {
		return try(func(p []byte) (int, int, error) {
			n, err := syscall.Read(int(fd), p) // The socket does not block, so the call is never interrupted.
			return n, 0, err
		})
	})
}

func (s *kernelSocket) writing(try func(attempt) bool) error {
	return s.raw.Write(func(fd uintptr) bool {
		return try(func(p []byte) (int, int, error) {
			overhead, room := s.meter.read(int(fd))
			n, err := sendPiece(int(fd), p[:min(len(p), room)])
			return n, overhead, err
		})
	})
}

func (s *kernelSocket) overhead() (bytes int) {
	_ = s.raw.Control(func(fd uintptr) { bytes, _ = s.meter.read(int(fd)) }) // It fails only if the socket is closed.
	return bytes
}

// streamSocket is a socket of a network with no kernel.
type streamSocket struct{ env.Stream }

func (s streamSocket) reading(try func(attempt) bool) error {
	return retry(try, s.TryRead, s.AwaitData)
}

func (s streamSocket) writing(try func(attempt) bool) error {
	return retry(try, s.TryWrite, s.AwaitRoom)
}

func (streamSocket) overhead() int { return 0 }

func retry(try func(attempt) bool, transfer func([]byte) (int, error), await func() error) error {
	once := func(p []byte) (int, int, error) {
		n, err := transfer(p)
		if n == 0 && err == nil && len(p) > 0 {
			err = syscall.EAGAIN
		}
		return n, 0, err
	}
	for !try(once) {
		if err := await(); err != nil {
			return err
		}
	}
	return nil
}
