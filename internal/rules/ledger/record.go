package ledger

import "slices"

// A validator that loses its disk needs the state at which the disputed epoch
// starts, and a replay from the genesis soon outlasts the absence budget. So
// the replicas keep confirmed states, and the ledger records each once a
// majority of them has it on disk. Epoch n + 2 does not close until the state
// after epoch n, or a later one, is recorded. The genesis counts as recorded.
// While a game is played, its start is then at most one epoch's execution away
// from a state that the ledger holds.
//
// What is on the replicas' disks is no part of this state machine, so the
// record is the leader's word in a block's header. There is no move for it.

// Record has the block record the state after an epoch. It does nothing unless
// an earlier block confirmed that epoch, and it is newer than the last recorded.
func (d *Draft) Record(epoch uint64) {
	if epoch <= d.l.ConfirmedEpoch() {
		d.recorded = max(d.recorded, epoch)
	}
}

// RecordedEpoch is the newest epoch whose end state is recorded, or 0 for the genesis.
func (l *Ledger) RecordedEpoch() uint64 { return l.head.Recorded }

// AwaitsRecord reports whether the open epoch cannot close until a newer state is recorded.
func (l *Ledger) AwaitsRecord() bool { return tooOld(l.RecordedEpoch(), l.OpenEpoch()) }

// tooOld reports whether the state after one epoch is too old to let another close.
func tooOld(recorded, closing uint64) bool { return recorded+2 < closing }

// KeptStates lists the epochs whose end states the replicas keep, oldest first:
// the two newest that are recorded, and the two at most that were confirmed since.
func (l *Ledger) KeptStates() []Epoch {
	var kept []Epoch
	for n, recorded := l.ConfirmedEpoch(), 0; n > 0 && recorded < 2; n-- {
		e := l.epochs[n-1]
		if e.RecordedAt > 0 {
			recorded++
		}
		if e.RecordedAt > 0 || n > l.RecordedEpoch() {
			kept = append(kept, e)
		}
	}
	slices.Reverse(kept)
	return kept
}
