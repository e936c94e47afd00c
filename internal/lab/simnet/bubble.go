package simnet

import (
	"fmt"
	"regexp"
	"runtime"
	"runtime/metrics"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// Test is synctest.Test for whole daemons. A daemon may leave goroutines to the end of its process, such as
// one whose disk hangs, so those that are still waiting when the test has ended are abandoned.
//
// If the clock stops for good, because a mutex is held by a goroutine that waits for time to pass, it panics and names the mutex.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer func() {
		// The runtime's error has no exported type.
		if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
			panic(cause)
		}
	}()
	bubble, ended := make(chan string, 1), make(chan struct{})
	defer close(ended)
	go func() { watchClock(t.Name(), <-bubble, ended) }()
	synctest.Test(t, func(t *testing.T) {
		bubble <- regexp.MustCompile(`synctest bubble \d+]`).FindString(stacks(false))
		// A client's watch on its replica ends a moment after its last call. If it were abandoned, it would keep every disk of the test in memory.
		t.Cleanup(func() { time.Sleep(10 * time.Second) })
		test(t)
	})
}

// watchClock looks at a bubble's goroutines now and then. One that only lacks a core is runnable, so a busy machine cannot set it off.
func watchClock(test, bubble string, ended <-chan struct{}) {
	const pause = time.Minute
	for before := ""; ; {
		started := goroutinesStarted()
		select {
		case <-ended:
			return
		case <-time.After(pause):
		}
		// A look stops every test in the process for seconds. A stopped clock stays so, and can wait until the others have ended.
		if goroutinesStarted() != started {
			continue
		}
		now := stuckOnMutexes(stacks(true), bubble)
		if now != "" && now == before {
			panic(fmt.Sprintf("%s: the simulated clock has stopped, since these goroutines wait for a mutex:\n\n%s", test, now))
		}
		before = now
	}
}

func goroutinesStarted() uint64 {
	count := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(count)
	return count[0].Value.Uint64()
}

// stuckOnMutexes returns the stacks of a bubble's goroutines that wait for a mutex, or nothing if any other can go on by itself.
func stuckOnMutexes(dump, bubble string) (stuck string) {
	for stack := range strings.SplitSeq(dump, "\n\n") {
		state, calls, _ := strings.Cut(stack, "\n")
		switch {
		case !strings.Contains(state, bubble) || strings.Contains(state, "(durable)"):
		case strings.Contains(state, "Mutex"):
			stuck += calls + "\n\n"
		default:
			return ""
		}
	}
	return stuck
}

func stacks(all bool) string {
	for size := 1 << 16; ; size *= 4 {
		buffer := make([]byte, size)
		if n := runtime.Stack(buffer, all); n < size {
			return string(buffer[:n])
		}
	}
}
