package scenario

import (
	"strings"
	"testing"
)

func TestEachKindOfChainRefusesTheKeysOfTheOther(t *testing.T) {
	const continuous = "preset = 'continuous'\nload.phase = { for_s = 1, per_s = 1 }\n"
	for text, want := range map[string]string{
		"[[seats]]\ncount = 1":                                "line 1: seats: needs preset",
		"[[attack]]\n[[attack]]\nat_s = 4":                    "line 3: attack[2].at_s: needs preset",
		"attack.tactics = 'endorse'":                          "endorse is not played",
		"preset = 'continuous'":                               "load.phase: is missing",
		"fault = { at_s = 1, on = 'close' }":                  "takes the place of on",
		continuous + "epochs = 2":                             "line 3: epochs: is for an hourly chain",
		continuous + "load.burst_s = 2":                       "load.burst_s: is for an hourly chain",
		continuous + "seats = { count = 1, does = 'late' }":   "seats[1].lag_s",
		continuous + "seats = { count = 1, in_turns = true }": "needs every_s",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, not %q", text, err, want)
		}
	}
}
