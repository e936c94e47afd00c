package simnet

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
)

// Test is synctest.Test for whole daemons. A daemon may leave goroutines to the end of its process, such as
// one whose disk hangs, so those that are still waiting when the test has ended are abandoned.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer func() {
		// The runtime's error has no exported type.
		if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
			panic(cause)
		}
	}()
	synctest.Test(t, test)
}
