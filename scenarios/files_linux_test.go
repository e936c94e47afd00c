package scenarios_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// For 10 s no replica can open one more file or socket, whatever has taken them all.
func TestReplicasOutlastAShortageOfOpenFiles(t *testing.T) {
	needs.Time(t)
	f := found(t, "127.0.0.1")
	var usual unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	allow := func(files uint64) {
		for _, p := range f.processes {
			_ = unix.Prlimit(p.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: usual.Max}, nil) // It fails for one that has ended.
		}
	}
	before := f.height(t)
	allow(3)
	time.Sleep(10 * time.Second)
	allow(usual.Cur)
	f.noneHasEnded(t)
	if t.Failed() {
		return
	}
	for i, address := range f.public {
		f.ledger = must(client.Dial([]string{address}, client.WithRoots(f.roots)))
		for deadline := time.Now().Add(30 * time.Second); f.height(t) < before+8; time.Sleep(200 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("replica %d has no new blocks", i+1)
			}
		}
	}
	f.noneHasEnded(t)
}
