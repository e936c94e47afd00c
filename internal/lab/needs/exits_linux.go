package needs

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

// ExitStatuses skips a test unless the system tells one process how another has ended, though that is not its child.
func ExitStatuses(t testing.TB) {
	t.Helper()
	child := exec.Command("true")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	fd, err := unix.PidfdOpen(child.Process.Pid, 0)
	_ = child.Wait() // Only its end matters.
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if err == nil {
		defer unix.Close(fd)
		err = unix.IoctlPidfdInfo(fd, &info)
	}
	if err != nil || info.Mask&unix.PIDFD_INFO_EXIT == 0 {
		t.Skip("they need Linux 6.15 or later")
	}
}
