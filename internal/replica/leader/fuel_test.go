package leader

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
)

// call sends a call that tips so much for each unit, and returns its salt.
func (w *world) call(sender int, app chain.AppID, fuel, rate uint64) uint64 {
	move := chain.Call{App: app, Allowance: uint32(fuel)}
	w.send(sender, rate*chain.Units(move), move)
	return w.sent
}

func TestALargeCallThatPaysNothingNeitherRaisesTheRateNorHoldsItUp(t *testing.T) { // bug 5461
	w := newWorld(t, 49_152, 8<<20)
	app, c := w.deploy(), w.rules.Constants()
	w.call(0, app, c.BlockFuel/2, 20)
	large := w.call(1, app, c.BlockSteps, 0)
	w.commit(hearing.Lane{})
	if rate := w.rates().CallUnit; rate != 21 {
		t.Fatalf("a caller that tips 20 keeps the large call out, and the rate is %d", rate)
	}
	atTheRate := w.call(2, app, c.BlockSteps, 21)
	w.call(0, app, c.BlockFuel/2, 21)
	if w.commit(hearing.Lane{}); !w.saved(atTheRate) {
		t.Error("a large call at the rate is left out")
	}
	for range 2 * rates.Hold {
		w.call(0, app, c.BlockFuel/2, w.rates().CallUnit)
		w.commit(hearing.Lane{})
	}
	if going := w.rates(); !w.saved(large) || going.CallUnit > 1 {
		t.Errorf("the others only meet the rate, and are told %v. It is %t that the large call is saved", going, w.saved(large))
	}
}

// besideALargeCall has a large call wait with no tip, while a caller bids so much over the rate. It gives the highest rate.
func besideALargeCall(w *world, margin uint64, untipped int) (saved bool, highest uint64) {
	app, c := w.deploy(), w.rules.Constants()
	w.call(0, app, c.BlockFuel/2, 1)
	large := w.call(1, app, c.BlockSteps, 0)
	for range 5 * rates.Hold {
		w.commit(hearing.Lane{})
		if w.saved(large) {
			return true, highest
		}
		highest = max(highest, w.rates().CallUnit)
		w.call(0, app, c.BlockFuel/8, w.rates().CallUnit+margin)
		for range untipped {
			w.call(2, app, c.BlockFuel/64, 0)
		}
	}
	return false, highest
}

func TestSmallCallsWithNoTipDoNotHoldTheRateUpAgainstALargeOne(t *testing.T) { // bug 5531
	if saved, rate := besideALargeCall(newWorld(t, 49_152, 8<<20), 0, 1); !saved {
		t.Errorf("the large call is never saved, at rates of up to %d", rate)
	}
}

func TestTheRateStaysAboveASteadyTipThatTakesTheFuel(t *testing.T) { // bug 5550
	w := newWorld(t, 49_152, 8<<20)
	app, c := w.deploy(), w.rules.Constants()
	w.call(1, app, c.BlockSteps, 0)
	for i := range 3 * rates.Hold {
		w.call(0, app, c.BlockFuel, 5)
		w.call(2, app, c.BlockFuel/64, 0)
		if w.commit(hearing.Lane{}); w.rates().CallUnit != 6 {
			t.Fatalf("the rate after %d blocks is %d", i+1, w.rates().CallUnit)
		}
	}
}

func TestCallersWhoAddACentDoNotRaiseTheRateWhileFuelIsToSpare(t *testing.T) {
	_, rate := besideALargeCall(newWorld(t, 49_152, 8<<20), 1, 0)
	if bug := known.Bug(t, 5532); rate > 3 {
		bug.Errorf("the rate has climbed to %d", rate)
	}
}

func TestACallAtTheRateGetsInBetweenHigherAndLowerBids(t *testing.T) { // bug 5462
	w := newWorld(t, 49_152, 8<<20)
	app, fuel := w.deploy(), w.rules.Constants().BlockFuel
	for range 60 {
		w.call(1, app, fuel/8, 0)
	}
	rounds := func(n int) {
		for range n {
			w.call(0, app, fuel/4*3, 5)
			w.commit(hearing.Lane{})
		}
	}
	rounds(12)
	probe := w.call(2, app, fuel/2, w.rates().CallUnit)
	if rounds(3); !w.saved(probe) { // Three quarters of a quarter, three times, are enough.
		t.Errorf("lower calls take the fuel that it waits for, at the rates %v", w.rates())
	}
}
