package drill

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/corewait"
)

// These read what Linux says of its scheduler. On another system they find that nobody has waited.

// waitsOf looks at each thread of some processes.
func waitsOf(pids ...int) waits {
	w := waits{}
	for thread, waited := range corewait.ByThread(pids...) {
		w[thread] = waited.Time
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
