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
// The validator therefore keeps a note of its last claims, and compares those with the epoch results of the replicas that turn it away.
//
// The thief of a replaced key can have it execute an epoch that is made up. So a claim is kept beside the
// later ones until all who named its inputs have named a later one's, or until most of the replicas have.

// claimFile holds that note. Each claim has two records, newest first: its outcome with reported, and then namedBy with history.
const claimFile = "claim"

// claim is the outcome that the validator expects on an epoch that it has executed.
type claim struct {
	seatwire.Outcome
	// history is how a head would name it if it won. It is zero once an alarm for its defeat is on the disk, or if an earlier release noted it.
	history seatwire.Winner
	// reported names its defeat, once the alarm for that is on the disk. So an operator can clear that alarm.
	reported chain.Hash
	// namedBy lists those whose heads have named its inputs, and no later claim's. It is empty until a head has.
	namedBy place.Roster
}

// claims holds the last claim, and then the earlier ones that may still be the last true one. Nothing in it is changed in place.
type claims []claim

// mostClaims bounds those. A thief's word takes no more places than a head has pending epochs, however many he makes up.
const mostClaims = 4 * chain.MaxUnpaid

func (cs claims) index(inputs seatwire.Inputs) int {
	return slices.IndexFunc(cs, func(c claim) bool { return c.Inputs == inputs })
}

// with makes an outcome the last claim. It replaces any other end of the same inputs, which only a fault can have given.
func (cs claims) with(o seatwire.Outcome, history seatwire.Winner) claims {
	last := claim{Outcome: o}
	if i := cs.index(o.Inputs); i >= 0 {
		if cs[i].End == o.End {
			last = cs[i]
		}
		cs = slices.Concat(cs[:i], cs[i+1:])
	}
	last.history = history
	return slices.Concat(claims{last}, cs[:min(len(cs), mostClaims-1)])
}

// after returns the claims in the light of some news. Those who name the last claim's epoch as pending
// no longer stand behind any claim that they do not name so. With votes the newest confirmed epoch counts too, since it may never have been pending.
func (cs claims) after(news seat.News) (kept claims) {
	a, namers := agendaOf(news.Newest), news.NamedBy
	named := func(c claim) bool {
		said, _ := a.inputs(c.Inbox.Epoch)
		current := a.pending(c.Inbox.Epoch) || a.Voting && c.Inbox.Epoch == a.Confirmed
		return current && c.Inbox == said.inbox && c.Start == cmp.Or(said.start, c.Start)
	}
	if len(cs) == 0 || len(namers) == 0 || !named(cs[0]) {
		return cs
	}
	most := 2*len(namers) > int(namers[0].Replicas)
	for _, c := range cs {
		unknown := len(c.namedBy) == 0
		others := slices.DeleteFunc(slices.Clone(c.namedBy), func(holder place.Certificate) bool { return slices.Contains(namers, holder) })
		switch {
		case named(c):
			c.namedBy = joined(slices.Clone(c.namedBy), namers)
		case !most && (unknown || len(others) > 0):
			c.namedBy = others
		default:
			continue
		}
		kept = append(kept, c)
	}
	return kept
}

func (cs claims) epochs() (epochs []uint64) {
	for _, c := range cs {
		epochs = append(epochs, c.Inbox.Epoch)
	}
	return epochs
}

func (cs claims) records() (records [][]byte) {
	for _, c := range cs {
		var outcome, namedBy wire.Writer
		c.Write(&outcome)
		outcome.B32(c.reported)
		c.namedBy.Write(&namedBy)
		c.history.Write(&namedBy)
		records = append(records, outcome, namedBy)
	}
	return records
}

// readClaims is the inverse of records. It stops at the first claim that it cannot read.
func readClaims(records [][]byte) (cs claims) {
	for pair := range slices.Chunk(records, 2) {
		r := wire.NewReader(pair[0])
		c := claim{Outcome: seatwire.ReadOutcome(r), reported: r.B32()}
		if r.Done() != nil || len(pair) < 2 {
			break
		}
		r = wire.NewReader(pair[1])
		c.namedBy, c.history = place.ReadRoster(r), seatwire.ReadWinner(r)
		cs = append(cs, c)
	}
	return cs
}

// beatenBy reports whether an epoch result confirms another end or another history for the claim's inputs.
func (c claim) beatenBy(r seat.EpochResult) bool {
	otherTerms := r.Winner.Epoch == c.history.Epoch && r.Winner.TermsPrefix != c.history.TermsPrefix
	return r.Outcome.Inputs == c.Inputs && !otherTerms && (r.Outcome.End != c.End || r.Winner.Beats(c.history))
}

// lie names the false end in an epoch result that has beaten the claim.
func (c claim) lie(r seat.EpochResult) chain.Hash {
	return nameLie(c.Inbox.Epoch, c.End, r.Outcome.End)
}

// defeat names that lie's win. The same lie may win again on a restored ledger, and only the era tells the two apart.
func (c claim) defeat(r seat.EpochResult) chain.Hash {
	var w wire.Writer
	w.B32(c.lie(r))
	w.U64(r.Era)
	return sha256.Sum256(w)
}

// keepClaims replaces the claims, in memory and on the disk.
func (f *follower) keepClaims(cs claims) {
	same := func(a, b claim) bool {
		return a.Outcome == b.Outcome && a.history == b.history && a.reported == b.reported && slices.Equal(a.namedBy, b.namedBy)
	}
	if slices.EqualFunc(cs, f.claims, same) {
		return
	}
	f.claims = cs
	f.seat.Stand(cs.epochs())
	f.claimNote.Set(cs.records())
}

// recallClaims reads what an earlier process left. Like recallAlarm, it holds nothing up.
func (f *follower) recallClaims() {
	f.tasks.Go(func() {
		records, _ := f.claimNote.Read(f.ctx)
		saved := readClaims(records)
		if len(saved) == 0 {
			return
		}
		f.deliver(f.ctx, func() error {
			if len(f.claims) == 0 {
				f.claims = saved // The disk has them already.
				f.seat.Stand(saved.epochs())
				return nil
			}
			all := slices.Concat(f.claims, slices.DeleteFunc(saved, func(c claim) bool { return f.claims.index(c.Inputs) >= 0 }))
			f.keepClaims(all[:min(len(all), mostClaims)])
			return nil
		})
	})
}

// dropThievesWord voids evidence against a claim that rests on replaced keys alone. If it
// is true, the next epoch result raises it again. No epoch result would do so for other evidence, so that is left to the heads.
func (f *follower) dropThievesWord(keys place.Roster) {
	void := func(e evidence) bool {
		trusted := slices.ContainsFunc(e.raisedBy, func(c place.Certificate) bool { return !keys.Refuses(c) })
		return !trusted && slices.ContainsFunc(f.claims, func(c claim) bool { return e.epoch == c.Inbox.Epoch && e.own == c.End })
	}
	if slices.ContainsFunc(f.evidence, void) {
		f.keepEvidence(slices.DeleteFunc(slices.Clone(f.evidence), void))
	}
}

// weighEpochResults raises the alarm if another claim has been confirmed for a claim's inputs. No epoch result denies an alarm, since it
// does not show when it was signed. That is left to the heads.
func (f *follower) weighEpochResults(epochResults []seat.EpochResult) {
	for _, r := range epochResults {
		beaten := slices.IndexFunc(f.claims, func(c claim) bool { return c.beatenBy(r) })
		if beaten < 0 {
			continue
		}
		c := f.claims[beaten]
		found := evidence{epoch: c.Inbox.Epoch, own: c.End, confirmed: r.Outcome.End, raisedBy: place.Roster{r.By}}
		known := slices.IndexFunc(f.evidence, func(e evidence) bool { return e.lie() == found.lie() })
		cleared := c.defeat(r) == c.reported && !f.uncleared
		switch {
		case known >= 0:
			d := slices.Clone(f.evidence)
			d[known].raisedBy, d[known].deniedBy, d[known].orphaned = joined(slices.Clone(d[known].raisedBy), found.raisedBy), nil, false
			f.keepEvidence(d)
		case !cleared && !f.evidence.covers(found):
			f.raise(found)
		}
	}
}

// noteReported marks each claim once an alarm about it would outlast a power cut.
func (f *follower) noteReported(epochResults []seat.EpochResult) {
	marked := slices.Clone(f.claims)
	for i, c := range marked {
		marked[i].reported = f.reportedOf(c, epochResults)
		overdue := f.overdueOf(c)
		lost := f.agenda.beats(c.history) || slices.ContainsFunc(epochResults, c.beatenBy) || overdue != nil && overdue.beaten
		if lost && f.evidence.covers(evidence{epoch: c.Inbox.Epoch}) && f.recalled && f.alarmNote.Saved() {
			marked[i].history = seatwire.Winner{}
		}
	}
	f.keepClaims(marked)
}

// reportedOf returns what a claim's mark should now be.
func (f *follower) reportedOf(c claim, epochResults []seat.EpochResult) chain.Hash {
	// While the epoch is in dispute, no defeat that was reported can be the one that ends it. A thief may have made that one up, era and all.
	if f.agenda.pending(c.Inbox.Epoch) && len(epochResults) == 0 {
		return chain.Hash{}
	}
	if !f.recalled || !f.alarmNote.Saved() {
		return c.reported
	}
	alarming := slices.DeleteFunc(slices.Clone(epochResults), func(r seat.EpochResult) bool {
		stands := func(e evidence) bool { return e.alarm() != nil && e.lie() == c.lie(r) }
		return !c.beatenBy(r) || !slices.ContainsFunc(f.evidence, stands)
	})
	if len(alarming) == 0 {
		return c.reported
	}
	// A replica with a disk from before a loss will come to rule as the others do.
	return c.defeat(slices.MaxFunc(alarming, func(a, b seat.EpochResult) int { return cmp.Compare(a.Era, b.Era) }))
}
