package corewait

import (
	"testing"
	"time"
)

func TestTheTotalCountsEachWaitOnceThoughThreadsComeAndGo(t *testing.T) {
	var total Total
	for i, step := range []struct {
		waits map[string]time.Duration
		want  time.Duration
	}{
		{map[string]time.Duration{"a": 5, "b": 1}, 6},
		{map[string]time.Duration{"a": 7, "c": 2}, 10},
		{nil, 10},
		{map[string]time.Duration{"a": 8, "c": 2}, 11},
	} {
		if got := total.Update(step.waits); got != step.want {
			t.Errorf("step %d: the total is %d, want %d", i, got, step.want)
		}
	}
}
