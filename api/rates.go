package api

import (
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/chain"
)

// For is the going rate for each unit of a kind of move.
func (r *RatesResponse) For(kind chain.Kind) uint64 {
	switch kind {
	case chain.KindCall:
		return r.GetCallUnit()
	case chain.KindDeploy, chain.KindRoom:
		return max(r.GetSlot(), r.GetCallUnit())
	case chain.KindWithdraw:
		return max(r.GetSlot(), r.GetWithdrawalSlot())
	case chain.KindTransfer, chain.KindDeposit:
		return max(r.GetSlot(), r.GetTransferSlot())
	}
	return r.GetSlot()
}

// Unsold is the rates for a move that is no sale. Whatever else a withdrawal can lack gives a
// slot a rate too, so while that has none, WithdrawalSlot is only the price of a block's sales.
func (r *RatesResponse) Unsold() *RatesResponse {
	if r.GetSlot() > 0 || r.GetWithdrawalSlot() == 0 {
		return r
	}
	unsold := proto.CloneOf(r)
	unsold.WithdrawalSlot = 0
	return unsold
}

// ForMove is For a move that may open a purse, which is a key's account of another asset than dollars.
// That takes a place in the inbox as a transfer does, whatever the kind.
func (r *RatesResponse) ForMove(kind chain.Kind, opensPurse bool) uint64 {
	if opensPurse && !kind.Fuelled() {
		return max(r.For(kind), r.GetTransferSlot())
	}
	return r.For(kind)
}
