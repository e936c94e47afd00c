package replica

import (
	"log/slog"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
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

// The file still has the setting, and the same backup is restored in a container that has none of the first one's records.
func TestConsentToALossCountsOnceThoughTheMachineIsReplaced(t *testing.T) {
	bug, cfg := known.Bug(t, 423), Config{DataDir: "a", AcceptLossAfter: 7}
	must(t, newLossConsent(cfg, chain.ID{1}, []string{t.TempDir()}).spend())
	if after := newLossConsent(cfg, chain.ID{1}, []string{t.TempDir()}).unused(slog.New(slog.DiscardHandler)); after != 0 {
		bug.Errorf("it accepts a second loss after entry %d", after)
	}
}

func TestConsentToALossCountsOnceThoughTheDiskAndTheAddressAreNew(t *testing.T) { // bug 423
	dirs, log := []string{t.TempDir()}, slog.New(slog.DiscardHandler)
	must(t, consentOf(Config{DataDir: "a", PeerListen: ":1", AcceptLossAfter: 7}, chain.ID{1}, 1, dirs).spend())
	moved := Config{DataDir: "b", PeerListen: ":2", AcceptLossAfter: 7}
	if consentOf(moved, chain.ID{1}, 1, dirs).unused(log) != 0 {
		t.Error("it accepts a second loss")
	}
	if consentOf(moved, chain.ID{1}, 2, dirs).unused(log) != 7 {
		t.Error("another replica's consent is ignored")
	}
	consentOf(Config{DataDir: "b", PeerListen: ":2"}, chain.ID{1}, 1, dirs).unused(log)
	if consentOf(moved, chain.ID{1}, 1, dirs).unused(log) != 7 {
		t.Error("consent that was taken out and given again is ignored")
	}
}
