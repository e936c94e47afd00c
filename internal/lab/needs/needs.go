// Package needs is for tests that run a program which Go does not bring.
package needs

import (
	"os"
	"os/exec"
	"testing"
)

// Program returns the path of an installed program. Without it the test is
// skipped, and the README's test command lists it at the end. Under CI=true the
// test fails instead, since nobody reads the output of a run that passed.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err == nil {
		return path
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("this test needs the program %s: %v", name, err)
	}
	t.Skipf("NOT TESTED: the program %s is not installed; .ci/run names its Debian package", name)
	return ""
}
