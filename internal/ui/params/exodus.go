package params

import (
	"math"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Exodus is how many withdrawals a pipelined chain's rules admit while no epoch is confirmed early, if every block is a tick.
type Exodus struct {
	PeakPerS   float64 `json:"peak_withdrawals_s,omitzero"`
	SteadyPerS float64 `json:"steady_withdrawals_s,omitzero"`
	AtOnce     uint64  `json:"withdrawals_at_once,omitzero"` // The guard lets so many go unrecorded before it slows them.

	Blocks   uint64 `json:"-"` // An epoch stays open for so many,
	PerEpoch uint64 `json:"-"` // and has room for so many withdrawals by then.
}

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
	x.PeakPerS, x.SteadyPerS = perS(c.BlockMoves), perS(min(c.BlockMoves, x.PerEpoch/x.Blocks))
	return x
}
