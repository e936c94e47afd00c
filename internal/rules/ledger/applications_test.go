package ledger_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
)

// tinyImage has two pieces of code and one of constants, and takes four cells.
var tinyImage = string(appfile.Image{Code: make([]byte, 32), Constants: []byte("text")}.File())

var anyPrice = chain.Room{MaxFee: math.MaxUint64}

func kernelConstants() chain.Constants {
	c := chain.ReferenceContinuous().WithKernel()
	c.Bond = bond
	return c
}

func (w *world) deploy() chain.AppID {
	w.t.Helper()
	return chain.AppID(w.expect(chain.OK, alice, chain.Deploy{Image: tinyImage, Room: anyPrice}).Entries[0].ID(w.ID()))
}

func typesOf(messages []chain.Message) (types []uint32) {
	for _, m := range messages {
		types = append(types, m.Type())
	}
	return types
}

func TestADeploymentPaysForItsPiecesAndItsCells(t *testing.T) {
	w := newWorld(t, kernelConstants())
	for i, c := range []struct{ asked, bought, room uint64 }{{0, 32, 28}, {100, 104, 100}} {
		number, sold := uint32(i+1), w.CellsSold()
		w.expect(chain.RoomTooDear, bob, chain.Deploy{Image: tinyImage, Room: chain.Room{Cells: c.asked, MaxFee: c.bought - 1}})
		b := w.expect(chain.OK, bob, chain.Deploy{Image: tinyImage, Room: chain.Room{Cells: c.asked, MaxFee: c.bought}})
		own := chain.Message{Kind: abi.Deploy | number<<abi.KindBits, Allowance: abi.BasicAllowance, Amount: c.room}
		if o := b.Outcome; !slices.Equal(typesOf(o.Messages), []uint32{abi.Code, abi.Code, abi.Constants, abi.Deploy}) || o.Messages[3] != own || o.Charges[0].Fee != 4+c.bought {
			t.Errorf("it gives %+v and %+v", o.Messages, o.Charges)
		}
		app, _ := w.Application(chain.AppID(b.Entries[0].ID(w.ID())))
		if app.Number != number || app.Deployer != 1 || app.Height != b.Height || app.Room != c.room || w.CellsSold() != sold+c.bought {
			t.Errorf("the ledger has %+v, and has sold %d cells", app, w.CellsSold())
		}
	}
}

func TestACallNamesItsApplicationAndMayBuyRoom(t *testing.T) {
	w := newWorld(t, kernelConstants())
	w.deploy()
	app := w.deploy()
	b := w.expect(chain.OK, bob, chain.Call{App: app, Allowance: chain.UnitFuel + 1, Argument: 5, Limit: 6, Data: "x", Room: chain.Room{Cells: 7, MaxFee: 7}})
	call := chain.Message{Kind: abi.Call | 2<<abi.KindBits, Allowance: chain.UnitFuel + 1 - 2*abi.BasicAllowance, From: 1, To: 1, Amount: 6, Seed: 5}
	o := b.Outcome
	if !slices.Equal(typesOf(o.Messages), []uint32{abi.Block, abi.Room, abi.Data, abi.Call}) || o.Messages[1] != chain.RoomMessage(2, 7) || o.Messages[3] != call {
		t.Errorf("its messages are %+v", o.Messages)
	}
	if o.Charges[0].Fee != 2+2+7 || chain.OwnMessage(o.Messages, b.Entries[0].Move) != 3 {
		t.Errorf("it is charged %+v", o.Charges)
	}
	o = w.expect(chain.OK, bob, chain.BuyRoom{App: app, Room: chain.Room{Cells: 10, MaxFee: 10}}).Outcome
	if grown, _ := w.Application(app); grown.Room != 28+7+10 || !slices.Equal(o.Messages, []chain.Message{chain.RoomMessage(2, 10)}) || o.Charges[0].Fee != 11 {
		t.Errorf("after %+v for %+v, the application is %+v", o.Messages, o.Charges, grown)
	}
}

func TestBadMovesToTheKernelAreRefused(t *testing.T) {
	c := kernelConstants()
	c.BlockMoves = 2048
	w := newWorld(t, c)
	app := w.deploy()
	for _, bad := range []struct {
		want chain.Reason
		move chain.Move
	}{
		{chain.NotEnabled, chain.Call{Allowance: 9000}},
		{chain.UnknownApplication, chain.Call{App: chain.AppID{1}, Allowance: 9000}},
		{chain.UnknownApplication, chain.BuyRoom{Room: chain.Room{Cells: 1, MaxFee: 1}}},
		{chain.Malformed, chain.Call{App: app, Allowance: abi.CallFuel - 1}},
		{chain.Malformed, chain.Call{App: app, Allowance: abi.CallFuel + 127, Data: "x"}},
		{chain.Malformed, chain.BuyRoom{App: app}},
		{chain.Malformed, chain.Deploy{Image: "\x7fELF", Room: anyPrice}},
		{chain.Oversized, chain.Call{App: app, Allowance: chain.MaxBlockFuel + 1}},
		{chain.Oversized, chain.Deploy{Image: string(appfile.Image{Code: make([]byte, 2048*abi.DataSize)}.File()), Room: anyPrice}},
		{chain.HeapFull, chain.BuyRoom{App: app, Room: chain.Room{Cells: abi.HeapCells - 31, MaxFee: math.MaxUint64}}},
		{chain.NoFunds, chain.BuyRoom{App: app, Room: chain.Room{Cells: abi.HeapCells - 32, MaxFee: math.MaxUint64}}},
		{chain.HeapFull, chain.Deploy{Image: tinyImage, Room: chain.Room{Cells: math.MaxUint64 - 2, MaxFee: 100}}},
		{chain.RoomTooDear, chain.Call{App: app, Allowance: 9000, Room: chain.Room{Cells: 2, MaxFee: 1}}},
	} {
		w.expect(bad.want, bob, bad.move)
	}
	plain := newChain(t)
	for _, move := range []chain.Move{chain.Call{App: app, Allowance: 9000}, chain.Deploy{Image: tinyImage, Room: anyPrice}, chain.BuyRoom{App: app}} {
		plain.expect(chain.NoKernel, bob, move)
	}
}

func TestCallsAreToldTheBlockAndEveryNewAccountAndTimeNeverFalls(t *testing.T) {
	w := newWorld(t, kernelConstants())
	call := chain.Call{App: w.deploy(), Allowance: 9000}
	told := func(time int64, moves ...chain.Move) (messages []chain.Message) {
		d := w.Draft(time)
		for _, move := range moves {
			if reason := d.Try(w.entry(alice, move)); reason != chain.OK {
				t.Fatal(reason)
			}
		}
		b := d.BuildAndUndo()
		if err := w.Apply(b); err != nil {
			t.Fatal(err)
		}
		return slices.DeleteFunc(b.Outcome.Messages, func(m chain.Message) bool { return m.Type() != abi.Block })
	}
	got := told(500, call, call, chain.Pay{To: stranger, Amount: 1, MaxAccountFee: 100}, call, call)
	got = append(got, told(900, chain.Transfer{To: bob, Amount: 1})...)
	restored, err := w.Load(w.Snapshot())
	if err != nil || !bytes.Equal(restored.Snapshot(), w.Snapshot()) {
		t.Fatalf("a snapshot does not read back: %v", err)
	}
	w.Ledger = restored
	got = append(got, told(400, call)...)
	if want := []chain.Message{chain.BlockMessage(2, 5, 500), chain.BlockMessage(2, 6, 500), chain.BlockMessage(4, 6, 500)}; !slices.Equal(got, want) {
		t.Errorf("they are told %+v", got)
	}
}

func TestAQuoteCountsACallsLimitAndNoBytesOfAnImage(t *testing.T) {
	w := newWorld(t, kernelConstants())
	call := chain.Call{App: w.deploy(), Allowance: 9000, Limit: 300}
	w.expect(chain.OK, alice, chain.Pay{To: pauper, Amount: 100})
	// Read as a transfer, this piece would take everything from the pauper.
	forged := slices.Concat([]byte{2, 0, 0, 0, 2, 0, 0, 0}, bytes.Repeat([]byte{0xff}, 16))
	sale := func(amount uint64) chain.Entry { return w.entry(pauper, selling(amount, w.quote(bob, 400, 800))) }
	_, reasons := w.try(w.entry(alice, chain.Deploy{Image: string(appfile.Image{Code: forged}.File()), Room: anyPrice}), w.entry(pauper, call), sale(501), sale(500))
	if !slices.Equal(reasons, []chain.Reason{chain.OK, chain.OK, chain.Uncovered, chain.OK}) {
		t.Errorf("they are answered %v", reasons)
	}
}

func TestCallsGetABlocksFuelAndStopAtFiveEighthsWhileWithdrawalsGoOn(t *testing.T) {
	c := kernelConstants()
	c.MoveFee = 0
	w := newWorld(t, c)
	app := w.deploy()
	call := chain.Call{App: app, Allowance: 1 << 20}
	if first := w.offer(call, 100); first != 8 {
		t.Errorf("a block takes %d calls", first)
	}
	// No epoch is confirmed, so nothing is recorded.
	fuel := uint64(8 << 20)
	for range 700 {
		fuel += w.offer(call, 100) << 20
		if fuel > c.CarrySteps+(w.Height()-2)*c.BlockFuel {
			t.Fatalf("by block %d, calls have had %d", w.Height(), fuel)
		}
	}
	if fuel > c.FuelSteps() || fuel < c.FuelSteps()-2<<20 {
		t.Errorf("calls have had %d, and five eighths is %d", fuel, c.FuelSteps())
	}
	w.offer(chain.Call{App: app, Allowance: abi.CallFuel}, 2000)
	w.offer(chain.BuyRoom{App: app, Room: chain.Room{Cells: 1, MaxFee: 1}}, 10)
	if _, steps := w.RoomForCalls(); steps >= abi.BasicAllowance || w.offer(chain.Deploy{Image: tinyImage, Room: anyPrice}, 1) > 0 {
		t.Errorf("calls have room for %d more, or a deployment was taken", steps)
	}
	if saved := w.offer(chain.Withdraw{To: bob, Amount: 1}, 40_000); saved != 40_000 {
		t.Errorf("a block takes only %d withdrawals", saved)
	}
}
