package process

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A program feels a slow disk when it waits for a flush. A seccomp filter has
// the kernel stop each flush and tell the parent, which lets it go on after a
// delay. That needs Linux 5.5, but no privilege and no code in the child.

// notice and verdict are struct seccomp_notif and struct seccomp_notif_resp.
type notice struct {
	id uint64
	_  [72]byte
}

type verdict struct {
	id    uint64
	_     int64
	_     int32
	flags uint32
}

// delaySyncs delays the flushes of this thread and of the children it starts.
func delaySyncs(delay *atomic.Int64) error {
	const (
		load   = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		ifIs   = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
		answer = unix.BPF_RET | unix.BPF_K
	)
	filter := []unix.SockFilter{
		{Code: load}, // the call's number
		{Code: ifIs, K: unix.SYS_FSYNC, Jt: 2},
		{Code: ifIs, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: answer, K: unix.SECCOMP_RET_ALLOW},
		{Code: answer, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return cannotDelay(err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return cannotDelay(errno)
	}
	go answerSyncs(os.NewFile(fd, "seccomp"), delay)
	return nil
}

func cannotDelay(err error) error {
	return fmt.Errorf("this machine cannot slow a process's disk, which needs seccomp's user notification: %w", err)
}

// answerSyncs runs until no process is left under the filter.
func answerSyncs(listener *os.File, delay *atomic.Int64) {
	defer listener.Close()
	for {
		ready := []unix.PollFd{{Fd: int32(listener.Fd()), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var n notice
		if !control(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n)) {
			continue // the caller was interrupted, and will ask again
		}
		time.AfterFunc(time.Duration(delay.Load()), func() {
			v := verdict{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			control(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&v))
		})
	}
}

// control makes an ioctl, and reports whether it worked.
func control(f *os.File, request uintptr, argument unsafe.Pointer) bool {
	conn, err := f.SyscallConn()
	if err != nil {
		return false
	}
	errno := unix.EINTR
	err = conn.Control(func(fd uintptr) {
		for errno == unix.EINTR {
			_, _, errno = unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(argument))
		}
	})
	return err == nil && errno == 0
}
