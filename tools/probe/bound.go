package main

// allowedWait is the most blocks that the probe allows from an epoch's close to a settlement, given the chain's status.
//
// A chain with quick blocks states a looser bound than its drills are allowed, and a broken one could state
// anything. So the probe does the drills' sum of docs/protocol.md for itself, and takes the lower of the two.
func (a answer) allowedWait() uint64 {
	const largestProof, largestOther, largestInbox, pageRecords = 40 << 10, 5400, 1 << 21, 128
	const epochSteps, messageSteps = 256, 128 // The program needs so many to start and halt, and so many for each message.
	c := a.Constants
	if c.SplitLevels == 0 || c.LaneMoves == 0 || c.LaneBytes <= largestProof {
		return c.Window + a.Bound // An early record lacks these constants. No chain stated a looser bound then.
	}
	up := func(a, b uint64) uint64 { return (a + b - 1) / b }
	filled := func(moves, size uint64) uint64 {
		return max(up(moves, c.LaneMoves), up(moves*size, c.LaneBytes-largestProof))
	}
	claims, path, leaves := c.Seats*c.ClaimQuota, up(c.TraceBits, c.SplitLevels)+1, uint64(1)<<c.TraceBits
	game := filled(claims+(path-2)*2*(claims-1), largestOther) + filled(claims-1, largestProof)
	pages := up(min(largestInbox, c.BlockMoves*c.EpochBlocks, (leaves-leaves/64-epochSteps)/messageSteps), pageRecords)
	sum := (path+2)*c.TicksPerMove + c.Censorship + c.Absence + game + up(9*game, 7) + filled(pages, largestOther)
	return c.Window + min(a.Bound, 10*up(sum+sum/15, 10))
}
