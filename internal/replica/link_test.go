package replica

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestAReplicaWithANarrowLinkSaysSoAtItsStart(t *testing.T) {
	for mbit, warns := range map[int]bool{0: false, 999: true, 1000: false} {
		var log strings.Builder
		r := newReplica(5, slog.New(slog.NewTextHandler(&log, nil)))
		r.constants = chain.Reference()
		must(t, r.checkMachine(Config{SeatListen: "0.0.0.0:7701", SeatMbit: mbit, Peers: make([]string, 5)}))
		if strings.Contains(log.String(), "seat_mbit is") != warns {
			t.Errorf("with %d Mbit/s it logs %q", mbit, log.String())
		}
	}
}
