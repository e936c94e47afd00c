package validator

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// alarmFile holds the evidence, so that a restart does not clear the alarm. An operator does that by deleting it.
const alarmFile = "alarm"

// evidence says that the ledger has confirmed a false end of an epoch, and on whose word. The zero value says nothing.
//
// The holder of a replaced key can make up such a confirmation, or deny a true one. So each counts only while some replica that
// was believed at the time has not been replaced. Any that is believed later takes up the word, so new keys do not clear it.
type evidence struct {
	epoch              uint64
	own, confirmed     chain.StateRoot
	raisedBy, deniedBy place.Roster
}

// alarm returns nil unless the evidence stands.
func (e evidence) alarm() error {
	if e.epoch == 0 || len(e.deniedBy) > 0 {
		return nil
	}
	return fmt.Errorf("%w: epoch %d ends in %s, not in %s", ErrFalseConfirmed, e.epoch, e.own, e.confirmed)
}

// after returns the evidence in the light of some news, whose newest head serves.
func (e evidence) after(news seat.News) evidence {
	unreplaced := func(r place.Roster) place.Roster { return slices.DeleteFunc(slices.Clone(r), news.Roster.Refuses) }
	e.raisedBy, e.deniedBy = unreplaced(e.raisedBy), unreplaced(e.deniedBy)
	if len(e.raisedBy) == 0 {
		return evidence{}
	}
	// A ledger that has been restored to before the lie denies it.
	s := news.Newest.Standing
	root, known := confirmedRoot(s, e.epoch)
	switch {
	case known && root == e.confirmed:
		e.raisedBy, e.deniedBy = joined(e.raisedBy, news.Believed), nil
	case known, e.epoch > s.RecordedEpoch(), len(e.deniedBy) > 0:
		e.deniedBy = joined(e.deniedBy, news.Believed)
	default:
		e.raisedBy = joined(e.raisedBy, news.Believed)
	}
	return e
}

func joined(holders place.Roster, more []place.Certificate) place.Roster {
	for _, c := range more {
		if !slices.Contains(holders, c) {
			holders = append(holders, c)
		}
	}
	return holders
}

func (e evidence) encode() []byte {
	var w wire.Writer
	w.U64(e.epoch)
	w.B32(e.own)
	w.B32(e.confirmed)
	e.raisedBy.Write(&w)
	e.deniedBy.Write(&w)
	return w
}

// raiseAlarm leaves an alarm that stands as it is, since the first lie is the one that an operator must look into.
func (f *follower) raiseAlarm(epoch uint64, own, confirmed chain.StateRoot) {
	found := evidence{epoch: epoch, own: own, confirmed: confirmed, raisedBy: slices.Clone(f.news.Believed)}
	f.log.Error("ALARM: the bridge's promises no longer hold; see the runbook", "error", found.alarm())
	if f.alarm == nil {
		f.keepEvidence(found)
	}
}

func (f *follower) weighAlarm() {
	if f.evidence.epoch != 0 {
		f.keepEvidence(f.evidence.after(f.news))
	}
}

func (f *follower) keepEvidence(e evidence) {
	if record := e.encode(); !slices.Equal(record, f.evidence.encode()) {
		f.cache.File(alarmFile).Append(record)
	}
	f.evidence, f.alarm = e, e.alarm()
}

// recallAlarm reads what an earlier process left. Like any other read of the disk, it holds nothing up.
func (f *follower) recallAlarm() {
	f.spawn(func(ctx context.Context) func() error {
		var saved evidence
		for record := range f.cache.File(alarmFile).Records(ctx) {
			r := wire.NewReader(record)
			read := evidence{r.U64(), r.B32(), r.B32(), place.ReadRoster(r), place.ReadRoster(r)}
			if r.Done() == nil {
				saved = read
			}
			break
		}
		return func() error {
			if f.alarm == nil && saved.epoch != 0 {
				f.evidence, f.alarm = saved, saved.alarm()
			}
			return nil
		}
	})
}
