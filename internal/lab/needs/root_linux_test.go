package needs

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANetworkOfATestsOwnIsNeverThatOfTheProcess(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // A new goroutine then takes over the thread of the last.
	network := func() string {
		name, err := os.Readlink("/proc/self/ns/net")
		if err != nil {
			t.Fatal(err)
		}
		return name
	}
	before := network()
	for range 200 {
		t.Run("", func(t *testing.T) {
			OwnNetwork(t)
			if unix.Gettid() == os.Getpid() {
				t.Error("the test runs on the main thread")
			}
		})
	}
	if after := network(); after != before {
		t.Errorf("the process has moved from %s to %s", before, after)
	}
}
