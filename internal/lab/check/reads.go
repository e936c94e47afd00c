package check

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// sighting says that by some time, a replica had shown a block to be committed.
type sighting struct {
	at      time.Time
	height  uint64
	replica string
}

// timeline is sightings in order of time, each higher than the last.
type timeline []sighting

// hostSightings are by host, and in no order.
type hostSightings map[string][]sighting

// addAnswer leaves out an answer that shows no more than the one before it, as most of a batch's do.
func (all hostSightings) addAnswer(s *opened) {
	var height uint64
	for _, r := range s.Receipts {
		height = max(height, r.Height)
	}
	if t := all[s.host]; len(t) == 0 || height > t[len(t)-1].height || s.Answered.Before(t[len(t)-1].at) && height > 0 {
		all[s.host] = append(t, sighting{s.Answered, height, s.Replica})
	}
}

// gatherTimelines adds what the clients of each host were served and read to what they were answered. One host has one
// clock, so whatever one of its clients saw binds the reads of them all.
func (c *checker) gatherTimelines(seen hostSightings) map[string]timeline {
	for _, client := range c.Clients {
		t := seen[client.Host]
		for _, s := range client.Served {
			t = append(t, sighting{s.At, s.Height, s.Replica})
		}
		for _, r := range client.Reads {
			t = append(t, sighting{r.Ended, r.Height, r.Replica})
		}
		seen[client.Host] = t
	}
	hosts := map[string]timeline{}
	for host, all := range seen {
		slices.SortFunc(all, func(a, b sighting) int { return a.at.Compare(b.at) })
		rising := timeline{{}}
		for _, s := range all {
			if s.height > rising[len(rising)-1].height {
				rising = append(rising, s)
			}
		}
		hosts[host] = rising
	}
	return hosts
}

// before is the highest sighting earlier than a time.
func (t timeline) before(at time.Time) sighting {
	i, _ := slices.BinarySearchFunc(t, at, func(s sighting, at time.Time) int { return s.at.Compare(at) })
	return t[max(i, 1)-1]
}

// checkReads makes sure that each read is of a committed block, no older than
// any seen before it began. The model checks those of accounts as it goes.
func (c *checker) checkReads(applied *moveIndex, settled settlements) {
	for _, client := range c.Clients {
		for _, r := range client.Reads {
			if seen := c.timelines[client.Host].before(r.Began); r.Height < seen.height {
				c.report(StaleRead, r.Height, "replica %s gave it as current to a read begun at %s, though replica %s had shown block %d at %s",
					r.Replica, clock(r.Began), seen.replica, seen.height, clock(seen.at))
			}
			switch {
			case c.setAside(r.Height):
			case r.Height > c.height():
				c.report(WrongRead, r.Height, "replica %s answered from it at %s, but the chain ends at block %d", r.Replica, clock(r.Ended), c.height())
			case r.Head != nil && r.Height > 0 && !c.holds(r.Height, *r.Head):
				c.report(WrongRead, r.Height, "replica %s gave its header as %s, not %s", r.Replica, r.Head, c.block(r.Height).Hash())
			case r.Withdrawal != nil:
				if want := c.withdrawalAt(r.Height, r.Withdrawal.ID, applied, settled); *r.Withdrawal != want {
					c.report(WrongRead, r.Height, "replica %s described a withdrawal as %+v, not %+v", r.Replica, *r.Withdrawal, want)
				}
			}
		}
	}
}

// withdrawalAt is how far a withdrawal had come after the block at height.
func (c *checker) withdrawalAt(height uint64, id chain.MoveID, applied *moveIndex, settled settlements) record.Withdrawal {
	w := record.Withdrawal{ID: id}
	at := applied.find(id)
	if at == nil || at.kind != chain.KindWithdraw || at.height > height {
		return w
	}
	w.Saved = at.height
	if int(at.number) >= len(settled[at.epoch]) {
		return w
	}
	s := settled[at.epoch][at.number]
	switch {
	case s.settled > height:
	case s.debt == nil:
		w.Settled, w.Paid = s.settled, s.paid
	case s.cleared == 0 || s.cleared > height:
		w.Owed = record.Owed{Payee: c.keyOf(s.debt.Payee), Amount: s.debt.Amount}
	default:
		w.Settled, w.Paid = s.cleared, s.paid
	}
	if s.sold > 0 {
		w.Sale = record.Sale{Buyer: c.keyOf(s.sale.Buyer), Price: s.sale.Price, Arrived: s.sale.Arrived}
	}
	return w
}
