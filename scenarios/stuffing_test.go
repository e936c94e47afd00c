package scenarios_test

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestStuffingFillsTheGameLane(t *testing.T) {
	needs.Time(t)
	bug := known.Bug(t, 1602)
	r, _, _ := play(t, "stuffing.toml")
	for _, v := range r.Violations {
		if strings.HasPrefix(v.Evidence, "full_blocks ") {
			bug.Errorf("%v", v)
		} else {
			t.Error(v)
		}
	}
}
