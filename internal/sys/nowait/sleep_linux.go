package nowait

import (
	"context"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Sleeper returns wait.For for one goroutine that sleeps hundreds of times a second. It holds a descriptor until ctx ends.
//
// One of Go's timers wakes the poller, the monitor and a spare thread. One of the kernel's wakes only the poller.
// But while every processor is busy, Go may take 10 ms to hear of it, as it does of a packet.
func Sleeper(ctx context.Context) func(time.Duration) bool {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return func(d time.Duration) bool { return wait.For(ctx, d) }
	}
	timer := os.NewFile(uintptr(fd), "timer")
	raw, _ := timer.SyscallConn()                        // It fails only for no file.
	context.AfterFunc(ctx, func() { _ = timer.Close() }) // It only has to end the wait.
	return func(d time.Duration) bool {
		due, set := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, false
		expired := func(fd uintptr) bool {
			if !set {
				_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&due)), 0, 0, 0)
				set = errno == 0
				return !set
			}
			var expiries uint64
			_, errno := call(unix.SYS_READ, fd, unsafe.Pointer(&expiries), 8)
			return errno != unix.EAGAIN
		}
		if d > 0 && (raw.Read(expired) != nil || !set) {
			return wait.For(ctx, d)
		}
		return ctx.Err() == nil
	}
}
