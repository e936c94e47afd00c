package pool

import (
	"math"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

// saveFor is for a call whose steps are not yet released. It keeps three quarters of the block's new steps that higher calls
// have left. If it kept none, small calls with low bids would use them up, and a large one would never fit. If it kept all,
// a call that has paid nothing yet, and that its sender can still void, would stop every other.
func (f *filling[T]) saveFor(released uint64) {
	if !f.saving {
		fresh := f.ledger.Constants().ReleasedSteps(1)
		f.lane.spare = min(f.lane.spare+(fresh-min(fresh, f.stepsTaken))/4, released)
	}
	f.saving = true
}

// mostSavedFor is the largest call for which lower bids wait while steps are released. On an hourly chain a
// larger one may never fit beside the epoch's other messages. It would then slow all calls, and never pay.
func mostSavedFor(c chain.Constants) uint64 {
	if c.Continuous() {
		return math.MaxUint64
	}
	return c.EpochSteps() / 2
}

// expiresBeforeItFits reports whether an hourly epoch releases a call's steps too late. Nobody waits for such a call either.
func (f *filling[T]) expiresBeforeItFits(m *userMove[T]) bool {
	if m.queue != callQueue || f.ledger.Constants().Continuous() {
		return false
	}
	c := f.ledger.Constants()
	open, _ := f.ledger.Epoch(f.ledger.OpenEpoch())
	return m.Expiry < open.DueAt(c) && f.ledger.UsedSteps()+m.steps > c.ReleasedSteps(max(m.Expiry, f.height)+1-open.OpenedAt)
}

// commonSteps is how many of the open epoch's steps may go to anything but withdrawals.
//
// The rules keep steps for withdrawals only until an epoch is due. A bounded guest's is no longer than the window, and so is overdue
// during any dispute, and its short history can be bought up for a dollar. So it keeps its last quarter for withdrawals.
func commonSteps(c chain.Constants) uint64 {
	if c.EpochBlocks > c.Window || params.CheckAnyGuest(c, params.UsualHardware()) != nil {
		return math.MaxUint64
	}
	return c.EpochSteps() / 4 * 3
}

// RoomForCalls reports whether the rules and the pool leave the open epoch room for a large call with all its data.
func RoomForCalls(l *ledger.Ledger) bool {
	c := l.Constants()
	places, steps := l.RoomForCalls()
	large := min(c.BlockSteps, c.EpochSteps()/4)
	return places > min(abi.MaxData/abi.DataSize, c.EpochMessages()/4) && steps >= large && l.UsedSteps()+large <= commonSteps(c)
}

func (f *filling[T]) commonStepsLeft() uint64 { return f.common - min(f.common, f.ledger.UsedSteps()) }

// needsCommonSteps is how many of those a move takes.
func (m *userMove[T]) needsCommonSteps() uint64 {
	if m.needs.Fuel || m.needs.Reserve {
		return m.steps
	}
	return uint64(m.needs.Places) * abi.BasicAllowance
}
