package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A validator that loses its disk needs the state at which the disputed epoch
// starts, and a replay from the genesis soon outlasts the absence budget. So
// the replicas keep each confirmed state, and the ledger records it once a
// majority of them has it on disk. The next epoch does not close until then, so
// every game starts from a recorded state. The genesis counts as recorded.
//
// A state is recorded only once its epoch is paid. Whoever starts from the recorded
// state can therefore prove every page that is still to be paid.
//
// What is on the replicas' disks is no part of this state machine, so the
// record is the leader's word in a block's header. There is no move for it.

// Record has the block record the state after an epoch. It does nothing unless
// that epoch waits for its record, having been paid by an earlier block.
func (d *Draft) Record(epoch uint64) {
	e, _ := d.l.Epoch(epoch)
	if e.Stage() == chain.Recording && e.PaidAt < d.height {
		d.recorded = epoch
	}
}

// RecordedEpoch is the newest epoch whose end state is recorded, or 0 for the genesis.
func (l *Ledger) RecordedEpoch() uint64 { return l.head.Recorded }

// KeptStates lists the epochs whose end states the replicas keep: the newest that
// is recorded, unless that is the genesis, and then the one confirmed since, if any.
func (l *Ledger) KeptStates() []Epoch {
	return slices.Clone(l.epochs[max(l.RecordedEpoch(), 1)-1 : l.ConfirmedEpoch()])
}
