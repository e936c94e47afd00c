package params

import (
	"math"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Exodus is how many withdrawals a pipelined chain's rules admit, if every block is a tick.
type Exodus struct {
	PeakPerS   float64 `json:"peak_withdrawals_s,omitzero"`
	BurstPerS  float64 `json:"burst_withdrawals_s,omitzero"`  // This holds until AtOnce are in, though no epoch is confirmed early.
	SteadyPerS float64 `json:"steady_withdrawals_s,omitzero"` // This holds for ever, while the seats agree, or on a Rolling chain even beside a holdout.
	MixPerS    float64 `json:"steady_moves_s,omitzero"`       // This is the same for mixed traffic, on a Rolling chain.
	AtOnce     uint64  `json:"withdrawals_at_once,omitzero"`  // The guard lets so many go unrecorded before it slows them.

	Blocks   uint64 `json:"-"` // An epoch stays open for so many,
	PerEpoch uint64 `json:"-"` // and has room for so many withdrawals by then.
}

// These are the weights, in bits, of a withdrawal of $100 to its sender, and of an average move of the mix in docs/guard.md.
const usualWithdrawal, usualMove = 49, 74

func exodusOf(c chain.Constants) Exodus {
	x := Exodus{
		Blocks: max(c.PipelineTicks, c.CloseBlocks),
		AtOnce: min(chain.MaxUnrecordedBytes/4*3/chain.PackedSize(abi.Withdraw), c.EpochSteps()/4*3/abi.BasicAllowance),
	}
	toCome := c.EpochBlocks - min(c.EpochBlocks, x.Blocks)
	x.PerEpoch = min(c.EpochMessages()-toCome*c.PlacesReserve(), (c.EpochSteps()-toCome*c.BlockReserve())/abi.BasicAllowance)
	perS := func(perBlock uint64) float64 {
		return math.Floor(float64(perBlock) / time.Duration(c.BlockTime).Seconds())
	}
	x.PeakPerS, x.BurstPerS = perS(c.BlockMoves), perS(min(c.BlockMoves, x.PerEpoch/x.Blocks))
	if c.Rolling() {
		x.AtOnce, x.SteadyPerS = 0, min(x.BurstPerS, perS(c.WeightRate(chain.CommonWeight)/usualWithdrawal))
		x.MixPerS = min(x.BurstPerS, perS(c.WeightRate(chain.CommonWeight)/usualMove))
		return x
	}
	// A state is recorded a window after it was named, and the next a window later. So the guard must hold two windows' withdrawals, and the unpaid ones.
	const closeToPayout = 4
	x.SteadyPerS = min(x.PeakPerS, perS(x.AtOnce/(2*(c.Window+1)+c.CloseBlocks+closeToPayout)))
	return x
}
