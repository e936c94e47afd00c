package seatport

import (
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
)

// MayIdle reports whether a chain's probes may slow down while nothing is pending. While they speed up again, and until the last
// round of that time has ended, one silent seat stops the ticks. The promised wait must have room for those blocks.
func MayIdle(c chain.Constants) bool {
	stopped, block := echo.RampUp+hearing.TimingOf(c).Round, time.Duration(c.BlockTime)
	return c.BoundHasRoomAfterIdle(uint64((stopped + block - 1) / block))
}
