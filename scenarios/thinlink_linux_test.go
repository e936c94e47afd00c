package scenarios_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestAWipedReplicaBehindALinkOfOneMegabitIsSoonSound(t *testing.T) {
	needs.Time(t)
	if os.Geteuid() != 0 {
		t.Skip("it needs root, to make network namespaces")
	}
	bug, script := known.Bug(t, 701), exec.CommandContext(t.Context(), "tools/peerfaults/thin-link")
	script.Dir, script.Env = "..", append(os.Environ(), "RUN="+t.TempDir())
	switch said, err := script.CombinedOutput(); {
	case strings.Contains(string(said), "FAIL: after 45 s"):
		bug.Errorf("%s", said)
	case err != nil:
		t.Errorf("%v\n%s", err, said)
	}
}
