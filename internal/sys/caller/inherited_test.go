package caller

import (
	"os/exec"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// The keeper of an order knows timeout only by a pidfd that it has inherited, and puts the order back only if that has Failed.
func TestAnInheritedPidfdShowsAFailureThatNobodyHasWaitedFor(t *testing.T) {
	needs.RealClock(t)
	child := exec.Command("sh", "-c", "exit 124")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer child.Wait() //nolint:errcheck // It fails on purpose.
	opened, err := Open(child.Process.Pid)
	if err != nil {
		t.Skipf("the system has no pidfds: %v", err)
	}
	defer opened.Close()
	for opened.State() == Running {
		time.Sleep(time.Millisecond)
	}
	if state := opened.State(); state != Failed {
		t.Fatalf("even with its number, its state is %v", state)
	}
	inherited := Process{File: opened.File}
	if state := inherited.State(); state != Failed {
		t.Errorf("without its number, its state is %v", state)
	}
}
