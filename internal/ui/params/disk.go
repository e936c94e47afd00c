package params

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Disk is what a replica needs if all the blocks that it keeps are full. It is zero if it keeps them for ever.
type Disk struct {
	DiskBytes float64 `json:"disk_bytes,omitzero"`
	FillPrice float64 `json:"fill_price,omitzero"` // This is the least that it costs to fill those blocks, in dollars.
	// Once only RationBytes are left beside the reserve, users get RationedPerS moves a second.
	RationBytes  float64 `json:"ration_bytes,omitzero"`
	RationedPerS float64 `json:"rationed_moves_s,omitzero"`

	KeptBlocks, FillAccounts uint64 `json:"-"`
}

// DiskOf prices the filling of some blocks, which then take so many bytes. An attacker
// buys accounts if their free withdrawals, one in each EpochBlocks, cost less than paid moves.
func DiskOf(c chain.Constants, blocks uint64, bytes float64) Disk {
	if bytes == 0 {
		return Disk{}
	}
	d, periods := Disk{DiskBytes: bytes, KeptBlocks: blocks}, float64(blocks)/float64(c.EpochBlocks)
	if float64(c.AccountFee) < periods*float64(c.MoveFee) {
		d.FillAccounts = min(c.BlockMoves*c.EpochBlocks, abi.MaxAccounts)
	}
	paid := float64(blocks)*float64(c.BlockMoves) - periods*float64(d.FillAccounts)
	d.FillPrice = (float64(d.FillAccounts*c.AccountFee) + paid*float64(c.MoveFee)) / 100
	return d
}
