package rates_test

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
)

// guardedMarket has a long window, so the guard gives each block only 134,218 bits. One call can empty its bucket.
func guardedMarket(t *testing.T, rules uint64) *market {
	return newMarket(t, func(c *chain.Constants) {
		*c = chain.Continuous.Base()
		c.Rules, c.Window, c.BlockSteps, c.CarrySteps, c.ReservedWithdrawals = rules, 4000, 1_000_000_000, 4_000_000_000, 8
		c.MoveLifetime = 1000
		*c = chain.Continuous.Fill(*c)
	})
}

func (m *market) limit() *api.Limit {
	return forecast.Of(m.Ledger, forecast.Observed{}).Limit(m.Ledger, m.going(), false)
}

func TestWhileTheGuardSlowsTrafficTheRateGetsInAndFreeWithdrawalsGetTheirShare(t *testing.T) {
	m, transfer := guardedMarket(t, chain.DefaultRules), chain.Transfer{To: key(0), Amount: 1}
	if m.commit(); m.limit() != nil {
		t.Fatalf("an idle ledger tells of %v", m.limit())
	}
	m.send(chain.Call{Allowance: chain.BurstWeight * chain.StepsPerBit}, 0, false)
	m.commit()
	for range 10_000 {
		m.send(transfer, 3, false)
	}
	for range 1000 {
		m.send(withdrawal, 0, true)
	}
	if free := m.commit(); free < 500 || free > 600 {
		t.Errorf("a block with room for 1,049 of the heaviest took %d free withdrawals", free)
	}
	m.commit()
	limit, going := m.limit(), m.going()
	if limit.GetName() != "guard" || limit.Until.GetHeight() <= m.Height() || !strings.Contains(limit.Why, "highest bids") {
		t.Errorf("users are told %v", limit)
	}
	if m.send(transfer, max(going.Slot, going.TransferSlot), true); m.commit() != 1 || going.Slot != 4 {
		t.Errorf("the rates %+v were not enough, or are more than the others' bid calls for", going)
	}
	for range 10 + 8 {
		m.commit()
	}
	if m.limit() != nil {
		t.Errorf("once nobody waits, users are told %v", m.limit())
	}
}

func TestAFullGuardSaysThatNoTipHelpsAndWhenRoomComes(t *testing.T) {
	for _, rules := range []uint64{chain.ProgressRules, chain.DefaultRules} {
		m := guardedMarket(t, rules)
		common := m.Constants().EpochSteps() / 4 * 3
		for _, steps := m.Unrecorded(); steps < common; _, steps = m.Unrecorded() {
			m.send(chain.Call{Allowance: uint32(min(common-steps, m.Constants().BlockSteps))}, 0, false)
			m.commit()
		}
		limit, earliest := m.limit(), m.Height()+1
		if limit.GetName() != "guard_full" || limit.Until.GetHeight() < earliest || !strings.Contains(limit.Why, "no tip") {
			t.Errorf("in edition %d users are told %v", rules, limit)
		}
		m.send(chain.Transfer{To: key(0), Amount: 1}, 1000, true)
		if m.send(withdrawal, 0, true); m.commit() != 1 {
			t.Errorf("in edition %d the block took the transfer, or not the reserved withdrawal", rules)
		}
	}
}

func TestFullBlocksAndMissingFuelAreNamed(t *testing.T) {
	for want, move := range map[string]chain.Move{"block": payment, "fuel": chain.Call{Allowance: 1 << 21}} {
		m := newMarket(t, func(*chain.Constants) {})
		for range 40 {
			m.send(move, 2, false)
		}
		if m.commit(); m.limit().GetName() != want {
			t.Errorf("want %s, and users are told %v", want, m.limit())
		}
	}
}
