package consensus

import "testing"

// The others may elect a leader, and make a block, between two reports of one round. An empty log that nobody has vouched for was lost.
func TestAGateThatIsLateAtTheFoundingSeesNoOutage(t *testing.T) { // bug 2162
	for vouched, outages := range map[bool]uint64{true: 0, false: 1} {
		probing(t, func(c *core) {
			c.log.vouched = vouched
			for range 2 {
				p := c.currentProbe()
				c.takeReport(1, report{Probe: p, Nonce: 1})
				c.takeReport(2, report{Probe: p, Nonce: 2, Term: 1, Open: true, Last: Position{Term: 1, Index: 2}})
			}
			if got := (Position{Term: c.gate.goal.term}).Outages(); got != outages {
				t.Errorf("that its log is vouched for is %t, and it counts %d outages", vouched, got)
			}
		})
	}
}
