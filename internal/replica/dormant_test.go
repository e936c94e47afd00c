package replica

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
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

// Bugs 2204 and 2013. The seats are played with their owners' own keys, unless the case names another.
func TestOnlyOwnersEndTheWaitAndOnlyAfterAnOutage(t *testing.T) {
	for name, test := range map[string]struct{ delegated, restored, waits bool }{
		"no key can have been replaced": {},
		"one can":                       {delegated: true, waits: true},
		"the operator says restored":    {restored: true, waits: true},
	} {
		simulateCase(t, name, func(t *testing.T) {
			s := newStream(t, func(c *chain.Constants) { c.Rules = chain.ProgressRules })
			s.connect(streamSeats - 1)
			if test.delegated {
				_, err := s.dial(s.leader).Deliver(s.ctx, s.sign(streamSeats-1, chain.Rekey{Key: account(streamUser)}))
				must(t, err)
				s.seats = append(s.seats, s.seatOf(streamUser, "liars", s.trueMove, func(c *seat.Config) { c.Owner = account(streamSeats - 1) }))
			} else {
				s.seats = append(s.seats, s.seatOf(streamSeats-1, "liars", s.trueMove))
			}
			if len(agreements(s.run(8))) == 0 {
				t.Fatal("a new chain is wary")
			}
			for _, m := range s.members {
				m.stop()
				m.cfg.Restored = test.restored
			}
			s.startAll()
			s.leader, s.followers = s.roles()
			window := s.genesis.Constants.Window
			blocks := s.run(int(window) + 8)
			said, agreed := heightsOf(blocks, func(r chain.Roll) bool { return len(r.Absent) == 0 }), agreements(blocks)
			if len(said) != 1 || len(agreed) == 0 || agreed[0] > said[0]+window != test.waits {
				t.Errorf("blocks %v tell of the outage, and the agreements are in %v", said, agreed)
			}
		})
	}
}
