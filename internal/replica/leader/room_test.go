package leader

import (
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
)

func (w *world) fillSales(tip uint64) {
	for i := range chain.MaxBlockSales {
		w.send(i, tip, w.sale(i, 0, user(0)))
	}
}

// keep adds a block with so many copies of a move, which is quicker without the leader.
func (w *world) keep(copies uint64, move chain.Move) {
	w.Helper()
	d := w.rules.Draft(0)
	for salt := range copies {
		if reason := d.Try(chain.Entry{Sender: user(0), Expiry: w.rules.Height() + 1, Salt: salt, Move: move}); reason != chain.OK {
			w.Fatal(reason)
		}
	}
	d.End().Keep()
}

// expectSaved has the next block take all of some moves, which tip nothing.
func (w *world) expectSaved(moves ...chain.Move) {
	w.Helper()
	first := w.sent + 1
	for _, move := range moves {
		w.send(1, 0, move)
	}
	w.commit(hearing.Lane{})
	for i, move := range moves {
		if !w.saved(first + uint64(i)) {
			w.Errorf("a block of %d entries leaves out move %d, a %s", len(w.last.Entries), i, move.Kind())
		}
	}
}

func TestASaleThatOpensAPurseHoldsUpNoOtherMove(t *testing.T) { // bug 5051
	w := newWorld(t, 49_152, 8<<20)
	w.fillSales(60)
	w.send(0, 50, w.sale(0, 1, w.stranger()))
	blocker := w.sent
	w.expectSaved(inAsset(0, chain.Deposit{To: user(0)}), inAsset(0, chain.Transfer{To: user(0)}), inAsset(1, chain.Withdraw{To: w.stranger()}))
	if w.answers[blocker] != chain.Busy {
		t.Error("the sale outlasts the block for which it bid")
	}
}

func TestSalesHaveAPriceOfTheirOwn(t *testing.T) { // bug 5053
	w := newWorld(t, 49_152, 8<<20)
	w.fillSales(3)
	w.send(0, 0, w.sale(0, 0, user(0)))
	w.expectSaved(inAsset(0, chain.Transfer{To: user(0)}))
	going := w.rates()
	if going.For(chain.KindWithdraw) != 4 || going.For(chain.KindTransfer) != 0 || going.Limit.GetName() != "sales" {
		t.Errorf("beside sales that tip 3 cents, users are told %v", going)
	}
	w.fillSales(3)
	w.send(0, going.For(chain.KindWithdraw), w.sale(0, 0, user(0)))
	if w.commit(hearing.Lane{}); !w.saved(w.sent) {
		t.Error("a sale at the rate is left out")
	}
}

func TestACallAtTheRateGetsPastOneThatTakesEachBlocksFuel(t *testing.T) { // bug 5052
	for _, tip := range []uint64{1, 5 * 256} {
		w := newWorld(t, 49_152, 8<<20)
		app := w.deploy()
		large, small := chain.Call{App: app, Allowance: uint32(w.rules.Constants().BlockFuel)}, chain.Call{App: app, Allowance: 9000}
		round := func() {
			w.send(0, tip, large)
			w.send(0, 0, chain.Call{App: app, Allowance: 1000}) // This must not hide what the fuel is going for.
			w.commit(hearing.Lane{})
		}
		for range 3 {
			w.send(0, tip, large)
		}
		for range 10 {
			round()
		}
		going := w.rates()
		if going.CallUnit != tip/256+1 || going.Limit.GetName() != "fuel" {
			t.Errorf("beside calls that tip %d, users are told %v", tip, going)
		}
		w.send(1, going.CallUnit, small)
		probe := w.sent
		if round(); !w.saved(probe) {
			t.Errorf("beside calls that tip %d, one at the rate is left out", tip)
		}
	}
}

func TestOneSmallCallDoesNotSetThePriceOfFuel(t *testing.T) {
	w := newWorld(t, 49_152, 8<<20)
	app := w.deploy()
	w.send(0, 0, chain.Call{App: app, Allowance: uint32(w.rules.Constants().BlockSteps)})
	for range 10 {
		w.send(0, 1000, chain.Call{App: app, Allowance: 1000})
		w.commit(hearing.Lane{})
	}
	if going := w.rates(); len(w.waiting) != 1 || going.CallUnit != 1 {
		t.Errorf("%d calls wait, and users are told %v", len(w.waiting), going)
	}
}

func TestAnEpochsLastDepositHoldsUpOnlyDepositsAndEveryOneOfThose(t *testing.T) { // bug 5055
	t.Parallel()
	w := newWorld(t, 1<<16, 1<<20)
	w.expectSaved(chain.Transfer{To: user(0), Amount: 1}) // Nobody votes on this epoch, so the next stays open.
	for range chain.MaxEpochDeposits >> 16 {
		w.keep(1<<16, chain.Deposit{To: user(0), Amount: 1})
	}
	w.send(0, 50, chain.Deposit{To: user(0), Amount: 1})
	w.send(0, 60, inAsset(1, chain.Deposit{To: w.stranger()}))
	w.expectSaved(inAsset(0, chain.Transfer{To: user(0)}), inAsset(1, chain.Pay{To: w.stranger()}))
	open, _ := w.rules.Epoch(2)
	if going := w.rates(); open.Deposits != chain.MaxEpochDeposits || going.Limit.GetName() != "epoch_deposits" || going.For(chain.KindTransfer) != 0 {
		t.Errorf("the epoch has %d deposits, and users are told %v", open.Deposits, going)
	}
}

// shortHistory lets about 100,000 messages fill the guard.
func shortHistory(c *chain.Constants) { c.TraceBits = 24 }

// newDrain has an amendment's first epoch open beside a holdout, with none of its spare places left.
func newDrain(t *testing.T) *world {
	w := newWorld(t, 49_152, 8<<20, func(c *chain.Constants) { c.UnbondBlocks = 1 })
	terms := *w.rules.Terms()
	terms.Follows, terms.Image, terms.Constants.Seats = w.rules.Amended().InForce, nil, terms.Constants.Seats+1
	amend := chain.Amend{Serial: 1, Terms: terms.Encode()}
	amend.Approvals = []chain.Approval{{Key: replicatest.Account(0), Signature: chain.Signature(ed25519.Sign(replicatest.Secret(0), amend.ToSign(w.rules.ID())))}}
	w.keep(1, amend)
	for range 12 {
		w.keep(1, chain.Transfer{To: user(0), Amount: 1})
	}
	for w.rules.RoomForTransfers() > 10_000 {
		w.keep(min(w.rules.RoomForTransfers(), 49_152), chain.Transfer{To: user(0), Amount: 1})
	}
	if !w.rules.Paced() {
		t.Fatal("the open epoch does not drain")
	}
	return w
}

func TestADeploymentThatLacksPlacesHoldsUpNoSmallerOneAndIsToldTheirPrice(t *testing.T) { // bug 3782
	t.Parallel()
	w := newDrain(t)
	crowd := func() {
		for i := range int(w.rules.RoomForTransfers()) - 2000 {
			w.send(i, 10, chain.Transfer{To: user(0), Amount: 1})
		}
	}
	large := deployment(2500)
	crowd()
	w.send(0, 5*chain.Units(large), large)
	w.expectSaved(deployment(10))
	going := w.rates()
	crowd()
	w.send(0, going.CallUnit*chain.Units(large), large)
	if w.commit(hearing.Lane{}); !w.saved(w.sent) || going.Limit.GetName() != "amendment" {
		t.Errorf("users are told %v, and it is %t that a deployment at that rate gets in", going, w.saved(w.sent))
	}
}

func TestTheRateForTransfersOutbidsDeploymentsThatTakeTheirPlaces(t *testing.T) { // bug 5053
	t.Parallel()
	w := newDrain(t)
	round := func(tip uint64) (saved bool) {
		for places := int(w.rules.RoomForTransfers()); places > 1; places -= 1001 {
			move := deployment(min(places-1, 1000))
			w.send(0, 2*chain.Units(move), move)
		}
		w.send(1, tip, chain.Deposit{To: user(0), Amount: 1})
		w.commit(hearing.Lane{})
		return w.saved(w.sent)
	}
	if round(0) || !round(w.rates().For(chain.KindDeposit)) {
		t.Errorf("a deposit gets in without a tip, or not at the rates %v", w.rates())
	}
}

func TestADrainBesideAHoldoutSustainsTenThousandMovesASecond(t *testing.T) {
	t.Parallel()
	w := newDrain(t)
	if bug, places := known.Bug(t, 3782), w.rules.RoomForTransfers(); places < 20_000 {
		bug.Errorf("a block of 2 s has %d places", places)
	}
}

func TestCallsGoOnSlowlyWhileTheGuardIsFull(t *testing.T) {
	w := newWorld(t, 49_152, 8<<20, shortHistory)
	app := w.deploy()
	for w.rules.RoomForTransfers() > 0 {
		w.keep(min(w.rules.RoomForTransfers(), 49_152), chain.Transfer{To: user(0), Amount: 1})
	}
	w.send(0, 1000, chain.Call{App: app, Allowance: 1000})
	for range 20 {
		w.commit(hearing.Lane{})
	}
	if bug := known.Bug(t, 5240); !w.saved(w.sent) {
		bug.Errorf("no tip gets a call in: %v", w.rates().Limit)
	}
}

func TestASaleGoesFirstOnlyIfItBeatsTheSlotsOfLargerMoves(t *testing.T) { // bug 5241
	w := newWorld(t, 2048, 8<<20)
	large := deployment(1500)
	w.send(0, 50*chain.Units(large), large)
	for i := range 1000 {
		w.send(i, 3, w.sale(i, 0, user(0)))
	}
	if w.commit(hearing.Lane{}); !w.saved(1) {
		t.Error("sales that tip 3 cents keep out a deployment that tips 50 for each slot")
	}
}

func TestTheFirstTransferIsToldThePriceOfPlacesThatCallsTake(t *testing.T) { // bug 5465
	t.Parallel()
	w := newDrain(t)
	app := w.deploy()
	crowd := func() {
		for range w.rules.RoomForTransfers() + 1 {
			w.call(0, app, abi.CallFuel, 9)
		}
	}
	for range 3 {
		crowd()
		w.commit(hearing.Lane{})
	}
	going := w.rates()
	crowd()
	w.send(1, going.For(chain.KindDeposit), chain.Deposit{To: user(0), Amount: 1})
	if w.commit(hearing.Lane{}); !w.saved(w.sent) || going.Slot != 1 {
		t.Errorf("users are told %v, and it is %t that a deposit at that rate gets in", going, w.saved(w.sent))
	}
}

func TestOnlyASaleIsToldThePriceOfSalesInFullBlocksToo(t *testing.T) {
	w := newWorld(t, 5000, 8<<20)
	w.fillSales(50)
	for i := range 1000 {
		w.send(i, 0, chain.Transfer{To: user(0), Amount: 1})
	}
	w.commit(hearing.Lane{})
	if bug, going := known.Bug(t, 5460), w.rates(); going.Unsold().For(chain.KindWithdraw) > going.Slot {
		bug.Errorf("an ordinary withdrawal needs only a slot, and is told %v", going)
	}
}

func TestAMoveAtTheRateGetsIntoTheBlockInWhichTheGuardReopens(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8192, 8<<20, shortHistory)
	for w.rules.RoomForTransfers() > 0 {
		w.keep(min(w.rules.RoomForTransfers(), 8192), chain.Transfer{To: user(0), Amount: 1})
	}
	for i := range 3 * 8192 {
		w.send(i, 50, chain.Transfer{To: user(0), Amount: 1})
	}
	for blocks := 0; w.rules.RoomForTransfers() < 8192; blocks++ {
		if blocks == 50 {
			t.Fatal("the guard stays full")
		}
		w.commit(w.votes())
	}
	going := w.rates()
	w.send(1, going.For(chain.KindPay), chain.Pay{To: user(0), Amount: 1})
	w.commit(hearing.Lane{})
	if bug := known.Bug(t, 5466); !w.saved(w.sent) {
		bug.Errorf("a payment is left out at the rates %v", going)
	}
}
