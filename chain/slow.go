package chain

import (
	"math"
	"time"
)

// What the allowance for slow blocks assumes. docs/protocol.md says which parts of it are proved, and which only measured.
const (
	// LinkRate is the speed of each replica's link, in bytes a second.
	LinkRate = 125e6
	// CommitShare is the share of a block's time that passes from its cut until it is applied.
	CommitShare = 1.0 / 4
	// With round trips of 100 ms, a commit takes FarCommitShare of a block's time, which allows for a megabyte of
	// users' moves, and FarSharePerMB more for each million bytes in the lane. docs/results.md has the measurement.
	FarCommitShare, FarSharePerMB = 0.16, 0.08
	// SoundBytes is how much a seat delivers in one block's time on a sound path.
	SoundBytes = 4.4e6
	// foresight is how many times more copies liars get by choosing each move after they have seen their questions, and by mixing kinds of move.
	foresight = 1.5
	// floods is how often each move crosses a replica's link apart from those copies: once from a seat, and once from each of four peers.
	floods = 5
)

// delays are the times that make up a round, in seconds. They follow hearing.TimingOf.
type delays struct {
	Constants
	block, linkRate float64
	perByte         float64 // Each byte of the lane makes its block's commit so much longer.
	cost            float64 // A round must be so much longer for a block to be no tick.
}

// slowBlocks is how many blocks can be neither full nor ticks, if liars spend every move of the game on slowing its rounds.
// A commit takes one share of a block's time, and another for each million bytes in its lane.
func (c Constants) slowBlocks(b Bounds, linkRate, commitShare, sharePerMB float64) uint64 {
	block := time.Duration(c.BlockTime).Seconds()
	// Though no move is made, a call waits for a commit, and its round takes the clock, the trips between replicas and each seat's first credit.
	least := block*commitShare + max(block*5/8, 0.024) + block*0.11 + MaxProofSize*float64(c.Seats)/linkRate
	least += c.tallyBytes(b.PendingEpochs) * (3*floods/linkRate + block*sharePerMB/1e6)
	// A tick needs a round in every two blocks. If those leave less than half a block to spare, rounds are late with no move at all.
	d := delays{Constants: c, block: block, linkRate: linkRate, perByte: block * sharePerMB / 1e6, cost: max(2*block-least, block/2)}
	ticks := float64(c.untilClose() + c.Window + b.StallTicks + b.CatchUpTicks + b.SendTicks)
	blocks := ticks*max(least-1.5*block, 0)/block + d.worst(b.Proofs, MaxProofSize) + d.worst(c.epochPages()+b.MaxClaims+b.MovedClaims, MaxMoveSize)
	for height := c.TraceBits - c.SplitWidth(c.TraceBits); height > 0; height -= c.SplitWidth(height) {
		blocks += d.worst(2*(b.MaxClaims-1), float64(Size(Split{})+len(Span{})<<c.SplitWidth(height)))
	}
	// The bound counts every move as filling a lane. Those that are rationed instead leave their lanes' blocks over.
	full := float64(b.SmallMoveBlocks + b.ProofBlocks + b.PayoutBlocks)
	return uint64(math.Ceil(min(max(blocks-full, 0), 1<<48)))
}

// tallyBytes is the most that votes add to each block. They take no room in the lane, but they are committed, and three times as many can be flooded.
// Seats that rekey in every block can each have a tally of their own, on every pending epoch.
func (c Constants) tallyBytes(pending uint64) float64 {
	if !c.Voting() {
		return 0
	}
	longest := Tally{Vote: Vote{Epochs: make([]VotedEpoch, min(pending, MaxUnpaid))}, Signers: make([]Signer, 1)}
	return float64(c.Seats) * float64(Entry{Move: longest}.Size())
}

// FarDelay is what WorstDelay becomes between distant replicas, where a large block takes longer than CommitShare.
func (c Constants) FarDelay(linkRate float64) uint64 {
	b := c.BoundsOn(linkRate)
	return b.WorstDelay - b.SlowBlocks + max(b.SlowBlocks, c.slowBlocks(b, linkRate, FarCommitShare, FarSharePerMB))
}

// worst is how many blocks so many moves of one weight can keep from being ticks, if each round gets the least ration that costs one.
func (d delays) worst(moves uint64, weight float64) float64 {
	low, high := 0.0, float64(2*d.LaneMoves)
	for range 40 {
		if ration := (low + high) / 2; d.added(ration, weight) < d.cost {
			low = ration
		} else {
			high = ration
		}
	}
	return float64(moves) / high
}

// added is how much longer a round takes for so many moves of one weight: they add debt, their copies hold the link, and the next call waits for their commit.
//
// A seat's first credit covers some of them. It is asked for the ith of the rest only if that is still open when the first i/4
// of its order are settled, which has a chance of 1 in 1 + i/4. The logarithm is a little more than the sum of those chances.
func (d delays) added(moves, weight float64) float64 {
	debt := moves * d.block * max(weight/SoundBytes, 1/float64(max(d.LaneMoves-1, 1)))
	rest := max(moves-MaxProofSize/weight, 0)
	copies := min(foresight*CreditGrowth*math.Log1p(rest/(1.5*CreditGrowth)), rest)
	return debt + (copies*float64(d.Seats)+floods*moves)*weight/d.linkRate + moves*weight*d.perByte
}
