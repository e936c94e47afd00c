// Package hostile has the applications that cost a validator the most for their fuel, and a full heap for them to work in.
package hostile

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Slowest names the application that takes the most time for its fuel.
const Slowest = "every-handler"

const (
	// storageCells is how many cells of storage a hostile application has. With their tree they take 42 MiB.
	storageCells = 1_200_000
	// unsold is so many bytes at the heap's end.
	unsold = 4096
	// A call's argument moves all its addresses by up to so many cells.
	argumentCells = 100_000
	// argument is the register that holds that, and tally one whose value differs in each call.
	argument, tally = 5, 6
)

// App is an application that is unrolled, so that nearly every instruction is of one costly kind.
type App struct {
	Name  string
	times int
	one   func(r *rand.Rand) []appabi.Instruction
	fuel  uint32 // If it is set, the application loops until that is gone. Otherwise a call gets just what it needs.
}

// Apps lists one for each way in which fuel costs a validator.
func Apps() []App {
	type code = []appabi.Instruction
	op := appbuild.Make
	cell := func(r *rand.Rand) int32 { return appabi.Storage + abi.CellSize*r.Int32N(storageCells-argumentCells) }
	stack := func(r *rand.Rand) int32 { return appabi.StackStart + 8*r.Int32N(8000) }
	next := op(appabi.Add, tally, tally, 0, 1)
	scatter := func(r *rand.Rand) code { return code{op(appabi.Store+3, 0, argument, tally, cell(r))} }
	row := func(r *rand.Rand) (c code) {
		for at, i := cell(r), int32(0); i < 4; i++ {
			c = append(c, op(appabi.Store+3, 0, argument, tally, at+8*i))
		}
		return c
	}
	return []App{
		{"additions", 8000, func(r *rand.Rand) code { return code{op(appabi.Add, 1+r.Uint32N(31), r.Uint32N(32), r.Uint32N(32), 1)} }, 1 << 20},
		{"constants", 8000, func(r *rand.Rand) code { return code{op(appabi.AddConstant, 1+r.Uint32N(31), r.Uint32N(32), 0, 1)} }, 1 << 20},
		{"divisions", 8000, func(r *rand.Rand) code { return code{op(appabi.Rem, 7+r.Uint32N(25), tally, 0, 3+r.Int32N(1000))} }, 1 << 20},
		{"every-handler", 8000, func(r *rand.Rand) code {
			return code{op(uint8(r.IntN(appabi.AddConstant)), 7+r.Uint32N(25), tally, r.Uint32N(32), r.Int32())}
		}, 1 << 20},
		{"stack-stores", 8000, func(r *rand.Rand) code { return code{op(appabi.Store+3, 0, 0, tally, stack(r))} }, 1 << 20},
		{"stack-growth", 1, func(*rand.Rand) code { return code{op(appabi.Load+3, 7, 0, 0, appabi.StackStart)} }, 0},
		{"scattered-loads", 4000, func(r *rand.Rand) code { return code{op(appabi.Load+3, 7, argument, 0, cell(r))} }, 0},
		{"scattered-stores", 1000, scatter, 0},
		{"scattered-stores-undone", 1000, scatter, 500_000},
		{"longest-log-undone", 16_000, scatter, 14_500_000},
		{"stores-and-loads-undone", 1000, func(r *rand.Rand) code { return append(scatter(r), op(appabi.Load+3, 7, argument, 0, cell(r))) }, 500_000},
		{"rows-undone", 250, row, 250_000},
		{"one-word-undone", 1000, func(*rand.Rand) code { return code{next, op(appabi.Store+3, 0, argument, tally, appabi.Storage)} }, 1 << 22},
		{"payments-undone", 500, func(r *rand.Rand) code {
			account := r.Int32N(abi.MaxAccounts - abi.CellSize*argumentCells)
			return code{op(appabi.Add, 10, 0, 0, appabi.Dollars), op(appabi.Add, 11, argument, 0, account), {Op: appabi.Sys}}
		}, 400_000},
		{"empty-calls", 0, nil, 0},
	}
}

// Image is the application's code, which is random in its addresses.
func (a App) Image(r *rand.Rand) appfile.Image {
	op := appbuild.Make
	code := []appabi.Instruction{
		op(appabi.Load+3, argument, 10, 0, 8), op(appabi.Load+3, tally, 10, 0, 16), op(appabi.Add, 12, 0, 0, 1), op(appabi.Add, 17, 0, 0, appabi.SysPay),
	}
	first := int32(len(code))
	for range a.times {
		code = append(code, a.one(r)...)
	}
	if a.fuel > 0 {
		code = append(code, op(appabi.Add, tally, tally, 0, 1), op(appabi.Beq, 0, 0, 0, first))
	}
	return appfile.Image{Code: appbuild.Encode(append(code, op(appabi.Add, 10, 0, 0, abi.Accepted), op(appabi.Add, 12, 0, 0, 0),
		op(appabi.Add, 17, 0, 0, appabi.SysExit), appabi.Instruction{Op: appabi.Sys}, appabi.Instruction{Op: appabi.Trap})...)}
}

// plantStorage gives the only application money, and a full tree whose cells lie in a random order, as a patient attacker could.
func plantStorage(s *machine.State, r *rand.Rand) {
	le, first := binary.LittleEndian, abi.CellSize+apps.StateOf(s).Used
	places := r.Perm(storageCells*8/7 + 16)
	heap := make([]byte, abi.CellSize*len(places))
	var grow func(level, index int) uint32
	grow = func(level, index int) uint32 {
		if index<<(3*level) >= storageCells {
			return 0
		}
		at := abi.CellSize * places[0]
		places = places[1:]
		for i := range 8 {
			value := r.Uint32()
			if level > 0 {
				value = grow(level-1, 8*index+i)
			}
			le.PutUint32(heap[at+4*i:], value)
		}
		return uint32(first) + uint32(at)
	}
	app, _ := apps.Find(s, 1)
	app.Root, app.Cents = appabi.Link(grow(appabi.Levels, 0)), 1<<40
	header, _ := binary.Append(nil, le, app.Application)
	s.Write(abi.Heap+abi.CellSize, header)
	// Other applications' storage fills the rest, but for enough to take a small deployment.
	for abi.Heap+first+uint64(len(heap)) < abi.HeapEnd-unsold {
		heap = le.AppendUint64(heap, r.Uint64())
	}
	s.Write(abi.Heap+first, heap)
	s.Write(abi.KernelState, le.AppendUint64(nil, first-abi.CellSize+uint64(len(heap))))
}

// Named finds one of Apps.
func Named(name string) (App, error) {
	var names []string
	for _, a := range Apps() {
		if a.Name == name {
			return a, nil
		}
		names = append(names, a.Name)
	}
	return App{}, fmt.Errorf("no hostile application is called %q; there are %q", name, names)
}

// Deployed is an application that is number 1 in a state whose heap is full.
type Deployed struct {
	machine.Epoch        // It starts from that state, and has no message.
	Fuel          uint32 // A call with this much uses all of it.
}

// Deploy starts the kernel with some balances.
func (a App) Deploy(ctx context.Context, r *rand.Rand, balances []uint64) (d Deployed, err error) {
	if d.Start, d.Program, err = machine.Genesis(guest.Kernel(), balances); err != nil {
		return d, err
	}
	for _, piece := range a.Image(r).Pieces() {
		d.Inbox = append(d.Inbox, piece)
	}
	d.Bits, d.Inbox = machine.MaxBits, append(d.Inbox,
		chain.Message{Kind: abi.Deploy | 1<<abi.KindBits}.Chunk(), chain.Message{Kind: abi.Block, From: abi.MaxAccounts}.Chunk())
	if d.Start, _, err = d.Execute(ctx); err != nil {
		return d, err
	}
	plantStorage(d.Start, r)

	want := byte(abi.OutOfFuel)
	if d.Fuel = a.fuel; d.Fuel == 0 {
		d.Fuel, want = chain.MaxBlockFuel, abi.Accepted
	}
	d.Inbox = []chain.Hash{d.Call(r).Chunk()}
	end, _, err := d.Execute(ctx)
	if err != nil {
		return d, err
	} else if machine.Verdicts(end, 0, 1)[0] != want {
		return d, fmt.Errorf("a call of %s ends with %+v", a.Name, apps.LastOutcome(end))
	}
	d.Fuel, d.Inbox = min(d.Fuel, uint32(apps.LastOutcome(end).Fuel)), nil
	return d, nil
}

// Call is a message that calls the application, each time at other addresses and with other values.
func (d Deployed) Call(r *rand.Rand) chain.Message {
	return chain.Message{Kind: abi.Call | 1<<abi.KindBits, Allowance: d.Fuel, Amount: r.Uint64(), Seed: abi.CellSize * r.Uint64N(argumentCells)}
}
