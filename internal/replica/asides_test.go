package replica

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Behind its gate it takes no word of Raft's, and no other follower can tell it who leads. See bug 472.
func TestARestartedFollowerThatReachesOnlyItsLeaderRelaysSeats(t *testing.T) {
	c, _ := startMeddled(t)
	leader, f := c.roles()
	f[0].stop()
	c.cut([2]*member{f[0], f[1]}, [2]*member{f[0], f[2]}, [2]*member{f[0], f[3]})
	c.start(f[0])
	c.ticksUntilClaimed(leader, f[0])
}

// The seat reaches one follower, whose tunnels the leader's link refuses. Its first detour is answered, and then
// loses what goes one way, though the two other ways are sound. See bug 473.
func TestADetourWhoseFirstLegLosesMovesIsGivenUp(t *testing.T) {
	for name, meddle := range map[string]meddling{
		"towards the leader": from(7, true, swallow),
		"towards the seat":   from(8, false, swallow),
	} {
		t.Run(name, func(t *testing.T) {
			legs := map[[2]*member]*atomic.Pointer[meddling]{}
			c, setMeddling := startMeddled(t, func(c *cluster) {
				for _, m := range c.members {
					for i, to := range c.members {
						legs[[2]*member{m, to}] = new(atomic.Pointer[meddling])
						m.cfg.Peers[i] = meddler(t, "kestrel-detour", m.cfg.Peers[i], legs[[2]*member{m, to}])
					}
				}
			})
			leader, f := c.roles()
			setMeddling(from(1, true, cutOff), leader, f[0])
			legs[[2]*member{f[0], f[1]}].Store(&meddle)
			c.ticksUntilClaimed(f[0], f[0])
		})
	}
}

// It can call every peer, and none can call it. So it is told nothing, and must ask. See bug 477.
func TestARestartedFollowerThatTakesNoCallsRelaysSeats(t *testing.T) {
	c, _ := startMeddled(t, nameTheCalls)
	leader, f := c.roles()
	f[0].stop()
	c.network.SetRule(func(from, to string) bool { return !strings.HasPrefix(from, callsOf) || to != f[0].name })
	c.start(f[0])
	c.ticksUntilClaimed(leader, f[0])
}

const callsOf = "the calls of "

// nameTheCalls lets a rule tell the calls that a replica makes to its peers from those that it takes.
func nameTheCalls(c *cluster) {
	for _, m := range c.members {
		for i, to := range c.members {
			var err error
			m.cfg.Peers[i], err = c.network.Link(callsOf+m.name, to.name, m.cfg.Peers[i])
			must(c.t, err)
		}
	}
}

// The seat reaches one follower, that one reaches a second, and only the second reaches the leader. Both are behind their gates. See bug 477.
func TestAFollowerThatWasOnlyToldOfItsLeaderPassesThatOnAndCarriesDetours(t *testing.T) {
	c, _ := startMeddled(t)
	leader, f := c.roles()
	f[0].stop()
	f[1].stop()
	rest := []*member{leader, f[2], f[3]}
	reachOnly := func(leader *member) {
		var cuts [][2]*member
		for _, m := range rest {
			if cuts = append(cuts, [2]*member{f[0], m}); m != leader {
				cuts = append(cuts, [2]*member{f[1], m})
			}
		}
		c.cut(cuts...)
	}
	reachOnly(leader)
	// The one link follows the lead, or an election would leave the seat three links from it.
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	cl := c.dial(leader)
	watching.Go(func() {
		for wait.For(c.ctx, 50*time.Millisecond) {
			if status, err := cl.Replica(c.ctx); err == nil && status.Leader != 0 {
				reachOnly(c.members[status.Leader-1])
			}
		}
	})
	c.start(f[0])
	c.start(f[1])
	c.ticksUntilClaimed(leader, f[0])
}
