package needs

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// Go ends the thread of a goroutine that returns while locked to it, unless that is the
// process's main thread. That one lives on, and /proc/self describes its namespace. Keeping
// it for the main goroutine means that no test ever runs on it.
func init() { runtime.LockOSThread() }

// Root skips a test unless it may make network namespaces. Under CI=true the test fails instead.
func Root(t testing.TB) {
	t.Helper()
	made := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, and the namespace with it.
		made <- unix.Unshare(unix.CLONE_NEWNET)
	}()
	err := <-made
	if err == nil {
		return
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("this test needs root, to make a network namespace: %v", err)
	}
	t.Skip("they need root, to make network namespaces")
}

// OwnNetwork moves the test's goroutine into an empty network namespace. The sockets that
// it opens and the programs that it starts are there, but not those of other goroutines.
func OwnNetwork(t testing.TB) {
	t.Helper()
	Root(t)
	runtime.LockOSThread() // The thread ends with the test, and the namespace with it.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Fatalf("making a network namespace: %v", err)
	}
}
