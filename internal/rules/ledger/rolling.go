package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// This file is how edition 5 records states; see docs/guard.md. A target is recorded as soon as the replicas have it, so a
// validator without a disk starts from a recent state. A download of an older one may be under way, so each is kept for a window.

// rolling is among the counters. It is zero unless the chain is Rolling.
type rolling struct {
	superseded  []supersededState // These are oldest first. The list is replaced, and never changed.
	targetedAt  uint64            // the block that named the last target
	weightDrawn uint64            // what is missing from the guard's full bucket
}

// supersededState is a state that is still kept, although a newer one has been recorded.
type supersededState struct {
	epoch     uint64
	at        uint64 // the block that recorded the newer one
	ticksLeft uint64
}

const (
	rollingSection      = 40
	supersededStateSize = 3 * 8
)

// rollRecords lets go of old states, makes the block's record, and then may name a new target.
func (d *Draft) rollRecords(tick bool) {
	l, was := d.l, d.before.head.Recorded
	kept := slices.Clone(l.superseded)
	if l.keeping > 0 { // An earlier edition has kept it so far.
		kept, l.keeping = append(kept, supersededState{l.previous, l.epoch(was).RecordedAt, l.keeping}), 0
	}
	if tick {
		for i := range kept {
			kept[i].ticksLeft--
		}
	}
	kept = slices.DeleteFunc(kept, d.isAbandoned)
	for number := was + 1; number <= d.recorded; number++ {
		d.remember(number).RecordedAt = d.height
	}
	if d.recorded > was {
		kept = append(kept, supersededState{was, d.height, l.longerWindow()})
	}
	// Only the target of a drain can make too many. No game is left then that could need the oldest.
	l.superseded = kept[max(len(kept)-chain.MaxKeptStates, 0):]
	if paid := l.PaidEpoch(); l.target == d.recorded && paid > d.recorded && d.callsForRecord(paid) {
		l.target, l.targetedAt = paid, d.height
	}
}

// isAbandoned reports whether no validator within its budgets can still be downloading a state.
//
// Ticks may have stopped. But a seat that has voted on an epoch which closed after the newer record is not fetching this
// state. Other nodes do not vote, and get a window of blocks, which is what they get when every block is a tick.
func (d *Draft) isAbandoned(s supersededState) bool {
	l := d.l
	return s.ticksLeft == 0 || d.used.settled && l.epoch(d.outcome.Confirmed.Epoch).ClosedAt > s.at && d.height >= s.at+l.longerWindow()
}

// callsForRecord reports whether the newest paid epoch is to become the target.
func (d *Draft) callsForRecord(paid uint64) bool {
	l, c := d.l, d.l.constants
	if l.drains() && paid+1 == l.OpenEpoch() {
		return true
	}
	if len(l.superseded) == chain.MaxKeptStates || l.targetedAt > 0 && d.height < l.targetedAt+c.TargetSpacing() {
		return false
	}
	ready := l.loadOf(d.recorded+1, paid)
	return ready.weight >= chain.TargetWeight || ready.steps >= c.EpochSteps()/16 || paid-d.recorded >= c.RecordEpochs
}

// SupersededEpochs lists, oldest first, the epochs whose end states are still kept although a newer one is recorded. 0 stands for the genesis.
func (l *Ledger) SupersededEpochs() (epochs []uint64) {
	if l.keeping > 0 {
		return []uint64{l.previous}
	}
	for _, s := range l.superseded {
		epochs = append(epochs, s.epoch)
	}
	return epochs
}

func (l *Ledger) writeRolling(w *wire.Writer) {
	if !l.constants.Rolling() {
		return
	}
	w.U64(l.targetedAt)
	w.U64(l.weightDrawn)
	wire.WriteList(w, l.superseded, func(s supersededState, w *wire.Writer) { w.U64(s.epoch); w.U64(s.at); w.U64(s.ticksLeft) })
	for _, e := range l.epochs {
		w.U64(e.weight)
	}
}

func (l *Ledger) readRolling(r *wire.Reader) {
	l.targetedAt, l.weightDrawn = r.U64(), r.U64()
	l.superseded = wire.ReadList(r, supersededStateSize, func(r *wire.Reader) supersededState { return supersededState{r.U64(), r.U64(), r.U64()} })
	for i := range l.epochs {
		l.epochs[i].weight = r.U64()
	}
	impossible := func(s supersededState) bool { return s.epoch >= l.RecordedEpoch() || s.ticksLeft == 0 }
	if l.weightDrawn > chain.BurstWeight || len(l.superseded) > chain.MaxKeptStates || slices.ContainsFunc(l.superseded, impossible) {
		r.Fail()
	}
}
