package check

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// The audit's part in fast exits. It shares nothing with the model's market: that
// one says what the rules do, and this one what a user was promised. Each withdrawal
// is paid exactly once, by a buyer or by the escrow, and never by the escrow early.

// sell checks one sale against the withdrawal that was signed.
func (c *checker) sell(withdrawals []settlement, sale chain.Sale, height uint64) {
	if int(sale.Number) >= len(withdrawals) {
		c.report(WrongSale, height, "epoch %d has no withdrawal %d, yet it was sold as %+v", sale.Epoch, sale.Number, sale)
		return
	}
	s := &withdrawals[sale.Number]
	switch {
	case s.sold > 0 || s.settled > 0:
		c.report(PaidTwice, height, "withdrawal %d of epoch %d was sold or settled in block %d, and then sold as %+v",
			sale.Number, sale.Epoch, max(s.sold, s.settled), sale)
		return
	case height != s.saved || !slices.ContainsFunc(s.quotes, func(q chain.Quote) bool { return q.Provider == c.keyOf(sale.Buyer) && q.Price == sale.Price }):
		c.report(WrongSale, height, "withdrawal %d of epoch %d, saved in block %d, carried no quote for %+v", sale.Number, sale.Epoch, s.saved, sale)
	case sale.To != s.deserve.To || sale.Amount != s.deserve.Amount || sale.Arrived != sale.Price-c.deducted(s, sale.Epoch):
		c.report(WrongSale, height, "withdrawal %d of epoch %d asked for %+v with a tip of %d, but was sold as %+v", sale.Number, sale.Epoch, s.deserve, s.tip, sale)
	case s.deserve.Status != abi.Accepted && slices.Contains(c.Note.Providers, c.keyOf(sale.Buyer)):
		c.report(BadBuy, height, "provider %s bought withdrawal %d of epoch %d, which is not accepted", c.keyOf(sale.Buyer), sale.Number, sale.Epoch)
	}
	s.sold, s.sale = height, sale
}

// deducted is what a sale may keep back from the recipient. The seller of another asset pays in dollars.
func (c *checker) deducted(s *settlement, epoch uint64) uint64 {
	if s.asset > 0 {
		return 0
	}
	return c.feeOfSale(epoch, s.expiry) + s.tip + s.opening
}

// openingsIn has what each of a block's withdrawals owes for its recipient's account, and adds the block's new accounts to a count.
func (c *checker) openingsIn(b *chain.Block, accounts *int) (prices []uint64) {
	for _, e := range b.Entries {
		var price uint64
		for _, h := range neededBy(e.Move) {
			if next := chain.Account(*accounts); h.Key == c.keyOf(next) && h.Asset == c.laterPurses[next] {
				*accounts++
				price += (&model{Constants: c.terms.of(b.Outcome.Epoch).Constants}).priceOfAccount(uint64(*accounts))
			}
		}
		if e.Move.Kind() == chain.KindWithdraw {
			prices = append(prices, price)
		}
	}
	return prices
}

// checkSold makes sure that each withdrawal which a block saved with quotes has been paid for.
func (c *checker) checkSold(withdrawals []settlement, height uint64) {
	for number, s := range slices.Backward(withdrawals) {
		if s.saved != height {
			return
		}
		if len(s.quotes) > 0 && s.sold == 0 {
			c.report(WrongSale, height, "withdrawal %d was saved with quotes, and not sold", number)
		}
	}
}

// checkPayee makes sure that the escrow pays whoever is still owed the money.
func (c *checker) checkPayee(s *settlement, p chain.Payout, height uint64) {
	switch owed := p.To; {
	case !p.Paid() || p.Record != s.deserve:
	case s.sold > 0 && p.Payee != s.sale.Buyer && p.Payee == owed:
		c.report(PaidTwice, height, "withdrawal %d of epoch %d was sold in block %d, and the escrow paid its recipient again", p.Number, p.Epoch, s.sold)
	case s.sold > 0 && p.Payee != s.sale.Buyer, s.sold == 0 && p.Payee != owed:
		c.report(WrongPayout, height, "withdrawal %d of epoch %d was paid to account %d, which is not owed it", p.Number, p.Epoch, p.Payee)
	}
}

// neededBy lists the accounts that must be open once a move is applied, in the order in which it would open them.
func neededBy(move chain.Move) []chain.Holder {
	switch to := chain.Recipient(move); {
	case to.Key == chain.Key{} || to.Key == chain.Escrow:
		return nil
	case to.Asset.IsZero():
		return []chain.Holder{to}
	default:
		return []chain.Holder{{Key: to.Key}, to}
	}
}

// listKeys gives the key of each account, by its index, and sets laterPurses. The first move to need an account has opened it.
func (c *checker) listKeys() (keys []chain.Key) {
	ids, opened := []chain.AssetID{{}}, make(map[chain.Holder]bool, len(c.Genesis.Accounts))
	for _, l := range c.Genesis.Assets {
		ids = append(ids, idOf(l))
	}
	for _, a := range c.Genesis.Accounts {
		keys, opened[chain.Holder{Key: a.Key, Asset: ids[a.Asset]}] = append(keys, a.Key), true
	}
	c.laterPurses = map[chain.Account]chain.AssetID{}
	for b := range c.wholeBlocks() {
		for _, e := range b.Entries {
			for _, h := range neededBy(e.Move) {
				if !opened[h] {
					c.laterPurses[chain.Account(len(keys))] = h.Asset
					keys, opened[h] = append(keys, h.Key), true
				}
			}
		}
	}
	return keys
}

func (c *checker) keyOf(a chain.Account) chain.Key {
	if keys := c.keys(); int(a) < len(keys) {
		return keys[a]
	}
	return chain.Key{}
}

// measureSales takes an epoch's figures that count from a user's request. Money has
// arrived when the user's host first sees the block that pays it.
func (c *checker) measureSales(withdrawals []settlement, requests map[uint32]request, f *Figures) {
	var cash []time.Duration
	for number, s := range withdrawals {
		r, timed := requests[uint32(number)]
		valid, sold := s.deserve.Status == abi.Accepted, s.sold > 0
		switch {
		case sold && !valid:
			f.Bought++
			f.BoughtOverdrafts++
		case sold && r.fast != nil:
			f.Bought++
			f.ValidOffers++
			cash = append(cash, c.seen(r.host, s.sold).Sub(r.fast.Asked))
			if r.fast.Tries == 1 {
				f.firstTries++
			}
		case valid && r.fast != nil:
			f.ValidOffers++
		}
		if timed && !sold && s.settled > 0 {
			raise(&f.RequestWaitMaxS, float64(c.seen(r.host, s.settled).Sub(r.sent).Milliseconds())/1000)
		}
	}
	f.CashP50Ms, f.CashP99Ms = percentile(cash, 50).Milliseconds(), percentile(cash, 99).Milliseconds()
	f.shareOut()
}

func (f *Figures) shareOut() {
	f.BoughtShare = float64(f.Bought-f.BoughtOverdrafts) / float64(max(f.ValidOffers, 1))
	f.FirstTryShare = float64(f.firstTries) / float64(max(f.ValidOffers, 1))
}

// seen is when a host first knew of a block. If it never did, that is the time in the header.
func (c *checker) seen(host string, height uint64) time.Time {
	t := c.timelines[host]
	i, _ := slices.BinarySearchFunc(t, height, func(s sighting, height uint64) int { return int(s.height) - int(height) })
	if i == len(t) {
		return time.UnixMilli(c.block(height).Time)
	}
	return t[i].at
}

// blocksWaited counts the blocks that a move could have been in, up to the one that
// holds it. It allows a quarter of a block time for the move to reach the leader.
func (c *checker) blocksWaited(sent time.Time, height uint64) (blocks uint64) {
	arrived := sent.Add(time.Duration(c.constants.BlockTime) / 4).UnixMilli()
	for blocks = 1; blocks < height && c.block(height-blocks).Time >= arrived; {
		blocks++
	}
	return blocks
}
