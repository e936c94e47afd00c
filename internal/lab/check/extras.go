package check

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// This file models what rules 1 adds to the users' moves.

// openFor opens the account of a message's recipient, if that has none and the move offers to pay for it.
func (m *model) openFor(move chain.Move) (price uint64, opened bool, _ *breach) {
	extras := chain.ExtrasOf(move)
	to, _ := chain.Money(move)
	price = m.priceOfAccount(uint64(len(m.balances)) + 1)
	switch _, exists := m.accounts[to]; {
	case extras != chain.Extras{} && m.Rules == 0:
		return 0, false, broke(IllegalMove, "it needs rules 1")
	case exists || extras.MaxAccountFee == 0:
		return 0, false, nil
	case to.SmallOrder(), len(m.balances) == abi.MaxAccounts, price > extras.MaxAccountFee:
		return 0, false, broke(IllegalMove, "it may not open that account for %d", price)
	}
	m.accounts[to], m.balances = chain.Account(len(m.balances)), append(m.balances, 0)
	return price, true, nil
}

// closeFor undoes openFor.
func (m *model) closeFor(move chain.Move) {
	to, _ := chain.Money(move)
	delete(m.accounts, to)
	m.balances = m.balances[:len(m.balances)-1]
}

// piecesOf is the messages that carry a call's data, as docs/machine.md lays them out.
func piecesOf(move chain.Move) (pieces []chain.Message) {
	for call, _ := move.(chain.Call); call.Data != ""; {
		chunk := chain.Hash{0: abi.Data, 4: abi.BasicAllowance}
		chunk[1] = byte(copy(chunk[8:], call.Data))
		pieces, call.Data = append(pieces, chain.ParseMessage(chunk)), call.Data[chunk[1]:]
	}
	return pieces
}

// admitCall admits all of a call's messages, or none. Each piece of data adds a fee.
func (m *model) admitCall(from chain.Account, call chain.Call, fee uint64) (b *breach) {
	open, outcome, bucket := m.open, m.outcome, m.bucket
	message := chain.Message{Kind: abi.Call, Allowance: call.Allowance, From: from, To: from, Amount: call.Argument, Seed: call.Seed}
	for _, piece := range piecesOf(call) {
		if b = m.roomFor(piece); b != nil {
			break
		}
		m.append(piece)
		message.Allowance, fee = message.Allowance-piece.Allowance, fee+m.MoveFee
	}
	if b == nil {
		b = m.admit(message, fee, 0)
	}
	if b != nil {
		m.open, m.outcome, m.bucket = open, outcome, bucket
	}
	return b
}
