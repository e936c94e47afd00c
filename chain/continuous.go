package chain

import (
	"cmp"
	"errors"
	"fmt"
)

// Continuous reports whether epochs close within blocks, and are confirmed as soon as the seats agree.
// Otherwise the chain is hourly, and the constants from DormantTicks on are all zero.
func (c Constants) Continuous() bool { return c.CloseBlocks > 0 }

// ReferenceContinuous returns a new chain's constants: the reference's, with continuous settlement and larger blocks.
// They are for the built-in guest. WithKernel gives the kernel's.
func ReferenceContinuous() Constants { return ReferenceContinuousOf(DefaultRules) }

// ReferenceContinuousOf returns those constants for any edition.
func ReferenceContinuousOf(rules uint64) Constants {
	c := Continuous.Base()
	c.DormantTicks, c.CloseBlocks, c.CarrySteps, c.RecordEpochs, c.PipelineTicks = 300, 2, 1<<27, 256, 30
	c.LapseTicks, c.Rules = c.UnbondBlocks, rules
	return c.WithVotes()
}

// StepRate is how many steps each block gives back to the bucket on which messages draw.
func (c Constants) StepRate() uint64 {
	return cmp.Or(c.BlockFuel, ceilDiv(c.EpochSteps(), c.EpochBlocks))
}

// maxRecordEpochs bounds the epochs over which each block passes.
const maxRecordEpochs = 1 << 12

// MostUnrecorded is how many closed epochs may follow the recorded state. Records are a window apart, so it must outlast two windows.
// Validate sees to that only where there is a pipeline. On a Rolling chain it need only outlast an upload.
func (c Constants) MostUnrecorded() uint64 {
	if c.Rolling() {
		const uploadEpochs = 128
		return c.RecordEpochs + min(c.RecordEpochs, uploadEpochs)
	}
	if !c.Has(RoomForTwoWindows) || c.RecordEpochs == 0 || c.Pipelined() || !c.Continuous() {
		return 2 * c.RecordEpochs
	}
	return 2 * max(c.RecordEpochs, ceilDiv(c.Window, c.CloseBlocks)+MaxUnpaid)
}

// checkContinuous passes any constants whose new ones are all zero.
func (c Constants) checkContinuous() error {
	switch {
	case !c.Continuous() && c.DormantTicks|c.CarrySteps|c.RecordEpochs|c.PipelineTicks|c.LapseTicks != 0:
		return errors.New("close_blocks is 0, so the other constants of continuous settlement must be 0 too")
	case !c.Continuous():
		return nil
	case c.CloseBlocks > c.EpochBlocks:
		return fmt.Errorf("close_blocks is %d; set it to at most epoch_blocks, %d", c.CloseBlocks, c.EpochBlocks)
	case c.DormantTicks < c.Window:
		return fmt.Errorf("%w: dormant_ticks is %d, and must be at least window, %d", ErrUnsafe, c.DormantTicks, c.Window)
	case c.LapseTicks > 0 && c.LapseTicks/4 < c.DormantTicks:
		return fmt.Errorf("%w: lapse_ticks is %d, and must be 0 or at least four times dormant_ticks, %d", ErrUnsafe, c.LapseTicks, c.DormantTicks)
	case c.BlockSteps > c.EpochSteps()/4:
		return fmt.Errorf("block_steps is %d; set it to at most %d, a quarter of a history, or the largest call may never fit", c.BlockSteps, c.EpochSteps()/4)
	case c.CarrySteps < c.BlockSteps || c.CarrySteps > c.EpochSteps():
		return fmt.Errorf("carry_steps is %d; set it between block_steps, %d, and %d", c.CarrySteps, c.BlockSteps, c.EpochSteps())
	case c.RecordEpochs > maxRecordEpochs:
		return fmt.Errorf("record_epochs is %d; set it to at most %d", c.RecordEpochs, maxRecordEpochs)
	case c.MostUnrecorded() > 2*maxRecordEpochs:
		return fmt.Errorf("close_blocks is %d; set it to at least %d, or closes may wait for records", c.CloseBlocks, ceilDiv(c.Window, maxRecordEpochs-MaxUnpaid))
	case c.PipelineTicks > c.Window:
		return fmt.Errorf("pipeline_ticks is %d; set it to at most window, %d", c.PipelineTicks, c.Window)
	case !c.Pipelined():
		return nil
	case c.PipelineTicks < 2*c.TicksPerMove:
		// The honest seat's claims come one after another, and it may lose nearly half of its ticks.
		return fmt.Errorf("pipeline_ticks is %d; set it to at least twice ticks_per_move, %d, or epochs may close faster than they are claimed", c.PipelineTicks, 2*c.TicksPerMove)
	}
	// The bound on the wait holds only if no count of epochs holds up a close.
	pending := c.Bounds().PendingEpochs
	if pending >= MaxUnpaid {
		return fmt.Errorf("pipeline_ticks is %d, so %d epochs could be pending; raise it until they are fewer than %d", c.PipelineTicks, pending, MaxUnpaid)
	}
	if least := c.leastRecordEpochs(); c.RecordEpochs < least {
		return fmt.Errorf("record_epochs is %d; set it to at least %d, or closes may wait for records", c.RecordEpochs, least)
	}
	return nil
}

// FitWindow raises the constants that must grow with a continuous chain's window.
func (c Constants) FitWindow() Constants {
	if !c.Continuous() || c.hourly().Validate() != nil {
		return c
	}
	c.DormantTicks = max(c.DormantTicks, c.Window)
	if c.LapseTicks > 0 {
		c.LapseTicks = max(c.LapseTicks, 4*c.DormantTicks)
	}
	if c.Pipelined() {
		c.RecordEpochs = max(c.RecordEpochs, c.leastRecordEpochs())
	}
	return c
}

// leastRecordEpochs keeps a pipelined chain's closes from waiting for records.
func (c Constants) leastRecordEpochs() uint64 {
	return ceilDiv(c.Window, c.CloseBlocks) + c.Bounds().PendingEpochs
}
