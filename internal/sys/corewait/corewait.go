// Package corewait reads from Linux's scheduler how long a process's threads were ready to run, but had no core.
// On another system it finds that none has waited. Time that a hypervisor takes from a running thread does not show.
package corewait

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// ByThread is how long each thread of some processes has waited, by its id. A process that has ended has none.
func ByThread(pids ...int) map[string]time.Duration {
	waits := map[string]time.Duration{}
	for _, pid := range pids {
		dir := fmt.Sprintf("/proc/%d/task", pid)
		threads, _ := os.ReadDir(dir)
		for _, thread := range threads {
			text, _ := os.ReadFile(filepath.Join(dir, thread.Name(), "schedstat"))
			var ran, waited time.Duration
			if _, err := fmt.Sscan(string(text), &ran, &waited); err == nil {
				waits[thread.Name()] = waited
			}
		}
	}
	return waits
}

// Total adds up the waits of a process's threads, and does not fall when one of them ends. It is safe for concurrent use.
type Total struct {
	mu   sync.Mutex
	last map[string]time.Duration
	sum  time.Duration
}

// Update takes what ByThread says now, and returns the total.
func (t *Total) Update(waits map[string]time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(waits) == 0 { // They could not be read, and must not all count again when they can.
		return t.sum
	}
	for thread, waited := range waits {
		t.sum += max(waited-t.last[thread], 0)
	}
	t.last = waits
	return t.sum
}
