package guest_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const a0, a1, a2, a7 = 10, 11, 12, 17

func set(register uint32, v int32) appabi.Instruction {
	return appbuild.Make(appabi.Add, register, 0, 0, v)
}

func system(number, first, second, third int32) []appabi.Instruction {
	return []appabi.Instruction{set(a0, first), set(a1, second), set(a2, third), set(a7, number), {Op: appabi.Sys}}
}

func imageOf(constants []byte, code ...[]appabi.Instruction) appfile.Image {
	image := appfile.Image{Constants: constants}
	for _, part := range append(code, []appabi.Instruction{{Op: appabi.Trap}}) {
		image.Code = append(image.Code, appbuild.Encode(part...)...)
	}
	return image
}

// hostile is random code that often reaches storage, the stack and the system calls, and sometimes the kernel's own addresses.
func hostile(r *rand.Rand) appfile.Image {
	own := []int32{appabi.Storage, appabi.Globals, appabi.Storage + appabi.StorageSize - 64, appabi.StackEnd - 64, appabi.StackEnd - 600}
	others := []int32{appabi.StackStart, appabi.Constants, abi.Balances, abi.Heap, contextAt, logStart, abi.Applications, abi.Inbox}
	length, register := 4+r.IntN(1<<r.IntN(7)), func() uint32 { return r.Uint32N(32) }
	var code []appabi.Instruction
	for len(code) < length {
		switch k := r.IntN(100); {
		case k < 2:
			b := binary.LittleEndian.AppendUint32(nil, r.Uint32())
			code = append(code, appabi.Instruction{Op: b[0], Rd: b[1], Rs1: b[2], Rs2: b[3], Constant: int32(r.Uint32())})
		case k < 25:
			code = append(code, appbuild.Make(uint8(r.IntN(32)), 1+register()%31, register(), register(), int32(r.Uint32())))
		case k < 33:
			code = append(code, appbuild.Make(appabi.Beq+uint8(r.IntN(8)), 1, register(), register(), int32(r.IntN(length+12))))
		case k < 70:
			address := own[r.IntN(len(own))]
			if r.IntN(20) == 0 {
				address = others[r.IntN(len(others))]
			} else if address == appabi.Storage && r.IntN(2) == 0 {
				address += r.Int32N(appabi.StorageSize) &^ 63
			}
			op := []int{appabi.Load + r.IntN(8), appabi.Store + r.IntN(4)}[r.IntN(2)]
			code = append(code, appbuild.Make(uint8(op), 5, 0, register(), address+8*r.Int32N(9)-8*(r.Int32N(20)/19)))
		default:
			account := []int32{r.Int32N(4), r.Int32N(4), r.Int32N(4), accounts, -1}[r.IntN(5)]
			code = append(code, system([]int32{appabi.SysTake, appabi.SysPay, 1 + r.Int32N(5)}[r.IntN(3)], r.Int32N(9)/8, account, r.Int32N(1000))...)
		}
	}
	result := []int32{appabi.StackEnd - 60, appabi.Constants, others[r.IntN(len(others))]}[r.IntN(3)]
	return imageOf(bytes.Repeat([]byte{7}, r.IntN(60)), code, system(appabi.SysExit, 1+r.Int32N(6)/5*r.Int32N(9), result, r.Int32N(2)*r.Int32N(60)))
}

// This checks the invariants of docs/machine.md. That no message outruns its allowance or halts the kernel is checked by send.
func TestNoImageBreaksAnInvariant(t *testing.T) {
	seeds, statuses := uint64(300), map[uint8]int{}
	if needs.Long() {
		seeds = 10_000
	}
	for seed := range seeds {
		w, r := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		var owners []uint32 // of each cell
		var sold uint64
		claim := func(app uint32) {
			for uint64(len(owners)) <= apps.StateOf(w).Used/abi.CellSize {
				owners = append(owners, app)
			}
		}
		claim(0)
		for range 4 {
			image, room := hostile(r), r.Uint64N(60)
			sold += image.Cells() + room
			claim(w.deploy(image, room))
		}
		for range 60 {
			c := call{
				app: 1 + r.Uint32N(4), fuel: abi.BasicAllowance + r.Uint32N(1<<min(r.IntN(60), 18)),
				from: chain.Account(r.IntN(4)), limit: r.Uint64N(1500), words: make([]uint64, r.IntN(31)),
			}
			lasting, heap, balances := w.lasting(), w.bytes(abi.Heap, uint64(len(owners))*abi.CellSize), w.bytes(abi.Balances, 16*accounts)
			status, outcome := w.call(c)
			statuses[status]++
			if status != abi.Accepted && (!bytes.Equal(lasting, w.lasting()) || outcome.Events > 0) {
				t.Fatalf("seed %d: a call with the status %d left a trace", seed, status)
			}
			if outcome.Fuel > uint64(c.fuel) != (status == abi.OutOfFuel) || outcome.Cause != 0 != (status == abi.Fault) {
				t.Fatalf("seed %d: a call with the status %d has the report %+v", seed, status, outcome)
			}
			for i, b := range w.bytes(abi.Heap, uint64(len(heap))) {
				if b != heap[i] && owners[i/abi.CellSize] != c.app {
					t.Fatalf("seed %d: application %d changed a cell of %d", seed, c.app, owners[i/abi.CellSize])
				}
			}
			claim(c.app)
			sum := apps.Holdings(w).Cents()
			for account, was := range wordsOf(balances) {
				is := machine.Balance(w, uint32(account))
				if is < was && (account != int(c.from) || was-is > c.limit) || account >= accounts && is > 0 {
					t.Fatalf("seed %d: account %d went from %d to %d", seed, account, was, is)
				}
				sum += is
			}
			if used := apps.StateOf(w).Used / abi.CellSize; sum != accounts*each || used > sold {
				t.Fatalf("seed %d: the money sums to %d, and %d cells of %d are used", seed, sum, used, sold)
			}
		}
	}
	for _, status := range []uint8{abi.Accepted, abi.Invalid, abi.OutOfFuel, abi.Fault, abi.NoRoom} {
		if statuses[status] == 0 {
			t.Errorf("no call had the status %d", status)
		}
	}
	t.Logf("calls by status: %v", statuses)
}

// The ledger sends none of these, but the kernel must not depend on that to keep running.
func TestNoMessageHaltsTheKernel(t *testing.T) {
	for seed := range uint64(100) {
		w, r := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		w.deploy(hostile(r), 20)
		for _, m := range guesttest.Messages(seed, 500) {
			m.Kind = 1 + r.Uint32N(abi.Block+1) | []uint32{0, 1, 2, 24, r.Uint32()}[r.IntN(5)]<<abi.KindBits
			if m.Type() != abi.Call {
				m.Allowance = abi.BasicAllowance
			}
			w.send(m)
		}
	}
}

func TestTheKernelMovesMoneyAsTheBuiltInGuestDoes(t *testing.T) {
	kernel, builtIn := newWorld(t), &world{TB: t, Live: start(t, guest.ELF())}
	for _, m := range guesttest.Messages(1, 20_000) {
		if m.Allowance = abi.BasicAllowance; m.Kind > abi.Withdraw {
			continue
		}
		if got, want := kernel.send(m), builtIn.send(m); got != want {
			t.Fatalf("%+v has the status %d, and not %d", m, got, want)
		}
	}
	for _, table := range []uint64{abi.Balances, abi.Outbox, abi.Outbox + abi.FirstDepositRecord*abi.RecordSize} {
		if !bytes.Equal(kernel.bytes(table, 1<<17), builtIn.bytes(table, 1<<17)) {
			t.Errorf("the tables at %#x differ", table)
		}
	}
}

func TestACallSeesNothingOfTheLast(t *testing.T) {
	w := newWorld(t)
	var litter, look []appabi.Instruction
	for register := range uint32(31) {
		litter = append(litter, set(1+register, -1))
		if 1+register != sp && 1+register != a0 {
			look = append(look, appbuild.Make(appabi.Or, 1, 1, 1+register, 0))
		}
	}
	for address := int32(appabi.StackEnd - 8); address >= appabi.StackEnd-2048; address -= 8 {
		litter = append(litter, appbuild.Make(appabi.Store+3, 0, 0, 1, address))
		if address >= appabi.InputStart+48 || address < appabi.InputStart {
			look = append(look, appbuild.Make(appabi.Load+3, 5, 0, 0, address), appbuild.Make(appabi.Or, 1, 1, 5, 0))
		}
	}
	look = append(look, appbuild.Make(appabi.Store+3, 0, 0, 1, appabi.StackEnd-8))
	litterer, looker := w.deploy(imageOf(nil, litter), 0), w.deploy(imageOf(nil, look, system(appabi.SysExit, abi.Accepted, appabi.StackEnd-8, 8)), 0)
	secret := wordsOf(bytes.Repeat([]byte{9}, abi.MaxData))
	for _, earlier := range []call{{app: litterer}, {app: litterer, fuel: abi.BasicAllowance, words: secret}, {app: 99, words: secret}} {
		w.call(earlier)
		if status, seen := w.call(call{app: looker}); status != abi.Accepted || wordsOf(seen.Result)[0] != 0 {
			t.Errorf("after %+v, a call has the status %d, and sees %x", earlier, status, seen.Result)
		}
	}
}

// busy takes money, pays some of it on, makes two rows of cells, changes a global variable, and emits an event.
func busy() appfile.Image {
	store := func(address int32) appabi.Instruction { return appbuild.Make(appabi.Store+3, 0, 0, sp, address) }
	return imageOf([]byte("constant"), system(appabi.SysTake, 0, 1, 100), []appabi.Instruction{store(appabi.Storage)},
		system(appabi.SysPay, 0, 2, 30), []appabi.Instruction{store(appabi.Globals), store(appabi.Globals + 8)},
		system(appabi.SysEmit, 1, 2, 3), system(appabi.SysExit, abi.Accepted, appabi.Constants, 8))
}

func TestACallIsUndoneWhereverItsFuelOrItsRoomEnds(t *testing.T) {
	const cells = 15
	w := newWorld(t)
	_, whole := w.call(call{app: w.deploy(busy(), cells), from: 1, limit: 100})
	fails := func(c call, want uint8) {
		t.Helper()
		before := w.lasting()
		if status, outcome := w.call(c); status != want || outcome.Events > 0 || !bytes.Equal(before, w.lasting()) {
			t.Fatalf("%+v has the status %d, or left a trace", c, status)
		}
	}
	c := call{app: w.deploy(busy(), 0), from: 1, limit: 100}
	for range cells {
		fails(c, abi.NoRoom)
		w.send(chain.Message{Kind: abi.Room | c.app<<abi.KindBits, Allowance: abi.BasicAllowance, Amount: 1})
	}
	// Every weight is a multiple of 4, so this stops at every charge.
	for c.fuel = uint32(whole.Fuel)%4 + abi.BasicAllowance; uint64(c.fuel) < whole.Fuel; c.fuel += 4 {
		fails(c, abi.OutOfFuel)
	}
	status, outcome := w.call(c)
	if app := w.app(c.app); status != abi.Accepted || outcome.Events != 1 || app.Cents != 70 || app.Room != 0 || machine.Balance(w, 2) != each+60 {
		t.Errorf("with just the fuel and the room that it needs, it has the status %d, %+v and %+v", status, outcome, app.Application)
	}
}

func TestACallIsUndoneWhenItsLogOrTheHeapIsFull(t *testing.T) {
	w := newWorld(t)
	counter := w.deploy(imageOf(nil, system(appabi.SysTake, 0, 0, 5), []appabi.Instruction{
		appbuild.Make(appabi.Add, 5, 5, 0, 1), appbuild.Make(appabi.Store+3, 0, 0, 5, appabi.Storage), appbuild.Make(appabi.Beq, 0, 0, 0, 5),
	}), 8)
	before := w.lasting()
	if status, o := w.call(call{app: counter, limit: 5}); status != abi.Fault || o.Cause != appabi.TooManyWrites || !bytes.Equal(before, w.lasting()) {
		t.Errorf("endless stores end with %d and %+v, or leave a trace", status, o)
	}

	// The ledger never sells more than the heap. Here it has, and five cells are left.
	state, program, err := machine.Genesis(guest.Kernel(), []uint64{0, 100})
	if err != nil {
		t.Fatal(err)
	}
	used := (abi.HeapCells - busy().Cells() - 5) * abi.CellSize
	state.Write(abi.KernelState, binary.LittleEndian.AppendUint64(nil, used))
	if w.Live, err = machine.NewLive(state, program, 32); err != nil {
		t.Fatal(err)
	}
	w.Run(abi.EpochOverhead)
	if status, _ := w.call(call{app: w.deploy(busy(), 100), from: 1, limit: 100}); status != abi.NoRoom || machine.Balance(w, 1) != 100 {
		t.Errorf("in a full heap, a call has the status %d", status)
	}
	if status := w.send(deployment(9, busy(), 0)...); status == abi.Accepted && apps.StateOf(w).Used > abi.HeapCells*abi.CellSize {
		t.Errorf("a deployment took %d bytes of the heap", apps.StateOf(w).Used)
	}
}

func TestAnApplicationReachesToTheEdgeOfEachRegionAndNoFurther(t *testing.T) {
	const constants = abi.DataSize
	w := newWorld(t)
	statusOf := func(code []appabi.Instruction) uint8 {
		image := imageOf(make([]byte, constants), code, system(appabi.SysExit, abi.Accepted, 0, 0))
		status, _ := w.call(call{app: w.deploy(image, 8)})
		return status
	}
	for _, region := range []struct {
		start, end     int32
		stores, result bool
	}{
		{appabi.Constants, appabi.Constants + constants, false, true},
		{appabi.StackStart, appabi.StackEnd, true, true},
		{appabi.Storage, appabi.Storage + appabi.StorageSize, true, false},
	} {
		for address, inside := range map[int32]bool{region.start - 8: false, region.start: true, region.end - 8: true, region.end: false} {
			load := []appabi.Instruction{appbuild.Make(appabi.Load+3, 5, 0, 0, address)}
			for what, c := range map[string]struct {
				code    []appabi.Instruction
				allowed bool
			}{
				"a load":        {load, inside},
				"a store":       {[]appabi.Instruction{appbuild.Make(appabi.Store+3, 0, 0, sp, address)}, inside && region.stores},
				"a result":      {append(load, system(appabi.SysExit, abi.Accepted, address, 8)...), inside && region.result},
				"a long result": {append(load, system(appabi.SysExit, abi.Accepted, address, 9)...), address == region.start && region.result},
			} {
				if got := statusOf(c.code); got != map[bool]uint8{true: abi.Accepted, false: abi.Fault}[c.allowed] {
					t.Errorf("%s at %#x has the status %d", what, address, got)
				}
			}
		}
	}
	if got := statusOf(system(appabi.SysExit, abi.Accepted, appabi.InputStart-8, 8)); got != abi.Fault {
		t.Errorf("a result from the stack that the call has not reached has the status %d", got)
	}
}
