package process

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// attributes give a child a group of its own, so that Ctrl-C reaches only the
// parent, and have the kernel kill it when the parent dies.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func onMainThread() bool { return unix.Gettid() == os.Getpid() }

func prepareThread(o Options) error {
	if len(o.Cores) > 0 {
		if err := unix.SchedSetaffinity(0, coreSet(o.Cores)); err != nil {
			return fmt.Errorf("holding a process to cores %v: %w", o.Cores, err)
		}
	}
	if o.Disk != nil {
		return intercept(*o.Disk)
	}
	return nil
}

func coreSet(cores []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return &set
}

// Cores lists the cores on which this process may run.
func Cores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

func confine(pid int, cores []int) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return err
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if err := unix.SchedSetaffinity(id, coreSet(cores)); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// clockTick is the unit of times in /proc, on every architecture.
const clockTick = 10 * time.Millisecond

func liveUsage(pid int) (Usage, bool) {
	dir := "/proc/" + strconv.Itoa(pid)
	stat, err := os.ReadFile(dir + "/stat")
	if err != nil {
		return Usage{}, false
	}
	// The command's name may hold spaces, so fields are counted from its end.
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	user, _ := strconv.Atoi(fields[11])
	system, _ := strconv.Atoi(fields[12])
	peak, _ := strconv.ParseUint(strings.TrimSuffix(procField(dir+"/status", "VmHWM"), " kB"), 10, 64)
	written, _ := strconv.ParseUint(procField(dir+"/io", "write_bytes"), 10, 64)
	return Usage{time.Duration(user+system) * clockTick, peak << 10, written}, true
}

// Frozen reports whether the kernel says that a signal has stopped a process.
func Frozen(pid int) bool {
	return strings.HasPrefix(procField(fmt.Sprintf("/proc/%d/status", pid), "State"), "T")
}

// Processor names this machine's processor.
func Processor() string { return procField("/proc/cpuinfo", "model name") }

// procField finds the line "name: value" in a file.
func procField(path, name string) string {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if key, value, ok := strings.Cut(line, ":"); ok && strings.TrimSpace(key) == name {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
