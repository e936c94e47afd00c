package nowait

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Stream reads and writes a connection as its own methods do, deadlines included. Each call
// keeps its processor until the kernel has copied the bytes, so it suits pieces such as the records of TLS.
func Stream(conn net.Conn) io.ReadWriter {
	if socket, ok := conn.(*net.TCPConn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			return stream{socket, raw}
		}
	}
	return conn
}

type stream struct {
	conn net.Conn
	raw  syscall.RawConn
}

func (s stream) Read(b []byte) (n int, _ error) {
	var errno syscall.Errno
	err := s.raw.Read(func(fd uintptr) bool {
		n, errno = call(unix.SYS_READ, fd, unsafe.Pointer(unsafe.SliceData(b)), len(b))
		return errno != unix.EAGAIN
	})
	if err = s.failure("read", err, errno); err == nil && n == 0 && len(b) > 0 {
		err = io.EOF
	}
	return n, err
}

func (s stream) Write(b []byte) (written int, _ error) {
	var errno syscall.Errno
	err := s.raw.Write(func(fd uintptr) bool {
		var n int
		for errno = 0; errno == 0 && written < len(b); written += n {
			n, errno = call(unix.SYS_WRITE, fd, unsafe.Pointer(&b[written]), len(b)-written)
		}
		return errno != unix.EAGAIN
	})
	return written, s.failure("write", err, errno)
}

// failure is the error of the wait, or else of the call.
func (s stream) failure(op string, waiting error, errno syscall.Errno) error {
	if waiting != nil || errno == 0 {
		return waiting
	}
	return &net.OpError{Op: op, Net: "tcp", Source: s.conn.LocalAddr(), Addr: s.conn.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}

// Receive waits for a datagram, and returns its length and that of its control messages.
func Receive(socket *net.UDPConn, datagram, control []byte) (n, controlled int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, 0, err
	}
	header := headerOf(datagram, control)
	var errno syscall.Errno
	err = raw.Read(func(fd uintptr) bool {
		n, errno = call(unix.SYS_RECVMSG, fd, unsafe.Pointer(header), unix.MSG_DONTWAIT)
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = errno
	}
	return n, int(header.Controllen), err
}

// Send sends a datagram. It fails with EAGAIN if the socket has no room.
func Send(fd int, datagram, control []byte, to netip.AddrPort) error {
	header := headerOf(datagram, control)
	port := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, to.Port()))
	if to.Addr().Is4() {
		name := &unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: to.Addr().As4()}
		header.Name, header.Namelen = (*byte)(unsafe.Pointer(name)), unix.SizeofSockaddrInet4
	} else {
		name := &unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: to.Addr().As16()}
		header.Name, header.Namelen = (*byte)(unsafe.Pointer(name)), unix.SizeofSockaddrInet6
	}
	if _, errno := call(unix.SYS_SENDMSG, uintptr(fd), unsafe.Pointer(header), unix.MSG_DONTWAIT); errno != 0 {
		return errno
	}
	return nil
}

func headerOf(datagram, control []byte) *unix.Msghdr {
	header := &unix.Msghdr{Iov: &unix.Iovec{Base: unsafe.SliceData(datagram)}, Iovlen: 1, Control: unsafe.SliceData(control)}
	header.Iov.SetLen(len(datagram))
	header.SetControllen(len(control))
	return header
}

// call returns a count of 0 with any error.
func call(trap, fd uintptr, data unsafe.Pointer, last int) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall(trap, fd, uintptr(data), uintptr(last))
		if errno == 0 {
			return int(n), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
