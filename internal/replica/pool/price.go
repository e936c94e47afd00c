package pool

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Whatever has run out gets a price of entry, which is a cent above the marginal bid among those that compete for it.
// A bid costs nothing until it is taken. So those that wait set only the rate of their own queue, and the best of them sets none.
// An epoch's deposits have no price, since no bid gets another in.

var (
	fuelled = []queueID{callQueue, deploymentQueue}
	// These share the inbox and the guard.
	inInbox = []queueID{quotedQueue, withdrawalQueue, transferQueue, depositQueue, callQueue, deploymentQueue}
)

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

	if bytes := f.lackOf(ledger.Bytes, paying...); bytes.found() {
		bytes.most *= 2 // Bidders have two turns, and shorter moves with any bid may end each.
		p.Slot = max(p.Slot, displace(ledger.Bytes, bytes, f.winners(paying...)))
	}
	if free := &f.queues[freeQueue]; free.stopped || free.lacks[ledger.Bytes].found() {
		p.Slot = max(p.Slot, 1)
	}
	// The next block that has room in the inbox has at least this much for bidders.
	f.pricePlaces(&p, max(min(least, int(c.PlacesReserve())/2), 1))
	if len(f.queues[quotedQueue].taken) == chain.MaxBlockSales {
		p.WithdrawalSlot = max(p.WithdrawalSlot, outbid(f.bidsTaken(quotedQueue)))
	}
	f.priceCalls(&p)
	return p
}

// pricePlaces sets the rates of those who wait for places in the inbox, of which the next block may have as few as room.
func (f *filling[T]) pricePlaces(p *rates.Rates, room int) {
	if f.queues[withdrawalQueue].stopped || f.lackOf(ledger.WithdrawalPlaces, quotedQueue).found() {
		p.Slot = max(p.Slot, outbid(f.bidsTaken(quotedQueue, withdrawalQueue, transferQueue, depositQueue)))
		p.WithdrawalSlot = f.lane.marginalPlace(room, withdrawalQueue)
	}
	rivals := []queueID{transferQueue, depositQueue}
	if f.queues[depositQueue].lacks[ledger.Deposits].found() {
		rivals = rivals[:1]
	}
	if places := f.lackOf(ledger.CommonPlaces, quotedQueue, transferQueue, depositQueue); places.found() || f.queues[transferQueue].stopped {
		p.Slot = max(p.Slot, outbid(f.bidsTaken(transferQueue, depositQueue)))
		p.TransferSlot = max(f.lane.marginalPlace(room, rivals...), displace(ledger.CommonPlaces, places, f.commonWinners()))
	}
	// Calls may have taken the last places though no transfer has come to find that out. One that opens a purse needs two.
	if f.lackOf(ledger.CommonPlaces, fuelled...).found() && f.ledger.RoomForTransfers() < 2 {
		p.TransferSlot = max(p.TransferSlot, displace(ledger.CommonPlaces, lack{1, 2}, f.commonWinners()))
	}
}

// priceCalls sets the rate of the moves that need steps. Only those can need many slots or places at once.
func (f *filling[T]) priceCalls(p *rates.Rates) {
	u, c := f.lane, f.ledger.Constants()
	// One call can be alone in its block, so if the price followed only that, every caller would raise it for the next.
	p.CallUnit = u.marginal(min(c.ReleasedSteps(rates.Hold), c.BlockSteps), func(m *userMove[T]) uint64 { return m.steps }, fuelled...)
	p.CallUnit = max(p.CallUnit, f.priceFuel())
	if slots := f.lackOf(ledger.Slots, fuelled...); slots.found() {
		rate := displace(ledger.Slots, slots.beyond(uint64(f.room())), f.winners(paying...))
		if p.Slot, p.CallUnit = max(p.Slot, 1), max(p.CallUnit, rate); f.room() == 0 {
			p.Slot = max(p.Slot, rate) // Lower bids have filled the gap that it left, and the next block may have no such gap.
		}
	}
	if places := f.lackOf(ledger.CommonPlaces, fuelled...); places.found() {
		left, _ := f.ledger.RoomForCalls()
		p.Slot, p.CallUnit = max(p.Slot, 1), max(p.CallUnit, displace(ledger.CommonPlaces, places.beyond(left), f.commonWinners()))
	}
}

// priceFuel beats the cheapest quarter of the steps that the last blocks took. It is 0 unless a call waits for steps.
func (f *filling[T]) priceFuel() uint64 {
	u, fresh, going := f.lane, f.ledger.Constants().ReleasedSteps(1), f.lane.prices.Going().CallUnit
	var paid, led []share
	followers := 0
	for _, w := range f.winners(fuelled...) {
		s := share{w.bid, w.move.steps}
		// A bid below the rate may be what set it, and must still count. But a rate of one cent need not have come from any tip.
		if paid = append(paid, s); s.bid == going || s.bid == 0 && going == 1 {
			s.bid, followers = 0, followers+1
		}
		led = append(led, s)
	}
	u.fuelPaid[f.height%rates.Hold], u.fuelLed[f.height%rates.Hold] = lowestQuarter(paid), lowestQuarter(led)

	lacked, recent := f.lackOf(ledger.Steps, fuelled...), u.fuelPaid
	if !lacked.found() {
		return 0
	}
	// A call of more steps than a block releases can wait while fuel is to spare, and pays nothing for that. If those who only
	// meet the rate then counted, it would rise without end, and keep that call out. So it lapses, and the call gets its turn.
	if lacked.least > fresh {
		if recent = u.fuelLed; going > 0 && followers > 0 && followers == len(paid) {
			return 0
		}
	}
	// A few small calls have not taken the steps that others wait for, whatever they tipped.
	if cheapest := lowestQuarter(recent[:]); cheapest.steps >= fresh/2 {
		return cheapest.bid + 1
	}
	return 1
}

// share is some steps, and what was bid for each unit of them.
type share struct{ bid, steps uint64 }

// lowestQuarter gives all the steps of some shares, and the highest bid for the cheapest quarter of those.
// Small calls fill what large ones leave, so the lowest bid of all says little.
func lowestQuarter(shares []share) (sum share) {
	slices.SortFunc(shares, func(a, b share) int { return cmp.Compare(a.bid, b.bid) })
	for _, s := range shares {
		sum.steps += s.steps
	}
	for i, below := 0, uint64(0); 4*below < sum.steps; i++ {
		sum.bid, below = shares[i].bid, below+shares[i].steps
	}
	return sum
}

// displace beats enough of some winners to make room for the largest move that lacked a resource, or else for the smallest.
// If they hold too little even for that, they are not what kept it out, and it is 1.
func displace[T any](r ledger.Resource, wanted lack, winners []winner[T]) uint64 {
	rate, freed := uint64(1), uint64(0)
	for _, w := range winners {
		before := freed
		if freed += w.move.need(r); freed >= wanted.most {
			return w.bid + 1
		} else if before < wanted.least && freed >= wanted.least {
			rate = w.bid + 1
		}
	}
	return rate
}

// winners lists the moves that the block took from some queues, the lowest bid first.
func (f *filling[T]) winners(queues ...queueID) (all []winner[T]) {
	for _, q := range queues {
		all = append(all, f.queues[q].taken...)
	}
	slices.SortFunc(all, func(a, b winner[T]) int { return cmp.Compare(a.bid, b.bid) })
	return all
}

// commonWinners are the winners that hold places which any move could have had. The lowest withdrawals hold the reserve.
func (f *filling[T]) commonWinners() []winner[T] {
	c := f.ledger.Constants()
	reserve := int(max(c.BlockReserve()/abi.BasicAllowance, c.PlacesReserve())) - len(f.queues[freeQueue].taken)
	return slices.DeleteFunc(f.winners(inInbox...), func(w winner[T]) bool {
		if !w.move.needs.Reserve {
			return false
		}
		reserve--
		return reserve >= 0
	})
}

// bidsTaken lists the bids that the block took from some queues, the lowest first.
func (f *filling[T]) bidsTaken(queues ...queueID) (bids []uint64) {
	for _, q := range queues {
		for _, w := range f.queues[q].taken {
			bids = append(bids, w.bid)
		}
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
func (u *userLane[T]) marginalPlace(places int, queues ...queueID) uint64 {
	return u.marginal(uint64(max(places, 2)), func(*userMove[T]) uint64 { return 1 }, queues...)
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
