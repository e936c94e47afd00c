package validator

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A lie that wins takes the validator's bond, and with that its seat, so no head tells of it and nothing more can be downloaded.
// The validator therefore keeps a note of its last claim, and compares that with the rulings of the replicas that turn it away.

// claimFile holds that note.
const claimFile = "claim"

// claim is the ruling that the validator expects on the last epoch that it has executed. It is zero if there is none.
type claim struct {
	seatwire.Ruling
	// reported names the lie that beat it, once the alarm for that is on the disk. So an operator can clear that alarm.
	reported chain.Hash
}

// keepClaim replaces the claim, in memory and on the disk.
func (f *follower) keepClaim(c claim) {
	if c == f.claim {
		return
	}
	f.claim = c
	f.seat.Stand(c.Inbox.Epoch)
	var w wire.Writer
	c.Write(&w)
	w.B32(c.reported)
	f.claimNote.Set([][]byte{w})
}

// recallClaim reads what an earlier process left. Like recallAlarm, it holds nothing up.
func (f *follower) recallClaim() {
	f.tasks.Go(func() {
		records, _ := f.claimNote.Read(f.ctx)
		if len(records) == 0 {
			return
		}
		r := wire.NewReader(records[0])
		saved := claim{seatwire.ReadRuling(r), r.B32()}
		f.deliver(f.ctx, func() error {
			if r.Done() == nil && f.claim == (claim{}) {
				f.claim = saved
				f.seat.Stand(saved.Inbox.Epoch)
			}
			return nil
		})
	})
}

// dropThievesWord voids evidence against the claim that rests on replaced keys alone. If it
// is true, the next ruling raises it again. No ruling would do so for other evidence, so that is left to the heads.
func (f *follower) dropThievesWord(keys place.Roster) {
	void := func(e evidence) bool {
		trusted := slices.ContainsFunc(e.raisedBy, func(c place.Certificate) bool { return !keys.Refuses(c) })
		return !trusted && e.epoch == f.claim.Inbox.Epoch && e.own == f.claim.End
	}
	if slices.ContainsFunc(f.evidence, void) {
		f.keepEvidence(slices.DeleteFunc(slices.Clone(f.evidence), void))
	}
}

// weighRulings raises the alarm if another end has been confirmed for the claim's inputs. No ruling denies an alarm, since it
// does not show when it was signed. That is left to the heads.
func (f *follower) weighRulings(rulings []seat.Ruling) {
	for _, r := range rulings {
		if r.Inputs != f.claim.Inputs || r.End == f.claim.End {
			continue
		}
		found := evidence{epoch: r.Inbox.Epoch, own: f.claim.End, confirmed: r.End, raisedBy: place.Roster{r.By}}
		known := slices.IndexFunc(f.evidence, func(e evidence) bool { return e.lie() == found.lie() })
		cleared := found.lie() == f.claim.reported && !f.uncleared
		switch {
		case known >= 0:
			d := slices.Clone(f.evidence)
			d[known].raisedBy, d[known].deniedBy = joined(slices.Clone(d[known].raisedBy), found.raisedBy), nil
			f.keepEvidence(d)
		case f.alarm == nil && !cleared:
			f.raise(found)
		}
	}
}

// noteReported marks the claim once an alarm about it would outlast a power cut.
func (f *follower) noteReported() {
	// After a restore the epoch is played again, and the same lie may win it a second time. That is not the defeat that was cleared.
	if s := f.news.Newest.Standing; s.Stage == chain.Disputing && s.Closed.Epoch == f.claim.Inbox.Epoch && len(f.news.Rulings) == 0 {
		f.keepClaim(claim{Ruling: f.claim.Ruling})
		return
	}
	if !f.recalled || !f.alarmNote.Saved() {
		return
	}
	for _, e := range f.evidence {
		if e.alarm() != nil && e.epoch == f.claim.Inbox.Epoch && e.own == f.claim.End {
			f.keepClaim(claim{f.claim.Ruling, e.lie()})
			return
		}
	}
}
