// Package needs skips a test that needs more than Go and a few minutes.
// tools/test ends with the reasons, so each is worded in one way.
package needs

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
)

// Long reports whether the long tests were asked for, with KESTREL_LONG=1. Searches then go further.
//
// The simulator then plays 100,000 random games, which alone took 15 minutes of processor time with GOGC=400
// (journal/simulator.md). How many more bugs the long tests find was not measured. They are off by default so that tools/test stays
// quick. .ci/long turns them on; do so too after changing what they cover.
func Long() bool { return os.Getenv("KESTREL_LONG") != "" }

// Time skips a test unless the long tests were asked for. .ci/long asks for them.
func Time(t testing.TB) {
	t.Helper()
	if !Long() {
		t.Skip("they are long; KESTREL_LONG=1 runs them")
	}
}

// RealClock skips a test under -short, as tools/test runs them. It is for a test that can fail if it does not get a core
// in time, because it runs real processes, or real sockets against a real clock.
func RealClock(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("they need a real clock; go test runs them without -short")
	}
}

// Cramped reports whether the quick tests are being run on a machine with few cores, where they must be quicker still.
func Cramped() bool { return !Long() && runtime.NumCPU() < 8 }

// TimeOrCores is Time for a test that adds nothing to the wait where there are cores to spare.
func TimeOrCores(t testing.TB) {
	t.Helper()
	if Cramped() {
		Time(t)
	}
}

// Program returns the path of an installed program. Without it the test is
// skipped. Under CI=true the test fails instead, since nobody reads the output
// of a run that passed.
//
// CI is unset by default, so that a developer need not install every program. Set it for any run that nobody reads, as .ci/run
// does. The gain was not measured, and no journal entry covers it.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err == nil {
		return path
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("this test needs the program %s: %v", name, err)
	}
	t.Skipf("%s is not installed; .ci/run names its Debian package", name)
	return ""
}
