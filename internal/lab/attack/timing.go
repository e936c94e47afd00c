package attack

import (
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// reaction is what it may take to see a block and get a move to the leader. Where
// blocks are no slower than this, the last moment comes that many blocks sooner.
const reaction = 100 * time.Millisecond

// Liars keep one tick in so many to spare. In a full-size game a move may miss the next block, and a last lie that is late gains nothing.
const spareEvery = 300

// faultSlack is how many blocks before a squad's start a fault may have begun and
// still count as its next. Often the same event sets off both.
const faultSlack = 3

// LastCall reports whether the next block is the last that can stop a timer short
// of the window, or is later still. The block that brings a rival adds its tick.
func LastCall(c chain.Constants, timer uint64) bool {
	spare := c.Window / spareEvery
	if c.Continuous() {
		spare = c.TicksPerMove // Its seat's turn may have gone to another game.
	}
	return veryLastCall(c, timer+spare)
}

func veryLastCall(c chain.Constants, timer uint64) bool {
	return timer+2+uint64(reaction/time.Duration(c.BlockTime)) >= c.Window
}

func (c *campaign) lastCall(timer uint64) bool { return LastCall(c.constants, timer) }

// start marks the squads whose time to claim has come.
func (c *campaign) start() {
	ticks := c.game.Ticks()
	deserted := !c.opposed && c.height-c.closed > c.constants.Bounds().StallTicks
	for _, s := range c.squads {
		if s.started {
			continue
		}
		switch s.Start {
		case Soonest, BeforeHonest:
			s.started = true
		case AfterHonest:
			s.started = c.opposed || c.trulyClaimed()
		case MidWindow:
			s.started = ticks >= c.constants.Window/2
		case LastBlock:
			s.started = c.lastCall(ticks + s.headStart())
		case AllAtLast:
			s.started = veryLastCall(c.constants, ticks)
		}
		if !s.started && deserted && c.game.Len() == 0 {
			s.started = true
			s.note("started without waiting any longer for an honest claim")
		}
		s.started = s.started || s.Start != AllAtLast && c.lastCall(ticks)
		s.startHeight, s.startTick = c.height, ticks
	}
}

// headStart is how many ticks early a squad must begin, for all its claims to enter.
// A seat makes one claim in a round and may miss some, and entry stays open for two ticks after the last call.
func (s *squad) headStart() uint64 {
	each := (len(s.claimants) + len(s.members) - 1) / len(s.members)
	return uint64(max(each-2, 0)) * 3 / 2
}

func (c *campaign) trulyClaimed() bool {
	if c.truth == nil {
		return false
	}
	_, claimed := c.game.Info(c.game.Root(c.truth.span))
	return claimed
}

func (c *campaign) mayClaim(l *lie) bool {
	s, ticks := l.squad, c.game.Ticks()
	if !s.started || !c.game.EntryOpen() || s.uses(VoteOnly) {
		return false
	}
	if s.Start == LastBlock && l.index == len(s.claimants)-1 {
		return c.lastCall(ticks) // The others have had a head start.
	}
	return s.Timing != Trickle || c.lastCall(ticks) || ticks >= c.along(s.startTick, l.index, s.Claims)
}

// along is the tick that lies i/n of the way from a tick to the window's end.
func (c *campaign) along(from uint64, i, n int) uint64 {
	return from + (max(c.constants.Window, from)-from)*uint64(i)/uint64(n)
}

// plays reports whether the lie will ever answer its node n.
func (l *lie) plays(n chain.Node) bool {
	if n.Height == 0 {
		return l.nest != nil && l.squad.uses(Prove) && l.nest.provable(n)
	}
	s, bits := l.squad, l.truth.bits
	if !s.uses(WalkAway) {
		return true
	}
	depth := bits / 2
	if s.Claims > 1 {
		depth = bits * l.index / (s.Claims - 1)
	}
	return bits-n.Height < depth
}

// mayMove reports whether the time has come for the lie to answer its node n.
func (c *campaign) mayMove(l *lie, n chain.Node) bool {
	s, ticks, bits := l.squad, c.game.Ticks(), l.truth.bits
	var released bool
	switch s.Timing {
	case AtOnce:
		released = !s.gathering(c.constants)
	case Trickle:
		released = ticks >= c.along(l.postedTick, bits-n.Height+1, bits+1)
	case OnFault:
		released = c.faulted(s)
	case LastMoment:
	}
	if s.uses(BorrowTime) && l.index%2 == 0 && ticks < c.along(l.postedTick, 1, 4) {
		released = false // until the nodes that it will share have aged
	}
	return released || c.lastMoment(l)
}

// gathering reports whether a squad holds its splits until all its claims are in. A seat makes one claim in
// a round, so with few members the first games would be over before enough had begun for the fault that awaits them.
// Nor do the splits of one round's claims fill a block.
func (s *squad) gathering(c chain.Constants) bool {
	atOnce := len(s.members) * int(c.PathMoves())
	awaited := atOnce < s.Gather && s.Gather <= len(s.claimants)
	return s.Start < MidWindow && (awaited || s.Fill) && s.outcome.Claims < len(s.claimants)
}

func (c *campaign) faulted(s *squad) bool {
	return s.started && c.fault > 0 && c.fault+faultSlack >= s.startHeight
}

// lastMoment reports whether the true path to the lie's first false leaf has no
// more than one tick to go after the next. From then on the lie can hold it up
// only by matching each honest split within the same block.
func (c *campaign) lastMoment(l *lie) bool {
	if !c.lastCall(c.game.Ticks()) {
		return false // no path is older than the game
	}
	if !c.contested() {
		return true
	}
	var timer uint64
	for n := c.game.Root(c.truth.span); ; {
		info, _ := c.game.Info(n)
		timer += info.Local
		if !info.Bisected {
			return c.lastCall(timer)
		}
		n = l.onPath(info.Children())
	}
}
