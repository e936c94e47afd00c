// Package outside holds the outside check, which is written in Python. This file has `go test` run the check's own tests.
package outside

import (
	"os/exec"
	"testing"
)

func TestTheCrowdTakesNoTimeFromTheTimedClient(t *testing.T) {
	said, err := exec.CommandContext(t.Context(), "python3", "-B", "crowd_test.py").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}
