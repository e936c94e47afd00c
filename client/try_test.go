package client

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// Bug 3481.
func TestAnEstimatedAllowanceHasAMarginAndIsNotRoundedToAFee(t *testing.T) {
	c := chain.ReferenceContinuous().WithKernel()
	for tried, want := range map[uint64]uint32{872: 3048, 7888: 10_064, 99_872: 125_000, 1 << 63: uint32(c.BlockSteps)} {
		if got := AllowanceAfter(&api.TryResponse{Allowance: tried}, c); got != want {
			t.Errorf("a call that took %d gets %d, want %d", tried, got, want)
		}
	}
}
