package validator

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

var garbage []byte

func gcMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// It runs in a process of its own, since it changes the collector's settings for good.
func TestASmallHeapIsSeldomCollectedAndALargeOneGrowsLittle(t *testing.T) {
	needs.RealClock(t)
	const child = "KESTREL_TEST_COLLECTOR"
	if os.Getenv(child) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		command.Env = append(os.Environ(), child+"=1")
		out, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	LimitProcess(2, 0)
	before := gcMetric("/gc/cycles/total:gc-cycles")
	for range 128 {
		garbage = make([]byte, 1<<20)
	}
	cycles := gcMetric("/gc/cycles/total:gc-cycles") - before
	if cycles > 4 {
		t.Errorf("128 MiB of garbage took %d collections", cycles)
	}

	garbage = make([]byte, 256<<20)
	for gcMetric("/gc/gogc:percent") != leastGCPercent { // The process's time limit ends this if nothing else does.
		runtime.GC()
		time.Sleep(time.Millisecond)
	}
}

// The pace is set by a goroutine that runs some time after each collection. Here it never does, while 300 MiB become live (bug 260).
func TestAHeapThatGrowsBeforeItsPaceIsSetAgainStaysSmall(t *testing.T) {
	needs.RealClock(t)
	const child = "KESTREL_TEST_COLLECTOR"
	if os.Getenv(child) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		command.Env = append(os.Environ(), child+"=1", "GOMAXPROCS=2")
		out, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	stuck := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(struct{}) {
		close(stuck)
		time.Sleep(time.Hour)
	}, struct{}{})
	runtime.GC()
	<-stuck
	LimitProcess(2, 1900)
	garbage = make([]byte, 300<<20)
	runtime.GC()
	if goal := gcMetric("/gc/heap/goal:bytes") >> 20; goal > 600 {
		t.Errorf("with 300 MiB live, the heap may grow to %d MiB", goal)
	}
}
