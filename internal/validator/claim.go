package validator

import (
	"cmp"
	"crypto/sha256"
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

// claim is the outcome that the validator expects on the last epoch that it has executed. It is zero if there is none.
type claim struct {
	seatwire.Outcome
	// reported names its defeat, once the alarm for that is on the disk. So an operator can clear that alarm.
	reported chain.Hash
}

// beatenBy reports whether a ruling confirms another end for the claim's inputs.
func (c claim) beatenBy(r seat.Ruling) bool {
	return r.Outcome.Inputs == c.Inputs && r.Outcome.End != c.End
}

// lie names the false end in a ruling that has beaten the claim.
func (c claim) lie(r seat.Ruling) chain.Hash { return nameLie(c.Inbox.Epoch, c.End, r.Outcome.End) }

// defeat names that lie's win. The same lie may win again on a restored ledger, and only the era tells the two apart.
func (c claim) defeat(r seat.Ruling) chain.Hash {
	var w wire.Writer
	w.B32(c.lie(r))
	w.U64(r.Era)
	return sha256.Sum256(w)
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
		saved := claim{seatwire.ReadOutcome(r), r.B32()}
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
		if !f.claim.beatenBy(r) {
			continue
		}
		found := evidence{epoch: f.claim.Inbox.Epoch, own: f.claim.End, confirmed: r.Outcome.End, raisedBy: place.Roster{r.By}}
		known := slices.IndexFunc(f.evidence, func(e evidence) bool { return e.lie() == found.lie() })
		cleared := f.claim.defeat(r) == f.claim.reported && !f.uncleared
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
func (f *follower) noteReported(rulings []seat.Ruling) {
	// While the epoch is in dispute, no defeat that was reported can be the one that ends it. A thief may have made that one up, era and all.
	if s := f.news.Newest.Standing; s.Stage == chain.Disputing && s.Closed.Epoch == f.claim.Inbox.Epoch && len(rulings) == 0 {
		f.keepClaim(claim{Outcome: f.claim.Outcome})
		return
	}
	if !f.recalled || !f.alarmNote.Saved() {
		return
	}
	alarming := slices.DeleteFunc(slices.Clone(rulings), func(r seat.Ruling) bool {
		stands := func(e evidence) bool { return e.alarm() != nil && e.lie() == f.claim.lie(r) }
		return !f.claim.beatenBy(r) || !slices.ContainsFunc(f.evidence, stands)
	})
	if len(alarming) > 0 {
		// A replica with a disk from before a loss will come to rule as the others do.
		newest := slices.MaxFunc(alarming, func(a, b seat.Ruling) int { return cmp.Compare(a.Era, b.Era) })
		f.keepClaim(claim{f.claim.Outcome, f.claim.defeat(newest)})
	}
}
