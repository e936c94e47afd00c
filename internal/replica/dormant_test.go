package replica

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Bug 2106.
func TestANewLeaderWakesNoDormantSeat(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStream(t)
		s.connect(streamSeats - 1)
		if len(agreements(s.run(int(s.genesis.Constants.DormantTicks)+12))) == 0 {
			t.Fatal("the dead seat has not become dormant")
		}
		s.leader.stop()
		s.leader = s.followers[0]
		blocks := s.run(10)
		listed := heightsOf(blocks, func(r chain.Roll) bool { return slices.Equal(r.Absent, []chain.Account{streamSeats - 1}) })
		if len(listed) < len(blocks) || len(agreements(blocks[4:])) == 0 {
			t.Errorf("blocks %v list just the dead seat, and the agreements are in %v", listed, agreements(blocks))
		}
	})
}

// Bugs 2013 and 2420. Old disks may name an owner whose key has since been stolen.
func TestNoOwnersWordEndsTheWaitAfterAnOutage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStream(t)
		s.connect(streamSeats)
		s.run(4)
		for _, m := range s.members {
			m.stop()
		}
		s.startAll()
		s.leader, s.followers = s.roles()
		window := s.genesis.Constants.Window
		blocks := s.run(2)
		for owner := range streamSeats {
			_, err := s.dial(s.leader).Deliver(s.ctx, s.sign(owner, chain.Rekey{Key: account(owner)}))
			must(t, err)
		}
		blocks = append(blocks, s.run(int(window)+10)...)
		said, agreed := heightsOf(blocks, func(r chain.Roll) bool { return r.Restored }), agreements(blocks)
		if len(said) != 1 || len(agreed) == 0 || agreed[0] <= said[0]+window {
			t.Errorf("blocks %v tell of the outage, and the agreements are in %v", said, agreed)
		}
	})
}
