package drill

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// These read what Linux says of its scheduler. On another system they find that nobody has waited.

// waitsOf looks at each thread of some processes. One that has ended has none.
func waitsOf(pids ...int) waits {
	w := waits{}
	for _, pid := range pids {
		dir := fmt.Sprintf("/proc/%d/task", pid)
		threads, _ := os.ReadDir(dir)
		for _, thread := range threads {
			text, _ := os.ReadFile(filepath.Join(dir, thread.Name(), "schedstat"))
			var ran, waited time.Duration
			if _, err := fmt.Sscan(string(text), &ran, &waited); err == nil {
				w[thread.Name()] = waited
			}
		}
	}
	return w
}

// idleTime is how long some cores have had nothing to run, in all.
func idleTime(cores []int) (idle time.Duration) {
	text, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(text)) {
		name, counts, _ := strings.Cut(line, " ")
		if core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && slices.Contains(cores, core) {
			var user, nice, system, halted, awaitingDisk time.Duration
			_, _ = fmt.Sscan(counts, &user, &nice, &system, &halted, &awaitingDisk) // The format is fixed.
			idle += (halted + awaitingDisk) * 10 * time.Millisecond
		}
	}
	return idle
}

// ownCPU is the processor time of this process, without its children's.
func ownCPU() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It fails only for wrong arguments.
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
