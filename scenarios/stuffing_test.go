package scenarios_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestStuffingFillsTheGameLane(t *testing.T) {
	needs.Time(t)
	r, _, _ := play(t, "stuffing.toml")
	for _, v := range r.Violations {
		t.Error(v)
	}
}
