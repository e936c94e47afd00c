package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const dropTable = "[[fault]]\naction = 'drop'\nfor_s = 0.5\nwho = ['leader', 'follower1']\n"

func TestAFaultThatRepeatsBecomesOneForEachSpell(t *testing.T) {
	for keys, want := range map[string]string{
		"at_s = 1":                           "1s [leader follower1] ",
		"at_s = 1\nevery_s = 2\nuntil_s = 5": "1s [leader follower1] 3s [leader follower1] ",
		"at_s = 1\nevery_s = 2\nuntil_s = 6\nin_turns = true": "1s [leader] 3s [follower1] 5s [leader] ",
	} {
		var got string
		for _, f := range parse(t, dropTable+keys).Faults {
			got += fmt.Sprintf("%s %s ", time.Duration(f.At), f.Who)
		}
		if got != want {
			t.Errorf("%q gives %q, want %q", keys, got, want)
		}
	}
}

func TestAFaultCannotRepeatWithoutAClockAndAnEnd(t *testing.T) {
	for text, says := range map[string]string{
		dropTable + "at_s = 1\nin_turns = true":                "every_s: is missing",
		dropTable + "on = 'close'\nevery_s = 1\nuntil_s = 5":   "goes with at_s",
		dropTable + "at_s = 1\nevery_s = 1":                    "until_s: must say",
		dropTable + "at_s = 1\nevery_s = 0\nuntil_s = 5":       "more than 0",
		dropTable + "at_s = 1\nevery_s = 0.001\nuntil_s = 500": "at most",
		"[[fault]]\naction = 'drop'\nwho = 'honest1'":          "must name replicas",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q: got %v, want %q", text, err, says)
		}
	}
}
