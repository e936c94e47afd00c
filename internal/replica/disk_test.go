package replica

import (
	"log/slog"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAFullDiskIsNamedInTheLog(t *testing.T) {
	m := startCluster(t, 1, testConstants()).members[0]
	full := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	var said strings.Builder
	err := run(t.Context(), m.cfg, environment{full, net.Listen}, slog.New(slog.NewTextHandler(&said, nil)))
	if err == nil || !strings.Contains(said.String(), "the disk is full") {
		t.Fatalf("it ended with %v, and logged %q", err, &said)
	}
}
