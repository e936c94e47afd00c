package guest_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func edgeValue(r *rand.Rand) uint64 {
	return []uint64{0, 1 << 63, 1 << 31, 1 << 32, 1<<64 - 1<<31, r.Uint64N(70), r.Uint64N(2000), r.Uint64()}[r.IntN(8)] + r.Uint64N(3) - 1
}

// unruly is random code that no compiler would write. It loops, jumps through registers, takes its addresses and
// sums from its input, and has stray bits in its instructions. Most of it stays within the rules, so that it runs for long.
func unruly(r *rand.Rand) appfile.Image {
	const counter, base = 30, 31
	register := func() uint32 { return 3 + r.Uint32N(20) }
	rarely := func(n int32) int32 { return r.Int32N(n) * (r.Int32N(60) / 59) }
	input := func(to uint32, offset int32) appabi.Instruction {
		return appbuild.Make(appabi.Load+3, to, 0, 0, appabi.InputStart+offset)
	}
	var code []appabi.Instruction
	for i := range int32(20) {
		code = append(code, input(uint32(3+i), 56+8*i))
	}
	for length := 24 + r.IntN(1<<r.IntN(8)); len(code) < length; {
		here := int32(len(code))
		switch k := r.IntN(100); {
		case k < 1:
			code = append(code, appbuild.Make(uint8(r.IntN(64)), r.Uint32N(32), r.Uint32N(32), r.Uint32N(32), int32(edgeValue(r))))
		case k < 35:
			code = append(code, appbuild.Make(uint8(r.IntN(appabi.AddConstant+1)), register(), register(), register(), int32(edgeValue(r))*r.Int32N(2)))
		case k < 43:
			code = append(code, appbuild.Make(appabi.Beq+uint8(r.IntN(7)), register()*r.Uint32N(2), register(), register(), here+1+r.Int32N(3)-rarely(99)))
		case k < 46:
			through := register()
			code = append(code, set(through, appabi.Text+4*here), appbuild.Make(appabi.Jalr, through*r.Uint32N(2), through, 0, 8+r.Int32N(8)+rarely(2000)))
		case k < 50:
			code = append(code, appbuild.Make(appabi.AddConstant, counter, counter, 0, 1), appbuild.Make(appabi.And, base, counter, 0, 1<<r.IntN(6)),
				appbuild.Make(appabi.Beq, 0, base, 0, here-r.Int32N(12)))
		case k < 82:
			op := []int{appabi.Load + r.IntN(8), appabi.Store + r.IntN(4)}[r.IntN(2)]
			regions := []int32{appabi.Storage, appabi.Globals, appabi.Storage + appabi.StorageSize - 128, appabi.StackEnd - 128, appabi.InputStart - 128, appabi.Constants}
			region, spread := regions[r.IntN(len(regions)-op/appabi.Store)], int32(127)
			if region == appabi.Storage {
				spread = 1<<r.IntN(27) - 1
			}
			code = append(code, appbuild.Make(appabi.And, base, register(), 0, spread&-(1<<(op%4))),
				appbuild.Make(uint8(op), register(), base, register(), region+rarely(9)-rarely(2)<<16))
		default:
			call := system([]int32{appabi.SysTake, appabi.SysTake, appabi.SysPay, 2 + r.Int32N(4) + rarely(3)}[r.IntN(4)], rarely(2), r.Int32N(9)+rarely(99), r.Int32N(300))
			if call[3].Constant == appabi.SysTake && r.IntN(8) > 0 {
				call[1] = appbuild.Make(appabi.Load+6, a1, 0, 0, appabi.InputStart)
			}
			if r.IntN(4) == 0 {
				call[2] = input(a2, 8)
			}
			code = append(code, call...)
		}
	}
	result := []int32{appabi.StackEnd - 56, appabi.Constants + 88, appabi.InputStart}[r.IntN(3)] + rarely(99) - rarely(99)
	code = slices.Concat(code, slices.Repeat([]appabi.Instruction{set(base, 0)}, 3), system(appabi.SysExit, 1+r.Int32N(9)/8*r.Int32N(9), result, r.Int32N(58)))
	for i := range code {
		stray := r.Uint32() &^ appabi.InstructionMask
		code[i].Op, code[i].Rd, code[i].Rs1, code[i].Rs2 = code[i].Op|uint8(stray), code[i].Rd|uint8(stray>>8), code[i].Rs1|uint8(stray>>16), code[i].Rs2|uint8(stray>>24)
	}
	var constants []byte
	for range 18 {
		constants = binary.LittleEndian.AppendUint64(constants, edgeValue(r))
	}
	return imageOf(constants, code)
}

func modelOf(image appfile.Image, room uint64) modelApp {
	code := make([]appabi.Instruction, len(image.Code)/appabi.InstructionSize)
	_, _ = binary.Decode(image.Code, binary.LittleEndian, code)
	code = append(code, make([]appabi.Instruction, (3-len(code)%3)%3)...) // A piece has three.
	code[len(code)-1] = appabi.Instruction{Op: appabi.Trap}
	return modelApp{code: code, constants: image.Constants, storage: map[uint64]byte{}, cells: map[modelCell]bool{}, holdings: map[uint64]uint64{}, room: room}
}

func unrulyCall(r *rand.Rand, app uint32) (call, appabi.Input) {
	c := call{app: app, fuel: abi.CallFuel + r.Uint32N(1<<min(8+r.IntN(30), 18)), from: chain.Account(r.IntN(9)), limit: edgeValue(r), argument: edgeValue(r)}
	if r.IntN(8) == 0 {
		c.limit, c.argument = 1<<64-1, each-r.Uint64N(3)
	}
	for range r.IntN(31) {
		c.words = append(c.words, edgeValue(r))
	}
	in := appabi.Input{
		From: uint32(c.from), Payer: uint32(c.from), Payee: uint32(c.from), Allowance: c.fuel, Argument: c.argument, Limit: c.limit,
		Height: 7, Time: 1_800_000_000_000, Length: 8 * uint64(len(c.words)),
	}
	_, _ = binary.Encode(in.Data[:], binary.LittleEndian, c.words)
	return c, in
}

func TestTheKernelDoesAndChargesWhatItsModelDoes(t *testing.T) {
	seeds, seen := uint64(150), map[[2]uint32]int{}
	if needs.Long() {
		seeds = 2000
	}
	for seed := range seeds {
		w, r, balances := newWorld(t), rand.New(rand.NewPCG(seed, 1)), slices.Repeat([]uint64{each}, accounts)
		var models []modelApp
		for range 40 {
			if len(models) == 0 || r.IntN(8) == 0 {
				image, room := unruly(r), r.Uint64N(1<<r.IntN(12))
				w.deploy(image, room)
				models = append(models, modelOf(image, room))
			}
			c, in := unrulyCall(r, 1+r.Uint32N(w.deployed))
			want := runModel(models[c.app-1], balances, nil, in)
			models[c.app-1], balances = want.modelApp, want.balances
			w.mustCallAs(seed, c, want)
			seen[[2]uint32{uint32(want.status), want.cause}]++
		}
		for i, model := range models {
			w.mustHold(seed, uint32(i+1), model)
		}
	}
	// These are five statuses, and every cause of a fault but too many writes.
	if t.Logf("calls by their status and cause: %v", seen); len(seen) < 5+6 || seen[[2]uint32{abi.Accepted}] < 10*int(seeds) {
		t.Error("the programs did too little")
	}
}

func (w *world) mustCallAs(seed uint64, c call, want *modelRun) {
	w.Helper()
	status, got := w.call(c)
	if status != want.status || got.Cause != want.cause || !bytes.Equal(got.Result, want.result) || !slices.Equal(got.Event[:got.Events], want.events) {
		w.Fatalf("seed %d: it has the status %d and %+v, not %d, %d, %x and %d", seed, status, got, want.status, want.cause, want.result, want.events)
	}
	registers := wordsOf(w.bytes(contextAt-256, 256))
	if status != abi.OutOfFuel && got.Fuel != want.fuel || status == abi.Accepted && !slices.Equal(registers, want.x[:]) {
		w.Fatalf("seed %d: it took %d fuel and left %x, not %d and %x", seed, got.Fuel, registers, want.fuel, want.x)
	}
	if got := wordsOf(w.bytes(abi.Balances, 8*accounts)); !slices.Equal(got, want.balances) {
		w.Fatalf("seed %d: the balances are %d, not %d", seed, got, want.balances)
	}
	w.mustHold(seed, c.app, want.modelApp)
}

func (w *world) mustHold(seed uint64, number uint32, want modelApp) {
	w.Helper()
	app := w.app(number)
	if app.Cents != want.cents || app.Room != want.room {
		w.Fatalf("seed %d: application %d is %+v, and should have %d cents and %d cells", seed, number, app.Application, want.cents, want.room)
	}
	for cell := range want.cells {
		if cell.level >= holdingLevel {
			continue
		}
		var got [abi.CellSize]byte
		app.ReadStorage(cell.index*abi.CellSize, got[:])
		for i, b := range got {
			if address := appabi.Storage + cell.index*abi.CellSize + uint64(i); b != want.storedAt(address) {
				w.Fatalf("seed %d: application %d has %d at %#x, not %d", seed, number, b, address, want.storedAt(address))
			}
		}
	}
}

// A validator runs the kernel as translated code. If that differed from the judge in any handler, an application could make the honest claim lose.
func TestTheJudgeAcceptsEveryLeafOfUnrulyApplications(t *testing.T) {
	seeds := uint64(1)
	if needs.Long() {
		seeds = 12
	}
	for seed := range seeds {
		state, program, err := machine.Genesis(guest.Kernel(), slices.Repeat([]uint64{each}, accounts))
		if err != nil {
			t.Fatal(err)
		}
		r, messages := rand.New(rand.NewPCG(seed, 2)), []chain.Message{chain.BlockMessage(7, accounts, 0)}
		for app := uint32(1); app <= 2; app++ {
			c, _ := unrulyCall(r, app)
			c.fuel = 30_000
			messages = slices.Concat(messages, deployment(app, unruly(r), 100), c.messages())
		}
		var inbox []chain.Hash
		for _, m := range messages {
			inbox = append(inbox, m.Chunk())
		}
		judgetest.Run(t, state, program, 20, inbox).Streamed(t).ProveAll(t)
	}
}
