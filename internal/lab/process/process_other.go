//go:build !linux

package process

import (
	"errors"
	"runtime"
	"syscall"
)

var errNotLinux = errors.New("only Linux can do this")

func attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// onMainThread does not matter here, since no thread is changed.
func onMainThread() bool { return false }

func prepareThread(o Options) error {
	if len(o.Cores) > 0 || o.Disk != nil {
		return errNotLinux
	}
	return nil
}

// Cores lists the cores on which this process may run.
func Cores() ([]int, error) { return nil, errNotLinux }

func confine(int, []int) error { return errNotLinux }

func liveUsage(int) (Usage, bool) { return Usage{}, false }

// Frozen reports false, since only Linux is asked.
func Frozen(int) bool { return false }

// Processor names this machine's processor.
func Processor() string { return runtime.GOARCH }
