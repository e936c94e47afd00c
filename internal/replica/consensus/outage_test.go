package consensus

import "testing"

// The others may elect a leader between two reports of one round. Its first entry is no block.
func TestAGateThatIsLateAtTheFoundingSeesNoOutage(t *testing.T) { // bug 2162
	for entries, outages := range map[uint64]uint64{1: 0, 2: 1} {
		probing(t, func(c *core) {
			for range 2 {
				p := c.currentProbe()
				c.takeReport(1, report{Probe: p, Nonce: 1})
				c.takeReport(2, report{Probe: p, Nonce: 2, Term: 1, Open: true, Last: Position{Term: 1, Index: entries}})
			}
			if got := (Position{Term: c.gate.goal.term}).Outages(); got != outages {
				t.Errorf("after %d entries it counts %d outages", entries, got)
			}
		})
	}
}
