package check

import (
	"math"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// drawKernelMove puts each limit of a move to the kernel at its edge now and then.
func (w *twins) drawKernelMove() chain.Move {
	m, app := w.model, chain.AppID{1}
	if n := w.ledger.Applications(); n > 0 && w.random.IntN(10) > 0 {
		app = w.ledger.ApplicationAt(1 + w.random.Uint32N(n)).ID
	}
	cells := pick(w, 0, 0, 0, w.near(1, 28, 40), w.near(1<<17-m.sold%(1<<17)), w.near(heapCells-m.sold, math.MaxUint64))
	room := chain.Room{Cells: cells, MaxFee: pick(w, math.MaxUint64, math.MaxUint64, w.near(cells, 32))}
	left := m.EpochSteps()/8*5 - m.load().steps
	call := chain.Call{
		App: pick(w, app, app, app, chain.AppID{}), Argument: w.salt, Data: strings.Repeat("x", pick(w, 0, 0, 24, 25, 240)),
		Allowance: uint32(w.near(leastFuel, leastFuel+128, 1<<14, m.BlockSteps, m.bucket, left, left-128)),
	}
	if !call.App.IsZero() {
		call.Limit, call.Room = w.near(0, 50, math.MaxUint64), room
	}
	file := string(appfile.Image{Code: make([]byte, 8*pick(w, 0, 1, 3, 4, 200)), Constants: make([]byte, pick(w, 0, 1, 24, 25))}.File())
	return pick[chain.Move](w, call, call, call, call, chain.BuyRoom{App: app, Room: room}, chain.Deploy{Image: file[:len(file)-pick(w, 0, 0, 0, 1)], Room: room})
}

func TestTheModelAndTheLedgerAgreeOnApplications(t *testing.T) {
	seen, dearest, closedGuards := map[uint32]int{}, uint64(0), 0
	for seed := range uint64(24) {
		s := newStage(t)
		c := &s.Genesis.Constants
		c.TraceBits, c.BlockSteps, c.BlockMoves, c.LaneMoves = 19, 1<<15, []uint64{12, 100}[seed%2], 2
		c.Window, c.CensorshipBudget, c.AbsenceBudget, c.MoveLifetime, c.MoveFee = 12, 0, 0, 4, seed%3
		c.EpochBlocks, c.ReservedWithdrawals = 20, seed%4
		*c = chain.Continuous.Fill(*c).WithKernel()
		s.Genesis.Program.Contract = abi.KernelContract
		s.Genesis.Accounts[alice].Ledger, s.Genesis.Seats[2].Stake = 1<<40, 50*bond
		w := newTwins(s, seed)
		for range 120 {
			var entries []chain.Entry
			for range w.random.IntN(12) {
				e := w.drawEntry()
				if kind := e.Move.Kind(); kind == chain.KindCall || w.random.IntN(2) == 0 {
					e.Move = w.drawKernelMove()
				} else if kind.Game() {
					continue
				}
				entries = append(entries, e)
			}
			for _, m := range w.offer(entries).Messages {
				seen[m.Type()]++
			}
		}
		dearest = max(dearest, w.model.sold)
		if _, steps := w.ledger.RoomForCalls(); steps < leastFuel {
			closedGuards++
		}
	}
	for _, kind := range []uint32{abi.Call, abi.Data, abi.Code, abi.Constants, abi.Deploy, abi.Room, abi.Block} {
		if seen[kind] < 50 {
			t.Errorf("there were only %d messages of type %d", seen[kind], kind)
		}
	}
	if dearest < 1<<18 || closedGuards < 5 {
		t.Errorf("at most %d cells were sold, and calls reached the guard %d times", dearest, closedGuards)
	}
}

func TestACallThatBreaksAPromiseOfTheKernelsIsFound(t *testing.T) {
	const payer, other, limit = 1, 2, 30
	state, program, err := machine.Genesis(guest.Kernel(), nil)
	must(t, err)
	live, err := machine.NewLive(state, program, 20)
	must(t, err)
	w := &callWatcher{bank: &bank{founded: []uint64{100, 100, 100}}, live: live, accounts: 3, holdings: map[holding]uint64{{app: 2}: 1000}}
	call := chain.Message{Kind: abi.Call | 1<<abi.KindBits, Allowance: 1000, From: payer, To: payer, Amount: limit}
	type moved = map[chain.Account]uint64
	less := func(cents uint64) uint64 { return -cents }
	for _, c := range []struct {
		effect callEffect
		want   string
	}{
		{callEffect{status: abi.Accepted, moved: moved{payer: less(limit), other: 10}, end: 1000}, ""},
		{callEffect{status: abi.Accepted, moved: moved{other: 21}}, "when the application held 20"},
		{callEffect{status: abi.Accepted, moved: moved{payer: less(limit + 1)}}, "took 31 from account 1"},
		{callEffect{status: abi.Accepted, moved: moved{other: less(1)}}, "took 1 from account 2"},
		{callEffect{status: abi.Accepted, moved: moved{3: 1}}, "not opened"},
		{callEffect{status: abi.OutOfFuel, moved: moved{payer: less(1)}}, "yet moved money"},
		{callEffect{status: abi.OutOfFuel, end: 1001}, "took 1001 steps"},
		{callEffect{status: abi.Accepted, moved: moved{other: 20}}, ""},
	} {
		if got := w.brokenPromise(call, c.effect); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%+v gives %q, want %q", c.effect, got, c.want)
		}
	}
}
