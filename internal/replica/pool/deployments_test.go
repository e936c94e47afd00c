package pool_test

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
)

func deployment(pieces int) chain.Deploy {
	return chain.Deploy{Image: string(appfile.Image{Code: make([]byte, pieces*abi.DataSize)}.File()), Room: chain.Room{MaxFee: math.MaxUint64}}
}

func TestDeploymentsWaitInAShortQueueAndEvictNoCall(t *testing.T) {
	m := newMarket(t, chain.ReferenceContinuous().WithKernel(), 0)
	first := m.entry(1, 0, deployment(1))
	m.send(chain.OK, "first", first)
	m.expect("first")
	m.bid("call", 2, 0, chain.Call{App: chain.AppID(first.ID(m.ledger.ID())), Allowance: 9000, Data: "data"})
	for range 64 {
		m.bid("stuffing", 3, 2, deployment(1))
	}
	m.send(chain.Busy, "too low", m.entry(4, 0, deployment(1)))
	m.bid("higher", 4, 4, deployment(1))
	m.expect(slices.Concat([]string{"stuffing busy", "higher"}, slices.Repeat([]string{"stuffing"}, 63), []string{"call"})...)
}

func TestALargeDeploymentGetsItsStepsBesideCallsThatWantThemAll(t *testing.T) {
	c := chain.ReferenceContinuous().WithKernel()
	c.BlockFuel, c.BlockSteps, c.CarrySteps = 1<<16, 1<<19, 1<<19
	m := newMarket(t, c, 0)
	first := m.entry(1, 0, deployment(1))
	m.send(chain.OK, "first", first)
	m.expect("first")
	for range 400 {
		m.bid("call", 2, 0, chain.Call{App: chain.AppID(first.ID(m.ledger.ID())), Allowance: chain.UnitFuel})
	}
	for block := range 9 { // Three quarters of the fuel of seven blocks is enough.
		if block == 1 {
			m.bid("large", 3, 2501, deployment(2500))
		}
		m.block()
	}
	if m.ledger.Applications() != 2 {
		t.Error("the deployment still waits")
	}
}

func TestTheGoingRateOutbidsDeploymentsThatWaitForAllTheFuel(t *testing.T) { // bug 3320
	c := chain.ReferenceContinuous().WithKernel()
	c.BlockFuel, c.BlockSteps, c.CarrySteps = 1<<16, 1<<19, 1<<19
	m := newMarket(t, c, 0)
	for range 20 {
		m.bid("stuffing", 3, 3*1001, deployment(1000))
	}
	m.block()
	if rate := m.pool.Rates().CallUnit; rate != 4 {
		t.Errorf("deployments that bid 3 a unit wait for fuel, and the rate is %d", rate)
	}
}
