package chain

import (
	"math"
	"time"
)

// What the allowance for slow blocks assumes. docs/protocol.md says which parts of it are proved, and which only measured.
const (
	// LinkRate is the speed of the leader's link, in bytes a second.
	LinkRate = 125e6
	// CommitShare is the share of a block's time that passes from its cut until it is applied.
	CommitShare = 1.0 / 6
	// foresight is how many times more copies liars get by choosing each move after they have seen their questions.
	foresight = 1.2
)

// delays are the times that make up a round, in seconds. They follow seatwire.TimingOf.
type delays struct {
	Constants
	block, listening float64 // The round's clock can run for this much of each block.
	perByte          float64 // The link is held for this long if every seat sends one byte.
	least            float64 // A round takes this long though no move is made: its clock, one sweep, and each seat's first credit.
	ticks            float64 // A dispute and its payouts take at most so many.
}

// slowBlocks is how many blocks can be neither full nor ticks, if liars spend every move of the game on slowing its rounds.
func (c Constants) slowBlocks(b Bounds, pages uint64, linkRate float64) uint64 {
	block := time.Duration(c.BlockTime).Seconds()
	d := delays{
		Constants: c, block: block, listening: block * (1 - CommitShare), perByte: float64(c.Seats) / linkRate,
		ticks: float64(c.untilClose() + c.Window + b.StallTicks + b.CatchUpTicks + b.SendTicks),
	}
	d.least = max(block*3/4, 0.024) + max(block/100, 0.003) + MaxProofSize*d.perByte
	// Both kinds of move may share a round, so only one of them is set against the time that a block has to spare.
	spare := d.listening - d.least
	blocks := d.makeUp(d.ticks*max(-spare, 0)) + d.worst(b.Proofs, MaxProofSize, max(spare, 0)) + d.worst(b.SmallMoves+pages, MaxMoveSize, 0)
	// The bound counts every move as filling a lane. Those that are rationed instead leave their lanes' blocks over.
	full := float64(b.SmallMoveBlocks + b.ProofBlocks + b.PayoutBlocks)
	return uint64(math.Ceil(min(max(blocks-full, 0), 1<<48)))
}

// makeUp is how many blocks that are no ticks make up for so much lateness. Each goes out half a block late, and the next may be a quarter early.
func (d delays) makeUp(late float64) float64 { return late / (d.block * 3 / 4) }

// worst is how many blocks so many moves of one size can keep from being ticks. Liars may fill
// lanes with some of them, and ration the rest over many rounds or few. It tries each mixture in eighths.
func (d delays) worst(moves, size uint64, spare float64) (blocks float64) {
	lane := float64(min(d.LaneMoves, ceilDiv(d.LaneBytes-MaxProofSize, size)))
	perLane := 1 + d.makeUp(max(d.least+d.added(lane, size)-d.listening, 0))
	for eighths := range 9 {
		inLanes := float64(moves) * float64(eighths) / 8
		for rounds := d.ticks; rounds >= 1; rounds /= 2 {
			ration := min((float64(moves)-inLanes)/rounds, lane)
			blocks = max(blocks, math.Ceil(inLanes/lane)*perLane+rounds*d.makeUp(max(d.added(ration, size)-spare, 0)))
		}
	}
	return blocks
}

// added is how much longer a round takes for so many moves of one size: it is stretched, and their copies hold the link.
//
// A seat's first credit covers some of them. It is asked for the ith of the rest only if that is still open when the first i/4
// of its order are settled, which has a chance of 1 in 1 + i/4. The logarithm is a little more than the sum of those chances.
func (d delays) added(moves float64, size uint64) float64 {
	rest := max(moves-MaxProofSize/float64(size), 0)
	copies := min(foresight*CreditGrowth*math.Log1p(rest/(1.5*CreditGrowth)), rest)
	return d.block/32*math.Floor(moves*float64(size)/(1<<20)) + copies*float64(size)*d.perByte
}
