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

// Waits is how many times a thread has been given a core, and how long it waited for those in all.
type Waits struct {
	Count int64
	Time  time.Duration
}

// ByThread has the waits of each thread of some processes, by its id. A process that has ended has none.
func ByThread(pids ...int) map[string]Waits {
	all := map[string]Waits{}
	for _, pid := range pids {
		dir := fmt.Sprintf("/proc/%d/task", pid)
		threads, _ := os.ReadDir(dir)
		for _, thread := range threads {
			text, _ := os.ReadFile(filepath.Join(dir, thread.Name(), "schedstat"))
			var ran time.Duration
			var w Waits
			if _, err := fmt.Sscan(string(text), &ran, &w.Time, &w.Count); err == nil {
				all[thread.Name()] = w
			}
		}
	}
	return all
}

// Total adds up the waits of a process's threads, and does not fall when one of them ends. It is safe for concurrent use.
type Total struct {
	mu   sync.Mutex
	last map[string]Waits
	sum  Waits
}

// Update takes what ByThread says now, and returns the total.
func (t *Total) Update(threads map[string]Waits) Waits {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(threads) == 0 { // They could not be read, and must not all count again when they can.
		return t.sum
	}
	for thread, w := range threads {
		t.sum.Count += max(w.Count-t.last[thread].Count, 0)
		t.sum.Time += max(w.Time-t.last[thread].Time, 0)
	}
	t.last = threads
	return t.sum
}
