package replica

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheDisksAreGuardedByTheAmendedConstants(t *testing.T) { // bug 2648
	simulateCase(t, "one more seat", func(t *testing.T) {
		s := newDefaultStream(t, func(c *chain.Constants) { c.UnbondBlocks = 20 })
		before := s.metric(s.leader, "disk_needed_bytes")
		s.amend(nil)
		s.runUntil(func(b *chain.Block) bool { return b.Outcome.Amended.InForce.Since > 0 })
		s.await("a need for more room", func() bool { return s.metric(s.leader, "disk_needed_bytes") > before })
	})
}
