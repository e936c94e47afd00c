package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Sold lists the sales of the epochs that have pages still to be paid.
func (l *Ledger) Sold() (sales []chain.Sale) {
	for _, e := range l.epochs {
		sales = append(sales, e.sales...)
	}
	return sales
}

// CheckInvariants holds the fields of each epoch that no block shows to what their comments say.
func (l *Ledger) CheckInvariants() error {
	if err := l.checkBonds(); err != nil {
		return err
	}
	for _, e := range l.epochs {
		var unpaid, unfunded uint32
		for page := range uint32(8 * max(len(e.unpaid), len(e.unfunded))) {
			switch {
			case e.unpaid.has(page) && e.unfunded.has(page):
				unpaid, unfunded = unpaid+1, unfunded+1
			case e.unpaid.has(page):
				unpaid++
			case e.unfunded.has(page):
				return fmt.Errorf("page %d of epoch %d is paid, and yet unfunded", page, e.Number)
			}
		}
		if unpaid != e.PagesLeft || unpaid == 0 && e.unpaid != "" || (unfunded == 0) != (e.Unfunded == 0) {
			return fmt.Errorf("epoch %d has %d unpaid pages, of which %d are unfunded: %+v", e.Number, unpaid, unfunded, e)
		}
		spent := map[chain.Account]uint64{}
		for _, s := range e.sales {
			spent[s.Buyer] += s.Price
		}
		if !maps.Equal(spent, e.spent) {
			return fmt.Errorf("the sales of epoch %d come to %v, and not %v", e.Number, spent, e.spent)
		}
		held := map[chain.AssetNumber]uint64{}
		for _, d := range e.deposits {
			held[l.assetOf(d.from)] += d.amount
		}
		for asset, b := range l.assets.books {
			i := slices.IndexFunc(b.held, func(h heldDeposits) bool { return h.epoch == e.Number })
			if want := held[chain.AssetNumber(asset)]; asset > 0 && e.PaidAt == 0 && (i < 0 && want > 0 || i >= 0 && b.held[i].sum != want) {
				return fmt.Errorf("asset %d holds %v for the deposits %v of epoch %d", asset, b.held, e.deposits, e.Number)
			}
		}
		if held[0] != e.held || e.PaidAt > 0 && e.deposits != nil {
			return fmt.Errorf("epoch %d holds %d for the deposits %v", e.Number, e.held, e.deposits)
		}
		if shown, _ := l.Epoch(e.Number); shown.sales != nil || shown.spent != nil || shown.deposits != nil {
			return fmt.Errorf("a check could change the sales of epoch %d", e.Number)
		}
	}
	return nil
}

// SetStamp gives the open epoch a stamp, as if many epochs had passed.
func (l *Ledger) SetStamp(stamp uint64) { l.open().skipped = stamp - l.OpenEpoch() }

// SetTarget names a paid epoch as the target, as if it held a large load.
func (l *Ledger) SetTarget(epoch uint64) { l.target = epoch }

// Held is how many epochs the ledger has room for in memory.
func (l *Ledger) Held() int { return cap(l.epochs) }

// Fill counts so many more withdrawals and other messages in the open epoch, as if earlier blocks had admitted them.
func (l *Ledger) Fill(withdrawals, others uint32) {
	l.open().Withdrawals += withdrawals
	l.open().Messages += withdrawals + others
}

// checkBonds holds each seat's counts to the bonds on its claims, and to the places that the epochs owe it.
func (l *Ledger) checkBonds() error {
	counts := map[chain.Account][2]uint64{}
	for _, s := range l.seats {
		if counts[s.Account] = [2]uint64{s.Claims, s.Lost + s.Repeats}; s.places(l.Played()) > l.Played().ClaimQuota {
			return fmt.Errorf("a seat is over its quota: %+v", s)
		}
	}
	for _, g := range l.games {
		for _, c := range g.claims {
			counts[c.by] = [2]uint64{counts[c.by][0] - c.bond/l.Played().Bond, counts[c.by][1]}
		}
	}
	for _, e := range l.epochs {
		for _, a := range slices.Concat(e.losers, e.repeaters) {
			counts[a] = [2]uint64{counts[a][0], counts[a][1] - 1}
		}
	}
	for a, rest := range counts {
		if rest != [2]uint64{} {
			return fmt.Errorf("seat %d is out by %d bonds and %d lost places", a, int64(rest[0]), int64(rest[1]))
		}
	}
	return nil
}

// UseLane counts so many more game moves against the block.
func (d *Draft) UseLane(moves uint64) { d.used.laneMoves += moves }

// Weigh counts so many more bits in the open epoch, as if earlier blocks had admitted them within the guard's rate.
func (l *Ledger) Weigh(bits uint64) {
	l.open().weight += bits
	l.refillGuard()
}

// Draw counts so many more bits in the open epoch, as if the next block had admitted them.
func (l *Ledger) Draw(bits uint64) {
	l.open().weight += bits
	l.weightDrawn = min(l.weightDrawn+bits, chain.BurstWeight)
}

// UnrecordedWeight is what the guard counts.
func (l *Ledger) UnrecordedWeight() uint64 { return l.unrecorded().weight }

// Admit adds a move's message to the block if there is room, without its id or its fee.
func (d *Draft) Admit(m chain.Message) bool {
	if d.Room() == 0 || !fits(d.l, d.used, m, 0, 0) {
		return false
	}
	d.used.moves++
	d.admit(m)
	return true
}

// Keep ends a draft, and makes it the ledger's next block.
func (d *Draft) Keep() *chain.Block {
	defer d.keep()
	return d.endBlock()
}

// CountDeposits counts so many more deposits in the open epoch.
func (l *Ledger) CountDeposits(n uint32) { l.open().Deposits += n }
