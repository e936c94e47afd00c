package pool_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
)

func TestTheRationGoesToTheHighestBidsAndSetsTheRate(t *testing.T) {
	m := newMarket(t, chain.Reference(), 0)
	m.bid("low", 1, 1, pay)
	m.bid("middle", 2, 5, exit)
	m.bid("high", 3, 9, pay)
	m.pool.SetRation(rates.Ration{Paid: 2})
	m.expect("high", "middle")
	if rate := m.pool.Rates().Slot; rate != 6 {
		t.Errorf("the rate is %d", rate)
	}
	m.expect()
	m.pool.SetRation(rates.Ration{Paid: 1})
	m.expect("low")
}

func TestARestedAccountWithdrawsThoughTheRationIsUsedUp(t *testing.T) {
	b := newBench(t, 8, 1)
	b.add("first", 5, withdrawal)
	b.closeEpoch()
	b.add("again", 5, withdrawal)
	b.add("rested", 6, withdrawal)
	b.pool.SetRation(rates.Ration{})
	b.expect("rested")
	if left := b.pool.RationLeft(); left.Free != -1 {
		t.Errorf("it left %+v", left)
	}
	b.pool.SetRation(rates.Ration{Free: 1})
	b.expect("again")
}
