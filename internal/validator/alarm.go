package validator

import (
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
)

// alarmFile holds the evidence, so that a restart does not clear the alarm. An operator does that by deleting it.
const alarmFile = "alarm"

// evidence says that the ledger has confirmed a false end of an epoch, and on whose word.
//
// The holder of a replaced key can make up such a confirmation, or deny a true one. So each counts only while some replica that
// was believed at the time has not been replaced. Any that is believed later takes up the word, so new keys do not clear it.
type evidence struct {
	epoch              uint64
	own, confirmed     chain.StateRoot
	raisedBy, deniedBy place.Roster
	// orphaned says that all of raisedBy have been replaced, and their heirs have yet to name the epoch's end. It is not stored.
	// The alarm stands meanwhile, but keeps out no other.
	orphaned bool
}

// alarm returns nil unless the evidence stands.
func (e evidence) alarm() error {
	if len(e.deniedBy) > 0 {
		return nil
	}
	if e.onlyHistory() {
		return fmt.Errorf("%w: a false history has won epoch %d, though no false end has been found", ErrFalseConfirmed, e.epoch)
	}
	return audit.Lie{Epoch: e.epoch, Own: e.own, Confirmed: e.confirmed}
}

// stands reports whether the evidence raises the alarm, and keeps out any that is no graver.
func (e evidence) stands() bool { return len(e.deniedBy) == 0 && !e.orphaned }

// onlyHistory reports whether the false claim is not known to differ from the true one in its end.
func (e evidence) onlyHistory() bool { return e.own == e.confirmed }

// outranks reports whether the alarm should name e in place of other evidence. A false end comes before any false
// history, and of those the oldest comes first, since only a restore to before that undoes them all.
func (e evidence) outranks(other evidence) bool {
	return other.onlyHistory() && (!e.onlyHistory() || e.epoch < other.epoch)
}

// lie names the false end that the evidence is about.
func (e evidence) lie() chain.Hash { return nameLie(e.epoch, e.own, e.confirmed) }

// after returns the evidence in the light of some news, whose newest head serves. It is void if nobody is left in raisedBy.
func (e evidence) after(news seat.News, a agenda) evidence {
	unreplaced := func(r place.Roster) place.Roster { return slices.DeleteFunc(slices.Clone(r), news.Roster.Refuses) }
	raisers := e.raisedBy
	e.raisedBy, e.deniedBy, e.orphaned = unreplaced(raisers), unreplaced(e.deniedBy), false
	root, known := a.end(e.epoch)
	if len(e.raisedBy) == 0 {
		// The heirs name only the end, and a thief can give that with false inputs. So they take up only the word of several keys.
		if len(e.deniedBy) > 0 || e.epoch > a.Confirmed || known && root != e.confirmed || len(raisers) < 2 {
			return e
		}
		if !known {
			e.raisedBy, e.orphaned = raisers, true
			return e
		}
	}
	// A ledger that has been restored to before the lie denies it.
	switch {
	case e.onlyHistory() && len(e.deniedBy) > 0: // A true end does not show that the lie has won again.
		e.deniedBy = joined(e.deniedBy, news.Believed)
	case known && root == e.confirmed:
		e.raisedBy, e.deniedBy = joined(e.raisedBy, news.Believed), nil
	case known, e.epoch > a.Confirmed, len(e.deniedBy) > 0:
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

// evidenceList is all the evidence that is not void, oldest first. Evidence that is denied stays, since the denial may be a thief's.
// Nothing in it is changed in place.
type evidenceList []evidence

// mostEvidence bounds an evidenceList. A thief's word takes at most three places, however often he gives it.
const mostEvidence = 8

// standing returns the evidence that an operator must look into: the first false end that stands, or else the oldest false history.
func (d evidenceList) standing() (worst evidence, stands bool) {
	for _, e := range d {
		if e.stands() && (!stands || e.outranks(worst)) {
			worst, stands = e, true
		}
	}
	return worst, stands
}

func (d evidenceList) alarm() error {
	worst, stands := d.standing()
	if i := slices.IndexFunc(d, func(e evidence) bool { return e.orphaned && (!stands || e.outranks(worst)) }); i >= 0 {
		return d[i].alarm()
	}
	if stands {
		return worst.alarm()
	}
	return nil
}

// oldestNeeded returns the oldest epoch whose end the validator needs to know, given its base. It looks back only so far
// for orphaned evidence, since every head costs a pass over the epoch headers. An older alarm stands until an operator clears it.
func (d evidenceList) oldestNeeded(base uint64) uint64 {
	const lookBack = 4096
	oldest := base
	for _, e := range d {
		if e.orphaned && e.epoch+lookBack >= base {
			oldest = min(oldest, e.epoch)
		}
	}
	return oldest
}

// lie names the false end that the alarm is about, if one stands. A false history does not count, so that it cannot hide a theft.
func (d evidenceList) lie() (name chain.Hash, stands bool) {
	if e, stands := d.standing(); stands && !e.onlyHistory() {
		return e.lie(), true
	}
	return name, false
}

// after returns the list in the light of some news, whose newest head serves.
func (d evidenceList) after(news seat.News, a agenda) (kept evidenceList) {
	for _, e := range d {
		e = e.after(news, a)
		if len(e.raisedBy) > 0 {
			kept = append(kept, e)
		}
	}
	return kept
}

// covers reports whether an alarm stands that is as grave as some evidence.
func (d evidenceList) covers(found evidence) bool {
	e, stands := d.standing()
	return stands && !found.outranks(e)
}

// with adds evidence, unless that is covered. It takes the place of any that is denied by all who gave it, and of all that it
// outranks but the first. That one stays, since the later word may be a thief's.
func (d evidenceList) with(found evidence) evidenceList {
	if d.covers(found) {
		return d
	}
	withdrawn := func(e evidence) bool { return len(joined(slices.Clone(e.deniedBy), e.raisedBy)) == len(e.deniedBy) }
	d = slices.DeleteFunc(slices.Clone(d), withdrawn)
	if after := slices.IndexFunc(d, evidence.stands) + 1; after > 0 && found.onlyHistory() {
		d = d[:after+len(slices.DeleteFunc(d[after:], evidence.stands))]
	}
	return append(d[:min(len(d), mostEvidence-1)], found)
}

func (d evidenceList) records() (records [][]byte) {
	for _, e := range d {
		records = append(records, e.encode())
	}
	return records
}

// raiseAlarm raises it on the word of those who have sent heads.
func (f *follower) raiseAlarm(epoch uint64, own, confirmed chain.StateRoot) {
	f.raise(evidence{epoch: epoch, own: own, confirmed: confirmed, raisedBy: slices.Clone(f.news.Believed)})
}

func (f *follower) raise(found evidence) {
	f.log.Error("ALARM: the bridge's promises no longer hold; see the runbook", "error", found.alarm())
	f.uncleared = true
	f.keepEvidence(f.evidence.with(found))
}

// keepEvidence writes nothing until the file has been read, which would lose what an earlier process left there.
func (f *follower) keepEvidence(d evidenceList) {
	if records := d.records(); f.recalled && !slices.EqualFunc(records, f.evidence.records(), slices.Equal) {
		f.alarmNote.Set(records)
	}
	f.evidence, f.alarm = d, d.alarm()
}

// recallAlarm reads what an earlier process left. That may take for ever, so it holds nothing up.
func (f *follower) recallAlarm() {
	f.tasks.Go(func() {
		var saved evidenceList
		records, exists := f.alarmNote.Read(f.ctx)
		for _, record := range records {
			r := wire.NewReader(record)
			read := evidence{r.U64(), r.B32(), r.B32(), place.ReadRoster(r), place.ReadRoster(r), false}
			if r.Done() == nil && len(read.raisedBy) > 0 && len(saved) < mostEvidence {
				saved = append(saved, read)
			}
		}
		if f.ctx.Err() != nil {
			return // The file may not have been read.
		}
		recall := func() error {
			all := slices.Concat(saved, f.evidence)
			f.evidence, f.recalled = saved, true
			f.uncleared = f.uncleared || exists
			f.keepEvidence(all)
			return nil
		}
		select {
		case f.events <- recall:
		case <-f.ctx.Done():
		}
	})
}
