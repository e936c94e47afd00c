package corewait

import "testing"

func TestTheTotalCountsEachWaitOnceThoughThreadsComeAndGo(t *testing.T) {
	var total Total
	for i, step := range []struct {
		threads map[string]Waits
		want    Waits
	}{
		{map[string]Waits{"a": {5, 50}, "b": {1, 10}}, Waits{6, 60}},
		{map[string]Waits{"a": {7, 70}, "c": {2, 20}}, Waits{10, 100}},
		{nil, Waits{10, 100}},
		{map[string]Waits{"a": {8, 80}, "c": {2, 20}}, Waits{11, 110}},
	} {
		if got := total.Update(step.threads); got != step.want {
			t.Errorf("step %d: the total is %v, want %v", i, got, step.want)
		}
	}
}
