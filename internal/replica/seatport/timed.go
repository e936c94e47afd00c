package seatport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// A seat that sends a few bytes at a time would cost a system call for each. So
// when short reads follow each other quickly, the reader lets the bytes gather.
const (
	shortRead = 1 << 10
	gathering = 4 * time.Millisecond
)

// interval is a time that was spent waiting for a socket.
type interval struct{ start, end time.Time }

// timedConn lies beneath a line's TLS, and runs the seat's clock. It makes its
// own system calls, since only the kernel can say that the leader is waiting for
// the seat: a read that merely took long may have been waiting for a processor.
type timedConn struct {
	*net.TCPConn
	raw  syscall.RawConn
	line *line

	// Only the reader uses these.
	lastShort time.Time
	gather    bool
}

func newTimedConn(tcp *net.TCPConn, l *line) (*timedConn, error) {
	raw, err := tcp.SyscallConn()
	return &timedConn{TCPConn: tcp, raw: raw, line: l}, err
}

// Read is called only when every whole frame that came earlier has been handled.
// It reports a wait only after finding the socket empty again. So whatever had
// arrived when a seat's offers closed has been read.
func (c *timedConn) Read(p []byte) (int, error) {
	for {
		allowance, err := c.line.awaitAllowance()
		if err != nil {
			return 0, err
		}
		if c.gather { // the last read emptied the socket
			c.gather = false
			c.await(func() { time.Sleep(gathering) })
		}
		n, err := c.readOrWait(p[:min(len(p), allowance)])
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			continue
		case err != nil:
			return 0, err
		case n == 0:
			return 0, io.EOF
		case n < min(len(p), allowance, shortRead):
			c.gather, c.lastShort = time.Since(c.lastShort) < gathering, time.Now()
		}
		c.line.spend(n)
		return n, nil
	}
}

func (c *timedConn) readOrWait(p []byte) (n int, err error) {
	read := func(fd uintptr) bool {
		n, err = again(syscall.Read, fd, p)
		return !errors.Is(err, syscall.EAGAIN)
	}
	done := false
	failed := c.raw.Control(func(fd uintptr) { done = read(fd) })
	if failed == nil && !done {
		c.await(func() { failed = c.raw.Read(read) })
	}
	if failed != nil {
		return 0, failed
	}
	return n, err
}

// await has the last wait put on the seat's clock, and makes another.
func (c *timedConn) await(do func()) {
	c.line.foundEmpty()
	start := time.Now()
	do()
	c.line.endWait(interval{start, time.Now()})
}

// Write reports the times in which the socket had no room.
func (c *timedConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var full interval
		_ = c.SetWriteDeadline(time.Now().Add(c.line.port.slice())) // the write sees any error
		failed := c.raw.Write(func(fd uintptr) bool {
			var n int
			if n, err = again(syscall.Write, fd, p[written:]); !errors.Is(err, syscall.EAGAIN) {
				written += max(n, 0)
				return true
			}
			if err = nil; full.start.IsZero() {
				full.start = time.Now()
			}
			return false
		})
		if failed != nil && !errors.Is(failed, os.ErrDeadlineExceeded) {
			return written, failed
		}
		if full.end = time.Now(); !full.start.IsZero() {
			c.line.foundFull(full)
		}
	}
	return written, err
}

// again repeats a system call that a signal interrupts.
func again(call func(int, []byte) (int, error), fd uintptr, p []byte) (int, error) {
	for {
		if n, err := call(int(fd), p); !errors.Is(err, syscall.EINTR) {
			return n, err
		}
	}
}
