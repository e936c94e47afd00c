package replica

import (
	"log/slog"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestConsentToALossCountsOnceUntilItIsTakenOutAndGivenAgain(t *testing.T) {
	dirs := []string{t.TempDir(), t.TempDir() + "/new"}
	start := func(dataDir string, after, want uint64) lossConsent {
		t.Helper()
		c := newLossConsent(Config{DataDir: dataDir, AcceptLossAfter: after}, chain.ID{1}, dirs)
		if got := c.unused(slog.New(slog.DiscardHandler)); got != want {
			t.Errorf("with the setting %d, it accepts a loss after %d, and not %d", after, got, want)
		}
		return c
	}
	start("a", 7, 7) // The ledger does not go on in this start.
	must(t, start("a", 7, 7).spend())
	must(t, start("a", 7, 0).spend())
	start("b", 7, 7)
	start("b", 0, 0)
	start("a", 7, 0)
	start("a", 0, 0)
	must(t, start("a", 7, 7).spend())
	start("a", 70, 70)
}
