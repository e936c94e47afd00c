package pool

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
)

// A block's price of entry is a cent above the marginal bid for whatever ran out: slots, room in the inbox, or steps for calls.
// A bid costs nothing until it is taken. So those that wait set only the rate of their own queue, and the best of them sets none.

// price is asked once the block is filled.
func (f *filling[T]) price() (p rates.Rates) {
	u, c := f.lane, f.ledger.Constants()
	paid := f.bidsTaken(paying...)
	if f.room() == 0 {
		p.Slot = outbid(paid)
		if len(f.queues[freeQueue].taken) > len(paid)+1 {
			p.Slot = 1 // Free withdrawals get more than their half only when no bidder is left.
		}
	}
	if u.ration.Paid <= 0 {
		p.Slot = outbid(paid)
	}
	// A dispute may take all of a block but this.
	least := max((int(c.BlockMoves-c.LaneMoves)-f.withheld)/2, 1)
	if len(paid) >= least {
		p.UrgentSlot = paid[len(paid)-least] + 1
	}

	// The next block that has room in the inbox has at least this much for bidders.
	room := max(min(least, int(c.PlacesReserve())/2), 1)
	if f.queues[freeQueue].stopped {
		p.Slot = max(p.Slot, 1)
	}
	if f.queues[withdrawalQueue].stopped || f.queues[quotedQueue].stopped {
		p.Slot = max(p.Slot, outbid(f.bidsTaken(quotedQueue, withdrawalQueue, transferQueue)))
		p.WithdrawalSlot = u.marginalPlace(withdrawalQueue, room)
	}
	if f.queues[transferQueue].stopped {
		p.Slot = max(p.Slot, outbid(f.bidsTaken(transferQueue)))
		p.TransferSlot = u.marginalPlace(transferQueue, room)
	}

	// One call can be alone in its block, so if the price followed those taken, every caller would raise it for the next.
	steps := min(c.ReleasedSteps(rates.Hold), c.BlockSteps)
	p.CallUnit = u.marginal(steps, func(m *userMove[T]) uint64 { return m.steps }, callQueue, deploymentQueue)
	return p
}

// bidsTaken lists the bids that the block took from some queues, the lowest first.
func (f *filling[T]) bidsTaken(queues ...queueID) (bids []uint64) {
	for _, q := range queues {
		bids = append(bids, f.queues[q].taken...)
	}
	slices.Sort(bids)
	return bids
}

// outbid is the rate that beats the lowest of some sorted bids.
func outbid(bids []uint64) uint64 {
	if len(bids) == 0 {
		return 1
	}
	return bids[0] + 1
}

// marginalPlace beats the bid that is to take the last of so many places. It takes two to set a price, since one may be void.
func (u *userLane[T]) marginalPlace(q queueID, places int) uint64 {
	return u.marginal(uint64(max(places, 2)), func(*userMove[T]) uint64 { return 1 }, q)
}

// mostPriced bounds the moves that a price looks at, so that no crowd makes a block slow to build.
const mostPriced = 4096

// marginal beats the first waiting bid at which those before it, and itself, use up some room that the queues share. It is 0 if all of them do not.
func (u *userLane[T]) marginal(room uint64, size func(*userMove[T]) uint64, queues ...queueID) uint64 {
	var best []*userMove[T]
	for _, q := range queues {
		var used, seen uint64
		for m := range u.queues[q].all {
			best, used, seen = append(best, m), used+size(m), seen+1
			if used >= room && seen > 1 || seen == mostPriced {
				break
			}
		}
	}
	slices.SortStableFunc(best, func(a, b *userMove[T]) int { return cmp.Compare(b.bid(), a.bid()) })
	var used uint64
	for i, m := range best {
		if used += size(m); used >= room && i > 0 || i+1 == mostPriced {
			return m.bid() + 1
		}
	}
	return 0
}
