package echo

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// A replica must be able to catch up over 1 Mbit/s. No probe to it has come back, and the leader's own link is a gigabit.
func TestProbesLeaveRoomOnAFollowersThinLink(t *testing.T) {
	bug := known.Bug(t, 98)
	p := New(Config{Peers: make([]string, 5), LinkRate: 125e6})
	p.Lead(true)
	bits := 8 * largest / p.gap().Seconds() / float64(len(p.peers))
	if bits >= 1e6 {
		bug.Errorf("each follower is sent %.0f bits of probes a second", bits)
	}
}
