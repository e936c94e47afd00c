package setup

import (
	"errors"
	"os"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica"
)

func TestAContinuousChainIsNotFounded(t *testing.T) {
	dir := t.TempDir()
	_, _, err := Init(dir, Plan{Constants: chain.ReferenceContinuous()}, Layout{})
	if files, _ := os.ReadDir(dir); !errors.Is(err, replica.ErrContinuous) || len(files) > 0 {
		t.Fatalf("it says %v, and wrote %v", err, files)
	}
}
