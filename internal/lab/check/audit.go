package check

import (
	"math"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// bank is Kestrel's balances.
type bank struct {
	founded []uint64                            // of the genesis's accounts
	later   map[chain.Account]uint64            // of all others
	assets  map[chain.Account]chain.AssetNumber // of the purses among those
	genesis []genesis.Account
	calls   []callEffect // of every call to an application
	called  int          // how many of those it has had
	// rawCalls says that calls also has those to a raw guest, since the run's guest is meant to be faulty.
	rawCalls bool
}

func (c *checker) newBank(calls []callEffect) *bank {
	return &bank{
		founded: c.Genesis.Balances(), later: map[chain.Account]uint64{},
		assets: map[chain.Account]chain.AssetNumber{}, genesis: c.Genesis.Accounts, calls: calls, rawCalls: c.Note.FaultyGuest,
	}
}

func (b *bank) balance(a chain.Account) uint64 {
	if int(a) < len(b.founded) {
		return b.founded[a]
	}
	return b.later[a]
}

func (b *bank) assetOf(a chain.Account) chain.AssetNumber {
	if int(a) < len(b.genesis) {
		return b.genesis[a].Asset
	}
	return b.assets[a]
}

// add changes a balance modulo 2^64.
func (b *bank) add(a chain.Account, change uint64) {
	if int(a) < len(b.founded) {
		b.founded[a] += change
	} else {
		b.later[a] += change
	}
}

// handle does what docs/machine.md says of a message, and returns its status.
func (b *bank) handle(m chain.Message) uint32 {
	debits := m.Type() == abi.Transfer || m.Type() == abi.Withdraw
	credits := m.Type() == abi.Transfer || m.Type() == abi.Deposit
	switch {
	case m.IsData():
		return abi.Invalid
	case m.Type() == openMessage:
		b.add(m.To, -b.balance(m.To))
		b.assets[m.To] = chain.AssetNumber(m.Amount % mostAssets)
	case m.App() > 0, m.Type() == abi.Call && b.rawCalls:
		return b.call()
	case debits && b.balance(m.From) < m.Amount:
		return abi.Overdraft
	case debits && credits && m.From == m.To:
		return abi.Accepted
	case credits && b.balance(m.To) > math.MaxUint64-m.Amount:
		return abi.Overflow
	}
	if debits {
		b.add(m.From, -m.Amount)
	}
	if credits {
		b.add(m.To, m.Amount)
	}
	return abi.Accepted
}

// call applies the next call to an application.
func (b *bank) call() uint32 {
	effect := b.calls[b.called]
	for a, change := range effect.moved {
		b.add(a, change)
	}
	b.called++
	return effect.status
}

// settlement is one withdrawal: what it deserves, and what became of it.
type settlement struct {
	from    chain.Account
	asset   chain.AssetNumber
	deserve chain.Record
	quotes  []chain.Quote
	tip     uint64
	expiry  uint64
	opening uint64 // the price of its recipient's account, if it opened that

	saved, sold, settled uint64 // heights
	sale                 chain.Sale
	paid                 bool

	// A withdrawal that became a debt counts as settled by its page. cleared is the block that then paid it or wrote it off.
	debt    *chain.Debt
	cleared uint64
}

// settlements are each epoch's withdrawals, by their numbers.
type settlements map[uint64][]settlement

// audit matches every payout with its request. It also keeps each asset's books.
func (c *checker) audit() settlements {
	bank, all := c.newBank(c.calls), settlements{}
	var confirmed uint64
	books, accounts := c.openBooks(), len(c.Genesis.Accounts)
	for b := range c.wholeBlocks() {
		o, signed, openings := &b.Outcome, withdrawalsIn(b), c.openingsIn(b, &accounts)
		for _, m := range o.Messages {
			if kind := m.Type(); (kind == abi.Deposit || kind == abi.Transfer || kind == abi.Withdraw) && bank.assetOf(m.From) != bank.assetOf(m.To) {
				c.report(Conservation, b.Height, "message %+v moves asset %d into an account of asset %d", m, bank.assetOf(m.From), bank.assetOf(m.To))
			}
			switch status := bank.handle(m); {
			case m.Type() == abi.Withdraw:
				deserve := chain.Record{Status: status, To: m.To, Amount: m.Amount}
				s := settlement{from: m.From, asset: bank.assetOf(m.From), deserve: deserve, saved: b.Height}
				if len(signed) > 0 {
					s.expiry = signed[0].Expiry
					s.quotes, s.tip, signed = signed[0].Move.(chain.Withdraw).Quotes, signed[0].Tip, signed[1:]
					s.opening, openings = openings[0], openings[1:]
				}
				all[o.Epoch] = append(all[o.Epoch], s)
			case m.Type() == abi.Deposit && status == abi.Accepted:
				books.of[bank.assetOf(m.To)].owed += m.Amount
			}
		}
		for _, sale := range o.Sales {
			if c.sell(all[sale.Epoch], sale, b.Height); bank.assetOf(sale.Buyer) != bank.assetOf(sale.To) {
				c.report(WrongSale, b.Height, "in the sale %+v, the buyer's account and the recipient's are of different assets", sale)
			}
		}
		c.checkSold(all[o.Epoch], b.Height)
		for _, won := range o.Confirmations() {
			if won.Settled() { // A settlement takes effect at once, and a game's win only at the block's end.
				confirmed = won.Epoch
			}
		}
		for _, p := range o.Payouts {
			if p.Epoch > confirmed {
				c.report(PaidEarly, b.Height, "withdrawal %d of epoch %d was settled before that epoch was confirmed", p.Number, p.Epoch)
			}
			books.of[bank.assetOf(p.To)].owed -= c.settle(all[p.Epoch], p, b.Height)
		}
		c.clearDebts(all, b)
		for _, d := range o.Debts.Paid {
			books.of[bank.assetOf(d.Payee)].owed -= d.Amount
		}
		for _, r := range o.Refunds {
			// All the money there is fits in one balance, so Kestrel accepts every deposit.
			c.report(WrongPayout, b.Height, "message %d of epoch %d, a deposit of %d that Kestrel accepted, was refunded", r.Message, r.Epoch, r.Amount)
		}
		for _, e := range b.Entries {
			books.enter(e)
		}
		for _, won := range o.Confirmations() {
			confirmed = won.Epoch
		}
		c.checkBooks(books, b)
	}
	return all
}

func withdrawalsIn(b *chain.Block) (withdrawals []chain.Entry) {
	for _, e := range b.Entries {
		if e.Move.Kind() == chain.KindWithdraw {
			withdrawals = append(withdrawals, e)
		}
	}
	return withdrawals
}

// settle checks one payout, and returns the sum that it should have taken from the escrow.
func (c *checker) settle(withdrawals []settlement, p chain.Payout, height uint64) uint64 {
	if int(p.Number) >= len(withdrawals) {
		c.report(WrongPayout, height, "epoch %d has no withdrawal %d, yet it was settled as %+v", p.Epoch, p.Number, p.Record)
		return 0
	}
	s := &withdrawals[p.Number]
	if s.settled > 0 {
		c.report(PaidTwice, height, "withdrawal %d of epoch %d was settled in block %d, and again as %+v", p.Number, p.Epoch, s.settled, p.Record)
		return 0
	}
	s.settled, s.paid = height, p.Paid()
	if p.Status == statusOwed {
		p.Status = abi.Accepted
		c.noteDebt(s, p)
	}
	c.checkPayee(s, p, height)
	if p.Record != s.deserve {
		c.report(WrongPayout, height, "withdrawal %d of epoch %d, from account %d and saved in block %d, was settled as %+v, not %+v",
			p.Number, p.Epoch, s.from, s.saved, p.Record, s.deserve)
	}
	if s.deserve.Status != abi.Accepted || s.debt != nil {
		return 0
	}
	return s.deserve.Amount
}

// checkDeadline holds an epoch to the window and the dispute bound. Ticks that
// the run imposed beyond the two budgets are outside the promise, and add to it.
// So does what was lost while the leader was hindered or starved.
func (c *checker) checkDeadline(e *epoch, withdrawals []settlement, lost []uint64, held uint64) {
	constants := e.terms.Constants
	awaited := e.number <= c.Note.Epochs
	if awaited && e.confirmed == 0 {
		c.report(Deadline, c.height(), "the run was to pay %d epochs, but epoch %d was never confirmed", c.Note.Epochs, e.number)
	}
	if constants.PipelineTicks > 0 {
		c.checkRequests(e, withdrawals, lost, held)
		return
	}
	if e.closed == 0 {
		return
	}
	finish := c.finish(e, withdrawals)
	_, imposedTicks := c.imposed(e.closed, finish)
	lostBlocks, lostMillis := c.lostTo(e.closed, finish)
	budgets := constants.CensorshipBudget + constants.AbsenceBudget
	promised := constants.Window + disputeBound(constants) + imposedTicks - min(imposedTicks, budgets)
	// Only a drill's notes say when there was no leader, so only then can the seconds be judged.
	took, allowed := c.block(finish).Time-c.block(e.closed).Time, c.blockMillis(promised)+c.blockMillis(1)/2 // A block may be half a block late.
	if c.Note.Complete && took-lostMillis > allowed {
		c.report(Deadline, finish, "epoch %d waited %d ms from its close, of which the leader was hindered or starved for %d; it was promised %d",
			e.number, took, lostMillis, allowed)
	}
	deadline := e.closed + promised + lostBlocks
	for number, s := range withdrawals {
		switch {
		case s.settled > deadline:
			c.report(Deadline, s.settled, "withdrawal %d of epoch %d, which closed in block %d, was due by block %d", number, e.number, e.closed, deadline)
		case s.settled == 0 && (awaited || c.height() >= deadline):
			c.report(Deadline, c.height(), "withdrawal %d of epoch %d, due by block %d, is still not settled", number, e.number, deadline)
		}
	}
}

// finish is the block that ended an epoch's wait, or the last if none has.
func (c *checker) finish(e *epoch, withdrawals []settlement) uint64 {
	if e.confirmed == 0 {
		return c.height()
	}
	last := e.confirmed
	for _, s := range withdrawals {
		if s.settled == 0 {
			return c.height()
		}
		last = max(last, s.settled)
	}
	return last
}

// imposed counts the blocks after one height and up to another in which the
// run held every honest validator back, and the ticks among them.
func (c *checker) imposed(after, through uint64) (blocks, ticks uint64) {
	for height := range heightsOf(c.Note.Imposed) {
		if height > after && height <= through {
			blocks++
			if c.block(height).Tick {
				ticks++
			}
		}
	}
	return blocks, ticks
}
