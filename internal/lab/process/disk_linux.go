package process

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A seccomp filter has the kernel stop a child's call and tell the parent, which
// lets it go on when it likes. That needs no privilege and no code in the child.
//
// A filter sees only numbers, and files are read and written with the same calls
// as sockets. Stopping those too would slow the child's network. So the parent
// opens each file of the data directory on the child's behalf, and hands it over
// under a descriptor from a high range. The filter stops the calls on that range.
//
// Holding flushes needs Linux 5.5, and holding the rest needs 5.19.

// A trap is a system call that can reach a disk.
type trap struct {
	number uintptr
	name   string
	effect Effect
	// These say which arguments are a descriptor and a path from it, or are none.
	descriptor, path int
}

const none = -1

var traps = []trap{
	{unix.SYS_READ, "read", Reads, 0, none},
	{unix.SYS_READV, "readv", Reads, 0, none},
	{unix.SYS_PREAD64, "pread64", Reads, 0, none},
	{unix.SYS_PREADV, "preadv", Reads, 0, none},
	{unix.SYS_PREADV2, "preadv2", Reads, 0, none},
	{unix.SYS_READAHEAD, "readahead", Reads, 0, none},
	{unix.SYS_GETDENTS64, "getdents64", Reads, 0, none},
	{unix.SYS_MMAP, "mmap", Reads, 4, none},
	{unix.SYS_SENDFILE, "sendfile", Reads, 1, none},
	{unix.SYS_SPLICE, "splice", Reads, 0, none},
	{unix.SYS_COPY_FILE_RANGE, "copy_file_range", Reads, 0, none},
	{unix.SYS_FSYNC, "fsync", Flushes, 0, none},
	{unix.SYS_FDATASYNC, "fdatasync", Flushes, 0, none},
	{unix.SYS_SYNC_FILE_RANGE, "sync_file_range", Anything, 0, none},
	{unix.SYS_WRITE, "write", Anything, 0, none},
	{unix.SYS_WRITEV, "writev", Anything, 0, none},
	{unix.SYS_PWRITE64, "pwrite64", Anything, 0, none},
	{unix.SYS_PWRITEV, "pwritev", Anything, 0, none},
	{unix.SYS_PWRITEV2, "pwritev2", Anything, 0, none},
	{unix.SYS_FALLOCATE, "fallocate", Anything, 0, none},
	{unix.SYS_FTRUNCATE, "ftruncate", Anything, 0, none},
	{unix.SYS_FSTAT, "fstat", Anything, 0, none},
	{unix.SYS_FLOCK, "flock", Anything, 0, none},
	{unix.SYS_CLOSE, "close", Anything, 0, none},
	{unix.SYS_OPENAT, "openat", Anything, 0, 1},
	{unix.SYS_NEWFSTATAT, "newfstatat", Anything, 0, 1},
	{unix.SYS_STATX, "statx", Anything, 0, 1},
	{unix.SYS_MKDIRAT, "mkdirat", Anything, 0, 1},
	{unix.SYS_UNLINKAT, "unlinkat", Anything, 0, 1},
	{unix.SYS_RENAMEAT, "renameat", Anything, 0, 1},
	{unix.SYS_RENAMEAT2, "renameat2", Anything, 0, 1},
	{unix.SYS_LINKAT, "linkat", Anything, 0, 1},
	{unix.SYS_STATFS, "statfs", Anything, none, 0},
	{unix.SYS_TRUNCATE, "truncate", Anything, none, 0},
}

// notice, verdict and handover are the kernel's seccomp_notif, seccomp_notif_resp and seccomp_notif_addfd.
type (
	notice struct {
		id        uint64
		thread    uint32
		_         uint32
		number    int32
		_         [12]byte
		arguments [6]uint64
	}
	verdict struct {
		id     uint64
		result int64
		errno  int32 // The kernel wants it negated.
		flags  uint32
	}
	handover struct {
		id                      uint64
		flags, from, to, toOpen uint32
	}
)

// interceptor answers the stopped calls of one child.
type interceptor struct {
	Disk
	listener *os.File
	// The data directory's files have the descriptors from first up to, but not including, end.
	first, end uint32

	mu    sync.Mutex
	next  uint32            // This is where the search for a free descriptor starts.
	paths map[uint32]string // These are the absolute paths of the files that the child has open.
}

// intercept puts a disk between this thread's future children and their files.
func intercept(d Disk) error {
	in := &interceptor{Disk: d, paths: map[uint32]string{}}
	flags := uintptr(unix.SECCOMP_FILTER_FLAG_NEW_LISTENER)
	if d.Dir != "" {
		// As on a real disk, only death interrupts a call. A file is then never opened twice.
		flags |= unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
		if err := in.reserveDescriptors(); err != nil {
			return cannotIntercept(err)
		}
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return cannotIntercept(err)
	}
	filter := in.filter()
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return cannotIntercept(errno)
	}
	in.listener = os.NewFile(fd, "seccomp")
	go in.listen()
	return nil
}

func cannotIntercept(err error) error {
	return fmt.Errorf("this machine cannot slow or hang a process's disk, which needs seccomp's user notification: %w", err)
}

// reserveDescriptors takes the top eighth of those that a Go program allows itself.
func (in *interceptor) reserveDescriptors() (err error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	in.end = uint32(min(limit.Max, 1<<16)) - 1
	in.first = in.end - in.end/8
	in.next = in.first
	in.Dir, err = filepath.Abs(in.Dir)
	return err
}

// filter is a program that stops each trap whose descriptor is in the high range, or is the log.
// AT_FDCWD is negative, so a path from the working directory counts as high too.
func (in *interceptor) filter() (program []unix.SockFilter) {
	load := func(offset int) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: uint32(offset)}
	}
	skip := func(test uint16, value uint32, ifSo, ifNot int) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | test | unix.BPF_K, K: value, Jt: uint8(ifSo), Jf: uint8(ifNot)}
	}
	allow := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}
	stop := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF}
	const numberAt, argumentsAt = 0, 16 // These are offsets in the kernel's seccomp_data.

	program = append(program, load(numberAt))
	for _, t := range traps {
		var decide []unix.SockFilter
		switch descriptor := load(argumentsAt + 8*t.descriptor); {
		case in.Dir == "" && t.effect != Flushes:
			continue
		case in.Dir == "" || t.descriptor == none:
			decide = []unix.SockFilter{stop}
		case t.path != none:
			decide = []unix.SockFilter{descriptor, skip(unix.BPF_JGE, in.first, 0, 1), stop, allow}
		case t.logs():
			decide = []unix.SockFilter{descriptor, skip(unix.BPF_JGE, in.first, 1, 0), skip(unix.BPF_JGT, uint32(unix.Stderr), 1, 0), stop, allow}
		default: // An anonymous mmap has the descriptor -1, and must not be stopped.
			decide = []unix.SockFilter{descriptor, skip(unix.BPF_JGE, in.end, 2, 0), skip(unix.BPF_JGE, in.first, 0, 1), stop, allow}
		}
		program = append(append(program, skip(unix.BPF_JEQ, uint32(t.number), 0, len(decide))), decide...)
	}
	return append(program, allow)
}

func (t trap) logs() bool { return t.number == unix.SYS_WRITE || t.number == unix.SYS_WRITEV }

// listen runs until no process is left under the filter.
func (in *interceptor) listen() {
	defer in.listener.Close()
	for {
		ready := []unix.PollFd{{Fd: int32(in.listener.Fd()), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var n notice
		if in.control(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n)) == nil { // Otherwise the caller will ask again.
			go func() {
				v := in.decide(n)
				_ = in.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&v)) // It fails only if the caller has gone.
			}()
		}
	}
}

// decide holds a call for as long as the disk likes, and returns what the kernel is then to do.
func (in *interceptor) decide(n notice) verdict {
	t := traps[slices.IndexFunc(traps, func(t trap) bool { return t.number == uintptr(n.number) })]
	proceed := verdict{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	switch {
	case in.Dir == "":
		in.Hold(Call{Name: t.name, Effect: t.effect})
		return proceed
	case t.logs() && uint32(n.arguments[0]) <= uint32(unix.Stderr):
		in.Hold(Call{Name: t.name, Effect: Logs})
		return proceed
	}
	path := in.target(t, n)
	within, err := filepath.Rel(in.Dir, path)
	if err != nil || !filepath.IsLocal(within) {
		return proceed
	}
	in.Hold(Call{t.name, t.effect, within})
	switch t.number {
	case unix.SYS_OPENAT:
		descriptor, err := in.openFor(n, path)
		errno, _ := errors.AsType[unix.Errno](err)
		return verdict{id: n.id, result: int64(descriptor), errno: -int32(errno)}
	case unix.SYS_CLOSE:
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.paths, uint32(n.arguments[0]))
	}
	return proceed
}

// target is the absolute path of the file that a call concerns, or is empty if that is unknown.
func (in *interceptor) target(t trap, n notice) string {
	var name string
	if t.path != none {
		name = readString(n.thread, n.arguments[t.path])
	}
	if filepath.IsAbs(name) || t.descriptor == none || int32(n.arguments[t.descriptor]) == unix.AT_FDCWD {
		path, _ := filepath.Abs(name) // The child has its parent's working directory.
		return path
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if opened, ok := in.paths[uint32(n.arguments[t.descriptor])]; ok {
		return filepath.Join(opened, name)
	}
	return ""
}

// readString reads a path from the memory of a thread. If it cannot, the result is empty.
func readString(thread uint32, address uint64) string {
	text := make([]byte, unix.PathMax)
	into := []unix.Iovec{{Base: &text[0]}}
	into[0].SetLen(len(text))
	// A read that meets the end of the thread's memory still returns what came before.
	_, _ = unix.ProcessVMReadv(int(thread), into, []unix.RemoteIovec{{Base: uintptr(address), Len: len(text)}}, 0)
	text, _, _ = bytes.Cut(text, []byte{0})
	return string(text)
}

// openFor carries out a child's openat, and returns the descriptor that it has been given.
func (in *interceptor) openFor(n notice, path string) (uint32, error) {
	// A child that was killed while it waited must not touch the files of its successor.
	if err := in.control(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&n.id)); err != nil {
		return 0, err
	}
	flags, mode := uint32(n.arguments[2]), uint32(n.arguments[3])
	own, err := unix.Open(path, int(flags)|unix.O_CLOEXEC, mode)
	if err != nil {
		return 0, err
	}
	defer unix.Close(own)
	descriptor, err := in.claimDescriptor(n.thread, path)
	if err != nil {
		return 0, err
	}
	h := handover{id: n.id, flags: unix.SECCOMP_ADDFD_FLAG_SETFD, from: uint32(own), to: descriptor, toOpen: flags & unix.O_CLOEXEC}
	return descriptor, in.control(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&h))
}

// claimDescriptor finds one in the high range that the child does not have. It asks
// the kernel too, since a close may be under way, or sockets may have reached the range.
func (in *interceptor) claimDescriptor(thread uint32, path string) (uint32, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for range in.end - in.first {
		descriptor := in.next
		in.next = in.first + (descriptor+1-in.first)%(in.end-in.first)
		_, taken := in.paths[descriptor]
		if _, err := os.Lstat(fmt.Sprintf("/proc/%d/fd/%d", thread, descriptor)); err != nil && !taken {
			in.paths[descriptor] = path
			return descriptor, nil
		}
	}
	return 0, unix.EMFILE
}

// control makes an ioctl on the listener. Its error is a unix.Errno.
func (in *interceptor) control(request uintptr, argument unsafe.Pointer) error {
	errno := unix.EBADF
	if conn, err := in.listener.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { // If the listener is closed, errno says so.
			for errno = unix.EINTR; errno == unix.EINTR; {
				_, _, errno = unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(argument))
			}
		})
	}
	if errno != 0 {
		return errno
	}
	return nil
}
