package check

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// userMove applies a move of the users' lane.
func (m *model) userMove(sender chain.Key, move chain.Move) *breach {
	from, ok := m.accounts[sender]
	if !ok {
		return broke(IllegalMove, "its sender has no account")
	}
	switch move := move.(type) {
	case chain.Pay:
		return m.pay(from, move)
	case chain.Stake:
		return m.stake(sender, move.Amount)
	case chain.Unstake:
		return m.unstake(sender, move.Amount)
	case chain.Deposit:
		return m.send(sender, abi.Deposit, move.To, move.Amount)
	case chain.Transfer:
		return m.send(sender, abi.Transfer, move.To, move.Amount)
	case chain.Withdraw:
		return m.send(sender, abi.Withdraw, move.To, move.Amount)
	case chain.Call:
		if move.Allowance < abi.BasicAllowance {
			return broke(IllegalMove, "its allowance is only %d", move.Allowance)
		}
		message := chain.Message{Kind: abi.Call, Allowance: move.Allowance, From: from, To: from, Amount: move.Argument, Seed: move.Seed}
		return m.admit(message, m.MoveFee*((uint64(move.Allowance)+1<<20-1)>>20), 0)
	}
	return broke(IllegalMove, "the checker does not know its kind")
}

// charge takes a fee and an amount from a ledger balance, or else nothing.
func (m *model) charge(from chain.Account, fee, amount uint64) *breach {
	if balance := m.balances[from]; balance < fee || balance-fee < amount {
		return broke(IllegalMove, "a ledger balance of %d does not cover %d and a fee of %d", balance, amount, fee)
	}
	m.balances[from] -= fee + amount
	m.outcome.Fees += fee
	return nil
}

var noAmount = broke(IllegalMove, "its amount is 0")

func (m *model) pay(from chain.Account, move chain.Pay) *breach {
	to, exists := m.accounts[move.To]
	fee := m.MoveFee
	if !exists {
		to, fee = chain.Account(len(m.balances)), fee+m.AccountFee
	}
	switch {
	case move.Amount == 0:
		return noAmount
	case to >= abi.MaxAccounts:
		return broke(Overfull, "it opens an account that the guest cannot hold")
	}
	if b := m.charge(from, fee, move.Amount); b != nil {
		return b
	}
	if !exists {
		m.accounts[move.To], m.balances = to, append(m.balances, 0)
	}
	m.balances[to] += move.Amount
	return nil
}

func (m *model) stake(sender chain.Key, amount uint64) *breach {
	seated := m.seats[sender] != nil
	switch {
	case amount == 0:
		return noAmount
	case !seated && amount < m.Bond:
		return broke(UnbondedMove, "it takes a seat with %d, less than a bond", amount)
	case !seated && uint64(len(m.seats)) == m.Seats:
		return broke(Overfull, "all %d seats are taken", m.Seats)
	}
	if b := m.charge(m.accounts[sender], m.MoveFee, amount); b != nil {
		return b
	}
	if !seated {
		m.seats[sender] = new(seat)
	}
	m.seats[sender].stake += amount
	return nil
}

func (m *model) unstake(sender chain.Key, amount uint64) *breach {
	s := m.seats[sender]
	switch {
	case amount == 0:
		return noAmount
	case s == nil:
		return broke(UnbondedMove, "its sender has no seat")
	case amount > s.stake-s.claims*m.Bond:
		return broke(UnbondedMove, "it takes %d from a stake of %d, of which %d is locked", amount, s.stake, s.claims*m.Bond)
	case m.balances[m.accounts[sender]]+amount < m.MoveFee:
		return broke(IllegalMove, "its sender's balance and the %d that it takes do not cover the fee", amount)
	}
	s.stake -= amount
	m.balances[m.accounts[sender]] += amount
	m.vacateIfShort(sender)
	return m.charge(m.accounts[sender], m.MoveFee, 0)
}

// send admits a deposit, a transfer or a withdrawal.
func (m *model) send(sender chain.Key, kind uint32, recipient chain.Key, amount uint64) *breach {
	to, ok := m.accounts[recipient]
	switch {
	case amount == 0:
		return noAmount
	case !ok:
		return broke(IllegalMove, "its recipient has no account")
	}
	message := chain.Message{Kind: kind, Allowance: abi.BasicAllowance, From: m.accounts[sender], To: to, Amount: amount}
	fee, escrowed := m.MoveFee, uint64(0)
	switch {
	case kind == abi.Deposit:
		escrowed = amount
	case kind == abi.Withdraw && !m.open.withdrawers[sender]:
		fee = 0
	}
	if b := m.admit(message, fee, escrowed); b != nil {
		return b
	}
	if kind == abi.Withdraw {
		m.open.withdrawals++
		m.open.withdrawers[sender] = true
	}
	return nil
}

// admit puts a message in the inbox, if its steps fit beside the reserve for
// withdrawals.
func (m *model) admit(message chain.Message, fee, escrowed uint64) *breach {
	reservedBlocks := m.scheduledClose() - min(m.height, m.scheduledClose())
	if message.Kind != abi.Withdraw {
		reservedBlocks++
	}
	allowance := uint64(message.Allowance)
	switch {
	case uint64(len(m.open.chunks)) == m.EpochMessages():
		return broke(Overfull, "the epoch holds its %d messages", m.EpochMessages())
	case m.blockSteps+allowance > m.BlockSteps:
		return broke(Overfull, "it brings the block's steps to %d", m.blockSteps+allowance)
	case m.open.steps+allowance+reservedBlocks*m.BlockReserve() > m.EpochSteps():
		return broke(Overfull, "it brings the epoch's steps to %d, with the reserve of %d blocks still to keep",
			m.open.steps+allowance, reservedBlocks)
	}
	if b := m.charge(message.From, fee, escrowed); b != nil {
		return b
	}
	m.blockSteps += allowance
	m.open.steps += allowance
	m.open.chunks = append(m.open.chunks, message.Chunk())
	m.outcome.Escrow += escrowed
	m.outcome.Messages = append(m.outcome.Messages, message)
	return nil
}
