package replica

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
)

func TestTheRunbookAsksForTheDiskThatTheConstantsNeed(t *testing.T) { // bug 50
	runbook, err := os.ReadFile("../../docs/runbook.md")
	must(t, err)
	continuous := chain.ReferenceContinuous()
	continuous.Rules = chain.KnownRules
	for phrase, c := range map[string]chain.Constants{`Give each replica (\d+) GB`: continuous, `or (\d+) on an hourly chain`: chain.Reference()} {
		advice := regexp.MustCompile(phrase).FindSubmatch(runbook)
		if advice == nil {
			t.Fatalf("the runbook does not say %q", phrase)
		}
		asked, _ := strconv.ParseFloat(string(advice[1]), 64)
		if needed := applied.DefaultRetention.MostBytes(c) / 1e9; asked < needed || asked > 1.25*needed {
			t.Errorf("the runbook asks for %.0f GB, and the default retention needs %.0f", asked, needed)
		}
	}
}

type diskOfSize struct {
	vfs.FS
	bytes uint64
}

func (d diskOfSize) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.bytes, TotalBytes: d.bytes}, nil
}

func TestAReplicaSaysOnceThatItsEmptyDiskIsTooSmall(t *testing.T) {
	for size, want := range map[uint64]int{600e9: 1, 7000e9: 0} {
		synctest.Test(t, func(t *testing.T) {
			var said bytes.Buffer
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			needed, log := applied.DefaultRetention.MostBytes(chain.Reference()), slog.New(slog.NewTextHandler(&said, nil))
			must(t, newMetrics().keepMeasuringSpace(ctx, diskOfSize{bytes: size}, "/data", needed, log))
			if got := strings.Count(said.String(), "could fill this disk"); got != want {
				t.Errorf("with %d bytes it warned %d times", size, got)
			}
		})
	}
}
