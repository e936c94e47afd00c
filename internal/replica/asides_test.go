package replica

import (
	"sync/atomic"
	"testing"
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
