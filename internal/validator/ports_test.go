package validator_test

import (
	"fmt"
	"strings"
	"testing"
)

// Bug 2071.
func TestSaysThatADefenceIsOffIfTheLedgerHasMoreReplicasThanItHasPorts(t *testing.T) {
	play(t, func(w *world) {
		for ports, off := range map[int]int{5: 0, 3: 1} {
			o, _ := w.options()
			o.Seat.Ports = o.Seat.Ports[:ports]
			p := w.start(o)
			w.blocks(2)
			if line := fmt.Sprintln(`kestrel_defence_off{defence="paths"}`, off); !strings.Contains(w.get(p, "/metrics").Body.String(), line) {
				w.Errorf("with %d ports the metrics lack %s", ports, line)
			}
			w.must(p.Stop())
		}
	})
}
