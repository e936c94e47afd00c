package audit

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Dues is the cents that the escrow must pay for each page of the epoch, in the order of chain.PagesOf, if it ends in a state.
func (o *Outbox) Dues(end machine.Memory, kernel bool) (sums []uint64) {
	assets := AssetsIn(end, kernel)
	for first := uint32(0); first < o.withdrawals; first += abi.PageRecords {
		sums = append(sums, Accepted(end, o.stamp, first, min(first+abi.PageRecords, o.withdrawals), assets).Cents())
	}
	refunds := make([]uint64, chain.Pages(uint32(len(o.deposits))))
	for n, d := range o.deposits {
		if machine.DepositStatus(end, o.stamp, uint32(n)) != abi.Accepted && assets(d.to) == 0 {
			refunds[n/abi.PageRecords] = Add(refunds[n/abi.PageRecords], d.amount)
		}
	}
	return append(sums, refunds...)
}
