package daemon

import (
	"runtime"
	"testing"
)

func TestEveryDaemonExportsItsWaitsForACore(t *testing.T) {
	families, err := NewRegistry().Gather()
	for _, family := range families {
		if family.GetName() == "kestrel_core_wait_seconds" {
			if family.Metric[0].Summary.GetSampleCount() == 0 && runtime.GOOS == "linux" {
				t.Error("a process that is running has never been given a core")
			}
			return
		}
	}
	t.Errorf("there is no such metric (%v)", err)
}
