package uplink

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
)

func TestAReplicaWithANarrowLinkSaysSoAtItsStart(t *testing.T) {
	for mbit, warns := range map[int]bool{0: false, 999: true, 1000: false} {
		var log strings.Builder
		cfg := Config{SeatListen: "0.0.0.0:7701", SeatMbit: mbit, Peers: make([]string, 5)}
		cfg.Defences, cfg.Log = new(defence.List), slog.New(slog.NewTextHandler(&log, nil))
		must(t, cfg.CheckMachine(chain.Reference()))
		if strings.Contains(log.String(), "seat_mbit is") != warns {
			t.Errorf("with %d Mbit/s it logs %q", mbit, log.String())
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
