package check

import (
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// userMove applies a move of the users' lane.
func (m *model) userMove(e chain.Entry) (b *breach) {
	from, ok := m.accounts[e.Sender]
	switch {
	case !ok:
		return broke(IllegalMove, "its sender has no account")
	case e.Tip > m.assets[0].supply: // and a sum of fees might wrap
		return broke(IllegalMove, "its tip of %d is more than all the money there is", e.Tip)
	}
	m.beginMove()
	source, b := m.sourceOf(e)
	if b != nil {
		return b
	}
	if b := m.refusedInDebt(e.Move, m.assetOf(source)); b != nil {
		return b
	}
	recipient, accounts := chain.Recipient(e.Move), len(m.balances)
	open, outcome, bucket := m.open, m.outcome, m.bucket
	defer func() {
		if b != nil {
			m.open, m.outcome, m.bucket = open, outcome, bucket
			m.dropAccounts(recipient.Key, accounts)
		}
	}()
	price, b := m.openFor(e.Move)
	opened := len(m.balances) > accounts
	newPurse := opened && !recipient.Asset.IsZero()
	if b == nil && newPurse && e.Move.Kind() != chain.KindCall {
		b = m.announcePurse(e.Move, source)
	}
	if b != nil {
		return b
	}
	defer func(inForce uint64) { m.MoveFee = inForce }(m.MoveFee)
	m.MoveFee = m.terms.feeOf(m.open.epoch, func(t *terms) bool { return e.Expiry <= t.enactedAt+m.MoveLifetime })
	fee := m.MoveFee + e.Tip + price
	switch move := e.Move.(type) {
	case chain.Pay:
		if source != from {
			return m.payAsset(source, move, fee)
		}
		return m.pay(from, move, fee)
	case chain.Mint:
		return m.mint(e.Sender, move, fee)
	case chain.Burn:
		return m.burn(e.Sender, source, move.Sum.Units, fee)
	case chain.Stake:
		return m.stake(e.Sender, move.Amount, fee)
	case chain.Unstake:
		return m.unstake(e.Sender, move.Amount, fee)
	case chain.Rekey:
		return m.rekey(e.Sender, move.Key, e.Tip)
	case chain.Deposit:
		return m.send(abi.Deposit, source, move, fee)
	case chain.Transfer:
		return m.send(abi.Transfer, source, move, fee)
	case chain.Withdraw:
		return m.withdraw(source, move, fee, e.Tip == 0 && !opened)
	case chain.Call:
		if m.BlockFuel > 0 || !move.App.IsZero() {
			return m.toKernel(e, source, price, newPurse)
		}
		return m.call(from, move, e.Tip)
	case chain.Deploy, chain.BuyRoom:
		return m.toKernel(e, source, 0, false)
	}
	return broke(IllegalMove, "the checker does not know its kind")
}

// charge takes a fee and an amount from a ledger balance, or else nothing. The fee of a purse comes from its owner's dollars.
func (m *model) charge(from chain.Account, fee, amount uint64) *breach {
	if owner := m.ownerOf(from); owner != from {
		if m.balances[from] < amount {
			return broke(IllegalMove, "a purse's ledger balance of %d does not cover %d", m.balances[from], amount)
		}
		b := m.charge(owner, fee, 0)
		if b == nil {
			m.balances[from] -= amount
		}
		return b
	}
	if balance := m.balances[from]; balance < fee || balance-fee < amount {
		return broke(IllegalMove, "a ledger balance of %d does not cover %d and a fee of %d", balance, amount, fee)
	}
	m.balances[from] -= fee + amount
	m.outcome.Fees += fee
	m.outcome.Charges = append(m.outcome.Charges, chain.Charge{Fee: fee, Debit: fee + amount})
	return nil
}

var noAmount = broke(IllegalMove, "its amount is 0")

func (m *model) pay(from chain.Account, move chain.Pay, fee uint64) *breach {
	if move.To == chain.Escrow && (m.refunds() || m.CloseBlocks > 0 || m.keepsDebts()) && move.Amount > 0 {
		if m.repairIsDue() {
			return broke(IllegalMove, "it tops up the escrow while a repair is due")
		}
		b := m.charge(from, fee, move.Amount)
		if b == nil {
			m.outcome.Escrow += move.Amount
		}
		return b
	}
	to, exists := m.accounts[move.To]
	var price uint64
	if !exists {
		to, price = chain.Account(len(m.balances)), m.priceOfAccount(uint64(len(m.balances))+1)
	}
	switch {
	case move.Amount == 0:
		return noAmount
	case move.To.SmallOrder():
		return broke(IllegalMove, "anyone can sign for its recipient")
	case to >= abi.MaxAccounts:
		return broke(Overfull, "it opens an account that the guest cannot hold")
	case price > move.MaxAccountFee:
		return broke(IllegalMove, "the account costs %d, and it will pay only %d", price, move.MaxAccountFee)
	}
	if b := m.charge(from, fee+price, move.Amount); b != nil {
		return b
	}
	if !exists {
		m.accounts[move.To], m.balances = to, append(m.balances, 0)
	}
	m.balances[to] += move.Amount
	return nil
}

// priceOfAccount is what the n'th account costs, counting from 1.
func (m *model) priceOfAccount(n uint64) uint64 {
	if n <= 5_000_000 {
		return m.AccountFee
	}
	return m.AccountFee + 59*m.AccountFee*(n-5_000_000)/(1<<23-5_000_000)
}

func (m *model) stake(sender chain.Key, amount, fee uint64) *breach {
	seated := m.seats[sender] != nil
	switch {
	case amount == 0:
		return noAmount
	case !seated && amount < m.Bond:
		return broke(UnbondedMove, "it takes a seat with %d, less than a bond", amount)
	case !seated && uint64(len(m.seats))+m.keptSeats(sender) >= m.Seats:
		return broke(Overfull, "all %d seats are taken or kept", m.Seats)
	case !seated && m.confirmed+1 < m.open.epoch && uint64(len(m.seats)) >= m.played().Seats:
		return broke(Overfull, "the terms of a pending epoch have only %d seats", m.played().Seats)
	}
	owner := m.accounts[sender]
	waiting := m.leaving[owner]
	if b := m.charge(owner, fee, amount-min(amount, waiting.amount)); b != nil {
		return b
	}
	wanted := amount
	for _, began := range slices.Backward(slices.Sorted(maps.Keys(waiting.since))) {
		if taken := min(wanted, waiting.since[began]); taken > 0 {
			m.stopLeaving(owner, began, taken)
			wanted -= taken
		}
	}
	if !seated {
		m.seats[sender] = &seat{playing: sender}
		m.seats[sender].voter = voter{spent: bucketOf(m.played()).capacity(), joining: m.votes() && waiting.amount == 0}
	}
	s := m.seats[sender]
	s.stake += amount
	s.resigned = s.resigned && m.short(s)
	return nil
}

func (m *model) unstake(sender chain.Key, amount, fee uint64) *breach {
	s, mayResign := m.seats[sender], m.Rules >= fourthEdition && m.CloseBlocks > 0
	whole := mayResign && amount == 1<<64-1 && s != nil && !s.resigned
	if whole {
		if amount = s.stake - s.claims*m.played().Bond; s.claims > 0 {
			fee -= m.MoveFee
		}
	}
	switch {
	case amount == 0 && !whole:
		return noAmount
	case s == nil:
		return broke(UnbondedMove, "its sender has no seat")
	case amount > s.stake-s.claims*m.played().Bond:
		return broke(UnbondedMove, "it takes %d from a stake of %d, of which %d is locked", amount, s.stake, s.claims*m.played().Bond)
	case m.balances[m.accounts[sender]]+amount < fee:
		return broke(IllegalMove, "its sender's balance and the %d that it takes do not cover the fee", amount)
	}
	s.stake -= amount
	forFee := min(amount, fee)
	m.balances[m.accounts[sender]] -= fee - forFee
	m.outcome.Fees += fee
	m.outcome.Charges = append(m.outcome.Charges, chain.Charge{Fee: fee, Debit: fee - forFee})
	m.leave(m.accounts[sender], amount-forFee)
	if m.Rules >= thirdEdition && m.short(s) {
		m.leave(m.accounts[sender], s.stake)
		s.stake = 0
	}
	s.resigned = whole || mayResign && m.short(s)
	if m.CloseBlocks == 0 && m.short(s) {
		m.vacate(sender)
	}
	return nil
}

// rekey moves no money but its fee.
func (m *model) rekey(sender, key chain.Key, tip uint64) *breach {
	s, fee := m.seats[sender], m.MoveFee+tip
	switch {
	case s == nil:
		return broke(UnbondedMove, "its sender has no seat")
	case key.SmallOrder():
		return broke(IllegalMove, "anyone can sign for its key")
	case s.rekeyedIn != m.period:
		fee = tip
	}
	if b := m.charge(m.accounts[sender], fee, 0); b != nil {
		return b
	}
	if m.Rules >= fourthEdition && key != s.playing {
		s.inherited = s.claims + m.lostPlaces(s)
	}
	s.rekeyedIn, s.playing = m.period, key
	m.replaceEnds(&s.voter, nil)
	return nil
}

// send admits a deposit, a transfer or a withdrawal.
func (m *model) send(kind uint32, from chain.Account, move chain.Move, fee uint64) *breach {
	to, ok := m.accountOf(chain.Recipient(move))
	amount := chain.SumOf(move).Units
	switch {
	case amount == 0:
		return noAmount
	case !ok:
		return broke(IllegalMove, "its recipient has no account")
	}
	var escrowed uint64
	if kind == abi.Deposit {
		escrowed = amount
	}
	message := chain.Message{Kind: kind, Allowance: abi.BasicAllowance, From: from, To: to, Amount: amount}
	refundable := kind == abi.Deposit && m.refunds()
	if kind == abi.Withdraw || refundable {
		message.Seed = m.open.epoch
	}
	b := m.admit(message, fee, escrowed)
	if b == nil && refundable {
		m.open.deposits = append(m.open.deposits, chain.Refund{Epoch: m.open.epoch, Message: uint32(len(m.open.chunks) - 1), Payee: from, Amount: amount})
		if m.open.deposited == nil {
			m.open.deposited = sums{}
		}
		m.open.deposited[m.assetOf(from)] += amount
	}
	return b
}

func (m *model) refunds() bool { return m.program.Contract >= abi.RefundContract }

// withdraw charges nothing for an account's first withdrawal of the period that has no tip and no quote, and opens no account.
func (m *model) withdraw(sender chain.Account, move chain.Withdraw, fee uint64, plain bool) *breach {
	if len(move.Quotes) > 0 {
		return m.sell(sender, move, fee)
	}
	free := plain && !m.withdrawers[sender]
	if free {
		fee = 0
	}
	if b := m.send(abi.Withdraw, sender, move, fee); b != nil {
		return b
	}
	if free {
		m.withdrawers[sender] = true
	}
	m.open.withdrawals++
	return nil
}

// call admits a call if the block has room for it, and its steps have been released.
func (m *model) call(from chain.Account, move chain.Call, tip uint64) *breach {
	allowance, age := uint64(move.Allowance), min(m.height-m.open.opened+1, m.EpochBlocks)
	switch {
	case allowance < abi.BasicAllowance*uint64(1+len(piecesOf(move))):
		return broke(IllegalMove, "its allowance is only %d", allowance)
	case m.callSteps+allowance > m.BlockSteps:
		return broke(Overfull, "it brings the steps of the block's calls to %d", m.callSteps+allowance)
	case m.CloseBlocks > 0 && allowance > m.bucket:
		return broke(Overfull, "the bucket holds only %d steps", m.bucket)
	case m.CloseBlocks == 0 && (m.open.steps+allowance)*m.EpochBlocks > age*m.EpochSteps():
		return broke(Overfull, "it brings the epoch's steps to %d after only %d of its blocks", m.open.steps+allowance, age)
	}
	if b := m.admitCall(from, move, m.MoveFee*((allowance+1<<20-1)>>20)+tip); b != nil {
		return b
	}
	m.callSteps += allowance
	return nil
}

// roomFor checks that a message fits beside the reserve for withdrawals.
func (m *model) roomFor(message chain.Message) *breach {
	reservedBlocks := m.scheduledClose() - min(m.height, m.scheduledClose())
	if message.Type() != abi.Withdraw {
		reservedBlocks++
	}
	allowance, keptPlaces := uint64(message.Allowance), uint64(0)
	if m.recorded < m.open.epoch-1 {
		keptPlaces = reservedBlocks * m.PlacesReserve()
	}
	switch {
	case uint64(len(m.open.chunks))+keptPlaces+m.heldInDrain >= m.EpochMessages():
		return broke(Overfull, "the epoch has no place for it, beside the %d that are kept for withdrawals and %d for a drain", keptPlaces, m.heldInDrain)
	case m.open.steps+allowance+reservedBlocks*m.BlockReserve() > m.EpochSteps():
		return broke(Overfull, "it brings the epoch's steps to %d, with the reserve of %d blocks still to keep",
			m.open.steps+allowance, reservedBlocks)
	}
	return m.guard(message)
}

// admit charges for a message and puts it in the inbox, if it fits.
func (m *model) admit(message chain.Message, fee, escrowed uint64) *breach {
	if b := m.roomFor(message); b != nil {
		return b
	}
	if b := m.charge(message.From, fee, escrowed); b != nil {
		return b
	}
	m.noteSent(message)
	*m.escrowOf(m.assetOf(message.From)) += escrowed
	m.append(message)
	return nil
}

func (m *model) append(message chain.Message) {
	m.open.burden = m.open.plus(m.burdenOf(message))
	if !m.rolls() || isFuelled(message) {
		m.bucket -= min(m.bucket, uint64(message.Allowance))
	}
	m.open.chunks = append(m.open.chunks, message.Chunk())
	m.outcome.Messages = append(m.outcome.Messages, message)
}
