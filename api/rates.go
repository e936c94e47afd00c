package api

import "github.com/kestrel-bridge/kestrel/chain"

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
