package caller

import (
	"strings"
	"testing"
)

func TestAnExitStatusThatIsHiddenIsNotTakenForSuccess(t *testing.T) {
	stat := func(state, wchan, exitCode string) string {
		return "7 (a) Z b) " + state + strings.Repeat(" 0", 31) + " " + wchan + strings.Repeat(" 0", 16) + " " + exitCode + "\n"
	}
	for name, c := range map[string]struct {
		stat string
		want State
	}{
		"it succeeded":      {stat("Z", "1", "0"), Succeeded},
		"it was killed":     {stat("Z", "1", "9"), Failed},
		"it is hidden":      {stat("Z", "0", "0"), Ended},
		"it has not ended":  {stat("S", "1", "0"), Ended},
		"the text is short": {"7 (a) Z 1", Ended},
		"there is no text":  {"", Ended},
	} {
		if got := endIn([]byte(c.stat)); got != c.want {
			t.Errorf("%s: the state is %d, and should be %d", name, got, c.want)
		}
	}
}
