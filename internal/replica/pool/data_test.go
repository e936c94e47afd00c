package pool_test

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestCallsWithDataLeaveFreeWithdrawalsTheirHalfOfTheSlots(t *testing.T) {
	c := withSlots(8)
	c.Rules, c.ReservedWithdrawals = 1, 2
	m := newMarket(t, c, 4)
	for i := range 4 {
		m.bid("free", firstPauper+i, 0, exit)
		m.bid("call", i, 99, chain.Call{Allowance: 1000, Data: strings.Repeat("x", 48)})
	}
	m.expect("free", "call", "free", "free", "free")
	m.expect("call", "call")
	m.expect("call")
}
