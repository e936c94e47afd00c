package scenarios_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestAWipedReplicaBehindALinkOfOneMegabitIsSoonSound(t *testing.T) {
	needs.Time(t)
	if os.Geteuid() != 0 {
		t.Skip("it needs root, to make network namespaces")
	}
	script := exec.CommandContext(t.Context(), "tools/peerfaults/thin-link")
	script.Dir, script.Env = "..", append(os.Environ(), "RUN="+t.TempDir())
	if said, err := script.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, said)
	}
}
