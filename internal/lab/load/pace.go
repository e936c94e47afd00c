package load

import (
	"cmp"
	"math"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/samples"
)

const (
	// However short its blocks, a chain is asked for no more in a second than
	// the reference chain can take.
	requestsPerSecond = 1000
	stepsPerSecond    = 1 << 25

	// startTime is allowed between block 1 and the first request.
	startTime = 4 * time.Second
	// landingTime, and at least landingBlocks, are allowed between an epoch's
	// last request and its close.
	landingTime   = 750 * time.Millisecond
	landingBlocks = 2
	// sellingBlocks more are allowed for a fast exit that needs further tries, and for a cheat's two moves.
	sellingBlocks = 2

	// maxAllowance bounds a call, so that many share a block.
	maxAllowance = 1 << 22
)

// capacity is what a chain's constants mean for the load.
type capacity struct {
	chain.Constants
	requests uint64 // that a block can be relied on to take
	steps    uint64 // likewise
	landing  uint64 // blocks
	phased   bool   // The script's epochs are phases, and need not fit one history.
	loops    bool   // Every call goes to the loop.
}

func (p Plan) capacity(c chain.Constants) capacity {
	if p.AwaitsKernel {
		c.BlockFuel, c.BlockSteps = c.WithKernel().BlockFuel, c.WithKernel().BlockSteps
	}
	seconds, slots := time.Duration(c.BlockTime).Seconds(), c.BlockMoves
	if p.Sybils {
		slots /= 2
	}
	landing := max(landingBlocks, blocksIn(landingTime, c))
	if p.FastShare > 0 {
		landing += sellingBlocks
	}
	return capacity{
		Constants: c,
		requests:  max(1, min(slots*9/10, uint64(seconds*requestsPerSecond))),
		steps:     max(abi.BasicAllowance, min(sustained(c), uint64(seconds*stepsPerSecond))),
		landing:   landing,
		phased:    len(p.Phases) > 0,
		loops:     c.Kernel() && len(p.Images) == 0,
	}
}

// sustained is how many steps each block can be relied on to give to calls.
func sustained(c chain.Constants) uint64 {
	return min(c.BlockSteps, cmp.Or(c.BlockFuel, c.BlockSteps)) / 16 * 15
}

func blocksIn(d time.Duration, c chain.Constants) uint64 {
	return ceilDiv(uint64(d), uint64(c.BlockTime))
}

func ceilDiv(a, b uint64) uint64 { return (a + b - 1) / b }

// blocksFor is how many blocks it takes to admit some requests.
func (c capacity) blocksFor(requests int, steps uint64) uint64 {
	return max(ceilDiv(uint64(requests), c.requests), ceilDiv(steps, c.steps))
}

// admits is the most steps that an epoch's blocks are sure to take, counting
// from 0. A later epoch stays open while the one before it is fought over.
func (c capacity) admits(epoch int) uint64 {
	blocks := c.EpochBlocks
	if epoch > 0 {
		blocks = max(blocks, c.Window)
	}
	return (max(blocks, c.landing+1) - c.landing) * sustained(c.Constants)
}

// burstBlocks is how many blocks an epoch's burst is spread over.
func (c capacity) burstBlocks(p Plan, m mix) uint64 {
	if m.burst == 0 {
		return 0
	}
	asked := blocksIn(time.Duration(p.BurstS*float64(time.Second)), c.Constants)
	// The blocks of the landing count as part of the last seconds.
	return max(asked-min(asked, c.landing), c.blocksFor(m.burst, uint64(m.burst)*abi.BasicAllowance))
}

// calls are the allowances of the calls that make up an epoch's steps. They
// leave room for its other messages, and for the steps that the ledger still
// holds in reserve when the last call is sent.
func (c capacity) calls(m mix, reserved uint64) []uint32 {
	taken := uint64(m.messages())*abi.BasicAllowance + reserved
	room := c.EpochSteps() - min(taken, c.EpochSteps())
	if c.phased {
		room = math.MaxUint64
	}
	largest := min(maxAllowance, max(c.steps/8, min(c.steps, 1<<14)), max(c.EpochSteps()/64, 1<<12))
	var allowances []uint32
	for missing := m.steps; missing > 0 && room >= abi.BasicAllowance; {
		allowance, steps := c.callFor(min(missing, math.MaxUint32), min(largest, room))
		allowances = append(allowances, allowance)
		room -= uint64(allowance)
		missing -= min(missing, steps)
	}
	return allowances
}

// callFor returns the allowance of a call that is to execute some steps, up to the most that it may have, and what it then executes.
// The plan's own applications are taken to use all of theirs.
func (c capacity) callFor(steps, most uint64) (allowance uint32, executed uint64) {
	if c.loops && most >= samples.LoopFuel(1) {
		fuel := min(most, samples.LoopFuel(steps))
		return uint32(fuel), samples.LoopSteps(fuel)
	}
	const unspent = 512 // more than a call ever leaves of its allowance
	allowance = uint32(min(most, steps+unspent))
	return allowance, guest.CallSteps(allowance)
}

// Blocks is the shortest epoch that takes the load of each of the plan's
// epochs. It ignores c.EpochBlocks.
func (p Plan) Blocks(c chain.Constants) uint64 {
	limits := p.capacity(c)
	var longest uint64
	for epoch := range p.Epochs {
		m := p.mix(epoch)
		calls := limits.calls(m, 0)
		steady := m.withdrawals - m.burst + m.credits + m.spends + m.smallCalls
		steps := uint64(steady) * abi.BasicAllowance
		for _, allowance := range calls {
			steps += uint64(allowance)
		}
		blocks := limits.blocksFor(steady+len(calls), steps) + limits.burstBlocks(p, m)
		if p.PerS > 0 {
			// A block takes a little longer than its time, so these are enough.
			blocks = max(ceilDiv(steps, limits.steps), blocksIn(p.dueAfter(steady+len(calls)), c))
		}
		// An inbox holds no more messages than its scheduled blocks have moves.
		longest = max(longest, blocks, ceilDiv(uint64(m.messages()+len(calls)), c.BlockMoves))
	}
	blocks := blocksIn(startTime, c) + longest + limits.landing
	if p.Sybils && (p.Epochs > 1 || p.Background > 0) {
		// Sybils use up an epoch's steps and messages by its scheduled close. After that
		// no bid could get in, so each epoch must outlast the game of the one before.
		return max(blocks, c.Window*9/8+limits.landing)
	}
	return blocks
}

// calendar follows the blocks, to tell how soon the open epoch can close.
type calendar struct {
	height uint64
	epoch  uint64 // the open one
	opened uint64 // at this height

	fighting bool   // the epoch before it is not yet confirmed
	claimed  bool   // and has a claim
	ticks    uint64 // since the first claim's block
}

func newCalendar() calendar { return calendar{epoch: 1, opened: 1} }

func (c *calendar) follow(b *chain.Block) {
	c.height = b.Height
	if c.claimed && b.Tick {
		c.ticks++
	}
	for _, e := range b.Entries {
		c.claimed = c.claimed || e.Move.Kind() == chain.KindClaim
	}
	if b.Outcome.Confirmed != nil {
		c.fighting, c.claimed, c.ticks = false, false, 0
	}
	if b.Outcome.Closed != nil {
		c.epoch, c.opened, c.fighting = b.Outcome.Closed.Epoch+1, b.Height+1, true
	}
}

// blocksLeft is how many more blocks the open epoch is sure to get. No claim
// is confirmed sooner than a window after the first.
func (c *calendar) blocksLeft(k chain.Constants) uint64 {
	closes := max(c.opened+k.EpochBlocks-1, c.height+1)
	if c.fighting {
		closes = max(closes, c.height+k.Window-min(c.ticks, k.Window))
	}
	return closes - c.height
}

// due is how many of an epoch's unsent requests to send during the next block.
// The steady ones are spread evenly over the blocks before the burst's. If the
// load is behind, it offers up to twice what a block takes.
func (c capacity) due(steady, burst int, burstBlocks, blocksLeft uint64) int {
	left := max(blocksLeft, c.landing+1) - c.landing
	var n uint64
	if left > burstBlocks {
		n = ceilDiv(uint64(steady), left-burstBlocks)
	} else {
		n = uint64(steady) + ceilDiv(uint64(burst), left)
	}
	return int(min(n, 2*c.BlockMoves))
}
