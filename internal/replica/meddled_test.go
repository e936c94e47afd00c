package replica

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// meddling is what a path does to a piece of a link. It returns what to pass on, or false to end the connection.
// The two ends speak in turns, and the caller has the odd ones. The handshake is over by turn 5.
type meddling func(turn int64, up bool, piece []byte) ([]byte, bool)

// meddler returns an address that leads to another. It leaves alone each connection that is no link.
func meddler(t *testing.T, to string, meddle *atomic.Pointer[meddling]) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			var isLink atomic.Bool
			var turn atomic.Int64
			pass := func(from, to net.Conn, up bool) {
				defer to.Close()
				buffer := make([]byte, 64<<10)
				for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
					piece, goOn := buffer[:n], true
					if bytes.Contains(piece, []byte("kestrel-link")) {
						isLink.Store(true)
					}
					if last := turn.Load(); (last%2 == 1) != up {
						turn.CompareAndSwap(last, last+1)
					}
					if m := meddle.Load(); m != nil && isLink.Load() {
						piece, goOn = (*m)(turn.Load(), up, piece)
					}
					if !goOn {
						from.Close()
						return
					}
					_, _ = to.Write(piece)
				}
			}
			go pass(near, far, true)
			go pass(far, near, false)
		}
	}()
	return listener.Addr().String()
}

// from lets a link's first turns pass, and then does harm to what goes one way.
func from(first int64, up bool, harm func([]byte) ([]byte, bool)) meddling {
	return func(turn int64, goesUp bool, piece []byte) ([]byte, bool) {
		if turn < first || goesUp != up {
			return piece, true
		}
		return harm(piece)
	}
}

func swallow([]byte) ([]byte, bool) { return nil, true }
func cutOff([]byte) ([]byte, bool)  { return nil, false }

func spoil(piece []byte) ([]byte, bool) {
	piece[len(piece)-1]++
	return piece, true
}

func holdBack(piece []byte) ([]byte, bool) {
	time.Sleep(time.Second)
	return piece, true
}

// startMeddled starts five replicas, and returns once an epoch has closed. The function has a path meddle with the links that some of them dial to another.
// Any preparations come just before the start.
func startMeddled(t *testing.T, preparations ...func(*cluster)) (*cluster, func(m meddling, to *member, from ...*member)) {
	t.Parallel()
	constants := testConstants()
	constants.BlockTime, constants.EpochBlocks = chain.Duration(200*time.Millisecond), 1
	g := testGenesis(t, constants)
	c := newCluster(t, g, certify(t, g, 5))
	paths := map[[2]*member]*atomic.Pointer[meddling]{}
	for _, m := range c.members {
		for i, to := range c.members {
			paths[[2]*member{m, to}] = new(atomic.Pointer[meddling])
			m.cfg.Peers[i] = meddler(t, m.cfg.Peers[i], paths[[2]*member{m, to}])
		}
	}
	for _, prepare := range preparations {
		prepare(c)
	}
	c.startAll()
	_, err := c.dial().Deliver(c.ctx, c.sign(1, chain.Withdraw{To: account(1), Amount: 1}))
	must(t, err)
	return c, func(meddle meddling, to *member, from ...*member) {
		for _, m := range from {
			paths[[2]*member{m, to}].Store(&meddle)
		}
	}
}

// startHarmed is startMeddled with a function that meddles whichever end has dialled.
func startHarmed(t *testing.T, preparations ...func(*cluster)) (*cluster, func(m meddling, one *member, others ...*member)) {
	c, setMeddling := startMeddled(t, preparations...)
	return c, func(meddle meddling, one *member, others ...*member) {
		setMeddling(meddle, one, others...)
		for _, m := range others {
			setMeddling(meddle, m, one)
		}
	}
}

// ticksUntilClaimed has the seat claim, and fails the test if that takes more than the budget for censorship.
// The seat is told of the given replicas, or of all.
func (c *cluster) ticksUntilClaimed(witness *member, known ...*member) (ticks uint64) {
	start := c.status().Height
	c.newPlayer(seated, known...).claim(1, chain.StateRoot{1})
	for b, err := range c.dial(witness).Follow(c.ctx, start+1) {
		must(c.t, err)
		if slices.ContainsFunc(b.Entries, func(e chain.Entry) bool { return e.Move.Kind() == chain.KindClaim }) {
			c.t.Logf("the claim came after %d ticks", ticks)
			return ticks
		}
		if b.Tick {
			ticks++
		}
		if ticks > c.genesis.Constants.CensorshipBudget {
			c.t.Fatalf("%d ticks have left out the honest claim", ticks)
		}
	}
	return ticks
}

func TestAFollowerThatCannotForwardSaysSoUntilItCan(t *testing.T) {
	simulate(t, testAFollowerThatCannotForwardSaysSoUntilItCan)
}

func testAFollowerThatCannotForwardSaysSoUntilItCan(t *testing.T) {
	c, setCut := startCuttable(t, testConstants())
	leader, followers := c.roles()
	setCut(true, followers[0], leader)
	c.awaitServing(followers[0], false)
	setCut(false, followers[0], leader)
	c.awaitServing(followers[0], true)
	_, err := c.dial(followers[0]).Deliver(c.ctx, c.sign(1, chain.Pay{To: account(2), Amount: 1}))
	must(t, err)
}

func TestALeaderThatNoFollowerCanForwardToHandsOver(t *testing.T) {
	simulate(t, testALeaderThatNoFollowerCanForwardToHandsOver)
}

func testALeaderThatNoFollowerCanForwardToHandsOver(t *testing.T) {
	c, setCut := startCuttable(t, testConstants())
	leader, followers := c.roles()
	for _, m := range followers {
		setCut(true, m, leader)
	}
	_, err := c.dial(followers...).Deliver(c.ctx, c.sign(1, chain.Pay{To: account(2), Amount: 1}))
	must(t, err)
}

// Two followers are dead or have no link to the leader, and the seat has no direct way. The other two are enough.
func TestALeaderKeepsItsTicksAndItsLeadBesideTwoBadFollowers(t *testing.T) {
	for name, dead := range map[string]int{"two have no link to the leader": 0, "one of each": 1, "two are dead": 2} {
		t.Run(name, func(t *testing.T) {
			c, harm := startHarmed(t)
			leader, followers := c.roles()
			c.network.SetRule(func(from, to string) bool { return from != "seat" || to != leader.name })
			harm(from(1, true, cutOff), leader, followers[dead:2]...)
			for _, m := range followers[:dead] {
				m.stop()
			}
			c.ticksUntilClaimed(leader)
			// That is longer than an unfit leader lasts.
			ticks := 0
			for b, err := range c.dial(leader).Follow(c.ctx, c.status().Height+1) {
				must(t, err)
				if b.Tick {
					ticks++
				}
				if ticks == 20 {
					break
				}
			}
			if now, _ := c.roles(); now != leader {
				t.Errorf("%s took the lead from %s", now.name, leader.name)
			}
		})
	}
}

// keepBehind hangs the disks of some followers until the test ends. They still hear their leader, and answer it.
func (c *cluster) keepBehind(followers ...*member) {
	for _, m := range followers {
		m.hung.Lock()
		c.t.Cleanup(m.hung.Unlock)
	}
	for _, m := range followers {
		c.awaitServing(m, false)
	}
}

// The two followers that carry the log have no link to the leader, and the other two are kept behind. See tools/peerfaults/deaf-leader.
func TestFollowersThatAreBehindDoNotLetALeaderTickWithoutTheSeat(t *testing.T) {
	c, harm := startHarmed(t)
	leader, followers := c.roles()
	c.network.SetRule(func(from, to string) bool { return from != "seat" || to != leader.name })
	harm(from(1, true, cutOff), leader, followers[:2]...)
	c.keepBehind(followers[2:]...)
	c.ticksUntilClaimed(followers[0])
}

// Nothing would stop the ticks if the follower refused.
func TestAFollowerThatIsBehindStillHearsSeats(t *testing.T) {
	c, _ := startMeddled(t)
	leader, followers := c.roles()
	c.network.SetRule(func(from, to string) bool { return from != "seat" || to == followers[0].name })
	c.keepBehind(followers[0])
	c.ticksUntilClaimed(leader)
}

// The seat reaches only two followers, and the leader's link refuses their links.
func TestFollowersThatTheSeatCannotReachDoNotLetALeaderTickWithoutIt(t *testing.T) {
	c, harm := startHarmed(t)
	leader, followers := c.roles()
	c.network.SetRule(func(from, to string) bool {
		return from != "seat" || to == followers[0].name || to == followers[1].name
	})
	harm(from(1, true, cutOff), leader, followers[:2]...)
	c.ticksUntilClaimed(followers[0])
}

// The seat is told of one follower, and someone harms the leader's links to that one and to some others.
// Either the other followers carry its claim, or so many links fail that the leader gives way.
func TestASeatThatReachesOneFollowerIsHeardWhicheverLinksAreHarmed(t *testing.T) {
	for name, test := range map[string]struct {
		meddle meddling
		harmed int
	}{
		"calls are refused":         {from(1, true, cutOff), 2},
		"handshakes are left open":  {from(3, true, swallow), 2},
		"only the leader sees it":   {from(7, true, swallow), 2},
		"only the follower sees it": {from(6, false, swallow), 2},
		"every way is refused":      {from(1, true, cutOff), 4},
		"every way is swallowed":    {from(1, true, swallow), 4},
		"every way is slow":         {from(6, false, holdBack), 4},
	} {
		t.Run(name, func(t *testing.T) {
			c, harm := startHarmed(t)
			leader, followers := c.roles()
			harm(test.meddle, leader, followers[:test.harmed]...)
			c.ticksUntilClaimed(followers[0], followers[0])
		})
	}
}

// The seat is told of one replica, which the next leader's link never lets hear of that leader.
func TestAFollowerThatNeverHeardItsLeaderStillHearsSeats(t *testing.T) {
	c, _ := startMeddled(t)
	old, followers := c.roles()
	known := followers[0]
	c.isolate(known)
	c.awaitServing(known, false)
	old.stop()
	var leader *member
	cl := c.dial(followers[1])
	c.await("a block in a later term", func() bool {
		_, err := cl.Deliver(c.ctx, c.sign(1, chain.Pay{To: account(2), Amount: 1}))
		must(t, err)
		status, err := cl.Replica(c.ctx)
		if err == nil && status.Leader != 0 {
			leader = c.members[status.Leader-1]
		}
		return leader != nil
	})
	c.network.SetRule(func(from, to string) bool {
		return (from != leader.name || to != known.name) && (from != known.name || to != leader.name)
	})
	c.ticksUntilClaimed(leader, known)
}

// Only the leader's link is held. It delays what the followers send it by more than a round.
func TestALeaderWaitsForALinkThatIsOnlyDelayed(t *testing.T) {
	c, harm := startHarmed(t)
	leader, followers := c.roles()
	c.network.SetRule(func(from, to string) bool { return from != "seat" || to != leader.name })
	harm(func(turn int64, _ bool, piece []byte) ([]byte, bool) {
		if turn >= 7 {
			time.Sleep(190 * time.Millisecond)
		}
		return piece, true
	}, leader, followers...)
	const most = 30 // That leaves room for the calls, and for a leader that gives way instead.
	if ticks := c.ticksUntilClaimed(followers[0]); ticks > most {
		t.Errorf("%d ticks have left out the honest claim", ticks)
	}
}

// The seat is told of one follower, which has no link to the leader. A second has restarted, and never hears of that leader.
func TestAFollowerThatNeverHeardItsLeaderKeepsNoOthersSeatOut(t *testing.T) {
	c, harm := startHarmed(t, nameTheCalls)
	leader, followers := c.roles()
	known, deaf := followers[0], followers[1]
	deaf.stop()
	c.network.SetRule(func(from, to string) bool { return from != "the calls of "+leader.name || to != deaf.name })
	c.start(deaf)
	harm(from(1, true, cutOff), leader, known)
	harm(from(7, true, swallow), leader, deaf)
	c.ticksUntilClaimed(known, known)
}

// Behind its gate it takes no word of Raft's, and no other follower can tell it who leads. See bug 472.
func TestARestartedFollowerThatReachesOnlyItsLeaderHearsSeats(t *testing.T) {
	c, _ := startMeddled(t)
	leader, f := c.roles()
	f[0].stop()
	c.cut([2]*member{f[0], f[1]}, [2]*member{f[0], f[2]}, [2]*member{f[0], f[3]})
	c.start(f[0])
	c.ticksUntilClaimed(leader, f[0])
}

// The seat reaches one follower, which has no link to the leader. Its link to a second
// loses what goes one way, though the two other ways are sound. See bug 473.
func TestALinkBetweenFollowersThatLosesMovesKeepsNoSeatOut(t *testing.T) {
	for name, meddle := range map[string]meddling{
		"from the caller": from(7, true, swallow),
		"to the caller":   from(8, false, swallow),
	} {
		t.Run(name, func(t *testing.T) {
			c, harm := startHarmed(t)
			leader, f := c.roles()
			harm(from(1, true, cutOff), leader, f[0])
			harm(meddle, f[0], f[1])
			c.ticksUntilClaimed(f[0], f[0])
		})
	}
}

// It can call every peer, and none can call it. See bug 477.
func TestARestartedFollowerThatTakesNoCallsHearsSeats(t *testing.T) {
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
func TestTwoFollowersBehindTheirGatesCarryASeatsMovesInTurn(t *testing.T) {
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
