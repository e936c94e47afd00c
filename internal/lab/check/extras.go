package check

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// This file models what rules 1 adds to the users' moves.

// openFor opens the account of a move's recipient, if that has none and the move offers to pay for it. The caller drops it after a breach.
func (m *model) openFor(move chain.Move) (price uint64, _ *breach) {
	extras, to := chain.ExtrasOf(move), chain.Recipient(move)
	if !to.Asset.IsZero() {
		return m.openPurse(move)
	}
	price = m.priceOfAccount(uint64(len(m.balances)) + 1)
	if extras != (chain.Extras{}) && m.Rules == 0 {
		return 0, broke(IllegalMove, "it needs rules 1")
	} else if extras.MaxAccountFee == 0 {
		return 0, nil
	}
	switch _, exists := m.accounts[to.Key]; {
	case exists:
		return 0, nil
	case to.Key.SmallOrder(), len(m.balances) == abi.MaxAccounts, price > extras.MaxAccountFee:
		return 0, broke(IllegalMove, "it may not open that account for %d", price)
	}
	m.addAccount(to.Key, 0, 0)
	return price, nil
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

// admitCall leaves it to its caller to take the messages back after a breach. Each piece of data adds a fee.
func (m *model) admitCall(from chain.Account, call chain.Call, fee uint64) (b *breach) {
	message := chain.Message{Kind: abi.Call, Allowance: call.Allowance, From: from, To: from, Amount: call.Argument, Seed: call.Seed}
	for _, piece := range piecesOf(call) {
		if b = m.roomFor(piece); b != nil {
			return b
		}
		m.append(piece)
		message.Allowance, fee = message.Allowance-piece.Allowance, fee+m.MoveFee
	}
	return m.admit(message, fee, 0)
}
