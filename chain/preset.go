package chain

import (
	"cmp"
	"fmt"
	"time"
)

// Preset is a way of settling, from which the constants of continuous settlement follow.
type Preset string

// The presets.
const (
	Hourly     Preset = "hourly"
	Continuous Preset = "continuous"
)

// DefaultPreset is what a new chain gets unless its founder names another.
const DefaultPreset = Continuous

// UnmarshalText refuses an unknown name.
func (p *Preset) UnmarshalText(text []byte) error {
	if *p = Preset(text); *p != Hourly && *p != Continuous {
		return fmt.Errorf("%q is not a preset; name %s or %s", text, Continuous, Hourly)
	}
	return nil
}

// Base is the constants from which a new chain starts, before its founder's changes and Fill.
// A continuous chain's blocks take 10,000 withdrawals a second, with room to clear a backlog. See journal/exodus-constants.md.
func (p Preset) Base() Constants {
	c := Reference()
	if p == Continuous {
		c.BlockMoves = 48 << 10
	}
	c.MoveLifetime, c.Rules = c.UsualLifetime(), DefaultRules
	return c
}

// UsualLifetime is a new chain's MoveLifetime, unless its founder names one. The ledger remembers every move of so many blocks, in
// memory and in each snapshot. So it is the reference's, or less if that could be over 2^23 moves. See journal/applied-ids.md.
func (c Constants) UsualLifetime() uint64 {
	const remembered, mostPerSecond = 1 << 23, 25_000 // A leader cannot fill quick blocks.
	perBlock := min(c.BlockMoves, uint64(max(0, mostPerSecond*time.Duration(c.BlockTime).Seconds())))
	return min(Reference().MoveLifetime, max(2, remembered/max(perBlock, 1)))
}

// Fill sets those constants of continuous settlement that are 0, in proportion to the window and the history, and lowers
// BlockSteps if the history is too short for it. It keeps the edition, and its Base becomes ReferenceContinuous. Only the preset
// Continuous changes anything, and constants that are out of range are left for Validate to refuse.
func (p Preset) Fill(c Constants) Constants {
	if p != Continuous || c.hourly().Validate() != nil {
		return c
	}
	ref, named := ReferenceContinuousOf(ProgressRules), c // WithVotes takes it on from there.
	c.BlockSteps = min(c.BlockSteps, c.EpochSteps()/4)
	c.DormantTicks = cmp.Or(c.DormantTicks, c.Window)
	c.CloseBlocks = cmp.Or(c.CloseBlocks, min(ref.CloseBlocks, c.EpochBlocks))
	c.CarrySteps = cmp.Or(c.CarrySteps, 2*c.BlockSteps)
	c.PipelineTicks = cmp.Or(c.PipelineTicks, c.usualPipelineTicks())
	c.LapseTicks = cmp.Or(c.LapseTicks, max(c.UnbondBlocks, c.DormantTicks*(ref.LapseTicks/ref.DormantTicks)))
	c.RecordEpochs = cmp.Or(c.RecordEpochs, max(c.leastRecordEpochs(), min(c.Window*ref.RecordEpochs/ref.Window, maxRecordEpochs)))
	c = c.WithVotes()
	c.CloseBlocks, c.RecordEpochs = cmp.Or(named.CloseBlocks, c.CloseBlocks), cmp.Or(named.RecordEpochs, c.RecordEpochs)
	return c
}

// hourly is the constants without those that only a continuous chain has.
func (c Constants) hourly() Constants {
	c.DormantTicks, c.CloseBlocks, c.CarrySteps, c.RecordEpochs, c.PipelineTicks, c.LapseTicks = 0, 0, 0, 0, 0, 0
	c.BlockFuel, c.VoteTicks = 0, 0
	return c
}

// usualPipelineTicks lets ten epochs close in a window.
func (c Constants) usualPipelineTicks() uint64 { return max(ceilDiv(c.Window, 10), 2*c.TicksPerMove) }
