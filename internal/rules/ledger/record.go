package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// A validator that loses its disk needs a state from which to execute the disputed
// epoch, and a replay from the genesis soon outlasts the absence budget. So the ledger
// names a confirmed state as its target, and records it once a majority of the replicas
// has it on disk. The genesis counts as recorded.
//
// On an hourly chain every epoch is a target, and the next does not close until it is recorded. With RecordEpochs only some are,
// and no close waits for an upload, but a guard slows admission down. From edition 5, rolling.go and guard.go have those rules.
//
// A state is a target only once its epoch is paid. Whoever starts from the recorded
// state can therefore prove every page that is still to be paid.
//
// What is on the replicas' disks is no part of this state machine, so the
// record is the leader's word in a block's header. There is no move for it.

// Record has the block record the state after an epoch. It does nothing unless an earlier
// block made that epoch the target, and the state before the recorded one may be let go.
func (d *Draft) Record(epoch uint64) {
	if epoch == d.before.target && d.l.mayLetGo(d.unpaid) {
		d.recorded = epoch
	}
}

// mayLetGo reports whether no game can need the state before the recorded one. None does once all that
// came before new terms is paid, since the next will start from a recorded state, as an hourly one does.
func (l *Ledger) mayLetGo(unpaid bool) bool {
	return l.constants.Rolling() || l.keeping == 0 || l.drains() && !unpaid
}

// RecordedEpoch is the newest epoch whose end state is recorded, or 0 for the genesis.
func (l *Ledger) RecordedEpoch() uint64 {
	return l.newest(func(e *Epoch) bool { return e.RecordedAt > 0 })
}

// TargetEpoch is the epoch whose end state is to be recorded next. If there is none, it is RecordedEpoch.
func (l *Ledger) TargetEpoch() uint64 { return l.target }

// RecordDue reports whether the next record waits only for validators, and not for the state before the recorded one to be let go.
func (l *Ledger) RecordDue() bool {
	kept := l.KeptStates()
	return len(kept) > 0 && kept[len(kept)-1].RecordedAt == 0 && l.mayLetGo(l.PaidEpoch()+1 < l.OpenEpoch())
}

// drains reports whether the open epoch may close only once all before it are paid and recorded.
func (l *Ledger) drains() bool { return l.constants.RecordEpochs == 0 || l.ChangesGame(l.OpenEpoch()) }

// endRecord makes the block's record, and then may name a new target. A download of the state
// that was recorded before may be under way, so that state is kept for a window of any ticks.
func (d *Draft) endRecord(tick bool) {
	l, c, was := d.l, d.l.constants, d.before.head.Recorded
	if c.Rolling() {
		d.rollRecords(tick)
		return
	}
	if tick && l.keeping > 0 {
		l.keeping--
	}
	if d.downloadsAreOver() {
		l.keeping = 0
	}
	for number := was + 1; number <= d.recorded; number++ {
		d.remember(number).RecordedAt = d.height
	}
	if d.recorded > was && c.RecordEpochs > 0 {
		l.previous, l.keeping = was, l.longerWindow()
		// No game of older terms is left, and record_epochs outlasts only the window in force.
		if c.Has(chain.KeepOneWindow) && d.recorded+1 == l.OpenEpoch() {
			l.keeping = c.Window
		}
	}
	if l.target > d.recorded {
		return
	}
	paid := l.PaidEpoch()
	ready := l.loadOf(d.recorded+1, paid)
	if l.drains() && paid+1 == l.OpenEpoch() || paid-d.recorded >= c.RecordEpochs || ready.bytes >= chain.MaxUnrecordedBytes/4 || ready.steps >= c.EpochSteps()/4 {
		l.target = paid
	}
}

// downloadsAreOver reports whether the next record need wait for no more ticks, which may have stopped.
//
// A seat that has signed an epoch which closed after the last record is not fetching the state before that.
// Other nodes sign nothing, and get a window of blocks, which is what they get when every block is a tick.
func (d *Draft) downloadsAreOver() bool {
	l := d.l
	if !l.constants.Has(chain.RecordsWithoutTicks) || l.keeping == 0 || d.used.agreed == nil && !d.used.settled || l.target == l.RecordedEpoch() {
		return false
	}
	recordedAt := l.epoch(l.RecordedEpoch()).RecordedAt
	return l.epoch(d.outcome.Confirmed.Epoch).ClosedAt > recordedAt && d.height >= recordedAt+l.longerWindow()
}

// OldestKept is the epoch from whose end state a node may still be catching up.
// The replicas keep that state, and the inboxes of all later epochs.
func (l *Ledger) OldestKept() uint64 {
	switch {
	case l.keeping > 0:
		return l.previous
	case len(l.superseded) > 0:
		return l.superseded[0].epoch
	}
	return l.RecordedEpoch()
}

// KeptStates lists the epochs whose end states the replicas keep, apart from the genesis: the superseded ones, the recorded
// one and the target. Where the newest confirmed epoch is sure to be the next target, it is listed already.
func (l *Ledger) KeptStates() (kept []Epoch) {
	next := l.target
	if l.constants.RecordEpochs == 0 && next == l.RecordedEpoch() {
		next = l.ConfirmedEpoch()
	}
	for _, number := range slices.Compact(append(l.SupersededEpochs(), l.RecordedEpoch(), next)) {
		if e, ok := l.Epoch(number); ok {
			kept = append(kept, e)
		}
	}
	return kept
}

// prune forgets the epochs that no rule and no download needs. An hourly chain keeps them all, as its snapshots always have.
func (l *Ledger) prune() {
	if first := l.epochs[0].Number; l.constants.RecordEpochs > 0 && l.OldestKept() > first {
		l.retire(l.epochs[:l.OldestKept()-first])
		l.epochs = l.epochs[l.OldestKept()-first:]
	}
}

// load is what a validator without a disk must fetch and execute. A Rolling chain goes by its weight, and any other by its bytes.
type load struct{ bytes, weight, steps uint64 }

func (l *Ledger) loadOf(first, last uint64) (sum load) {
	for number := first; number <= last; number++ {
		e := l.epoch(number)
		sum.bytes += chain.PackedSize(abi.Withdraw)*uint64(e.Withdrawals) + chain.PackedSize(abi.Transfer)*uint64(e.Messages-e.Withdrawals)
		sum.weight, sum.steps = sum.weight+e.weight, sum.steps+e.steps
	}
	return sum
}

// sumBacklog follows any close or record. Below edition 5 an epoch that drains has no backlog.
func (l *Ledger) sumBacklog() {
	switch all := l.loadOf(l.RecordedEpoch()+1, l.OpenEpoch()-1); {
	case !l.drains():
		l.backlog = all
	case l.constants.Rolling():
		l.backlog = l.backlogOfDrain(all)
	default:
		l.backlog = load{}
	}
}

// unrecorded is the load of all that follows the recorded state, the open epoch included.
func (l *Ledger) unrecorded() load {
	open := l.loadOf(l.OpenEpoch(), l.OpenEpoch())
	return load{l.backlog.bytes + open.bytes, l.backlog.weight + open.weight, l.backlog.steps + l.inbox.steps}
}

// guard narrows the room for a message, so that a validator without a disk can always catch up in time. The last
// quarter is for each block's reserved withdrawals alone. A guard at the close would hold up what is saved already.
func guard(v view, block usage, kind uint32, r room) room {
	c, used, size := v.Constants(), v.unrecorded(), chain.PackedSize(kind)
	within := func(bytes, steps uint64) uint64 {
		return min(left(bytes, used.bytes)/size, left(steps, used.steps)/abi.BasicAllowance)
	}
	commonSteps := c.EpochSteps() / 4 * 3
	places := within(chain.MaxUnrecordedBytes/4*3, commonSteps)
	if kind == abi.Withdraw {
		reserved := left(c.BlockReserve()/abi.BasicAllowance, block.withdrawals)
		places = max(places, min(reserved, within(chain.MaxUnrecordedBytes, c.EpochSteps())))
	} else {
		r.steps = min(r.steps, left(commonSteps, used.steps))
	}
	r.places = min(r.places, places)
	return r
}
