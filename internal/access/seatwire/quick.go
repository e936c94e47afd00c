package seatwire

import (
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// LeastBlockTime is the quickest block whose round is long enough for the validator that the promises assume. The port's times scale with
// the block's, but a round trip of 100 ms and a link of 100 Mbit/s do not. With those TCP's slow start takes up to 0.91 s, of the 1.25 that such a round has.
const LeastBlockTime = 2 * time.Second

// CheckTiming says why a lie could beat that validator within its budgets, or returns nil. Constants
// that fail it are still valid, since they serve for drills and trials, whose validators are close by.
func CheckTiming(c chain.Constants) error {
	if block := time.Duration(c.BlockTime); block < LeastBlockTime {
		return fmt.Errorf("block_time is %s, so ticks can pass while the answers of a validator 100 ms away are on their way, and a lie can win; it must be %s or more",
			block, LeastBlockTime)
	}
	return c.CheckSlowMoves()
}
