package history

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

var (
	kernelBits  = flag.Int("kernel.bits", 28, "the allowances would fill a history of so many bits, though it is laid out for 32")
	kernelGuard = flag.Bool("kernel.guard", false, "fill the guard: give calls 5/8 of the steps, and add 48 MiB of transfers")
)

const (
	// hostileCells is how many cells of storage a hostile application has. With their tree they take 42 MiB.
	hostileCells = 1_200_000
	// A call's argument moves all its addresses by up to so many cells.
	argumentCells = 100_000
	// argument is the register that holds that, and tally one whose value differs in each call.
	argument, tally = 5, 6
)

// attack is an application that is unrolled, so that nearly every instruction is of one costly kind.
type attack struct {
	name  string
	times int
	one   func(r *rand.Rand) []appabi.Instruction
	fuel  uint32 // If it is set, the application loops until that is gone. Otherwise a call gets just what it needs.
}

func attacks() []attack {
	type code = []appabi.Instruction
	op := appbuild.Make
	cell := func(r *rand.Rand) int32 { return appabi.Storage + abi.CellSize*r.Int32N(hostileCells-argumentCells) }
	stack := func(r *rand.Rand) int32 { return appabi.StackStart + 8*r.Int32N(8000) }
	next := op(appabi.Add, tally, tally, 0, 1)
	scatter := func(r *rand.Rand) code { return code{op(appabi.Store+3, 0, argument, tally, cell(r))} }
	row := func(r *rand.Rand) (c code) {
		for at, i := cell(r), int32(0); i < 4; i++ {
			c = append(c, op(appabi.Store+3, 0, argument, tally, at+8*i))
		}
		return c
	}
	return []attack{
		{"additions", 8000, func(r *rand.Rand) code { return code{op(appabi.Add, 1+r.Uint32N(31), r.Uint32N(32), r.Uint32N(32), 1)} }, 1 << 20},
		{"stack-stores", 8000, func(r *rand.Rand) code { return code{op(appabi.Store+3, 0, 0, tally, stack(r))} }, 1 << 20},
		{"stack-growth", 1, func(*rand.Rand) code { return code{op(appabi.Load+3, 7, 0, 0, appabi.StackStart)} }, 0},
		{"scattered-loads", 4000, func(r *rand.Rand) code { return code{op(appabi.Load+3, 7, argument, 0, cell(r))} }, 0},
		{"scattered-stores", 1000, scatter, 0},
		{"scattered-stores-undone", 1000, scatter, 500_000},
		{"longest-log-undone", 16_000, scatter, 15_000_000},
		{"rows-undone", 250, row, 250_000},
		{"one-word-undone", 1000, func(*rand.Rand) code { return code{next, op(appabi.Store+3, 0, argument, tally, appabi.Storage)} }, 1 << 22},
		{"payments-undone", 500, func(r *rand.Rand) code {
			account := r.Int32N(abi.MaxAccounts - abi.CellSize*argumentCells)
			return code{op(appabi.Add, 10, 0, 0, appabi.Dollars), op(appabi.Add, 11, argument, 0, account), {Op: appabi.Sys}}
		}, 400_000},
		{"empty-calls", 0, nil, 0},
	}
}

func (a attack) image(r *rand.Rand) appfile.Image {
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
	places := r.Perm(hostileCells*8/7 + 16)
	heap := make([]byte, abi.CellSize*len(places))
	var grow func(level, index int) uint32
	grow = func(level, index int) uint32 {
		if index<<(3*level) >= hostileCells {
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
	s.Write(abi.Heap+first, heap)
	s.Write(abi.KernelState, le.AppendUint64(nil, first-abi.CellSize+uint64(len(heap))))
}

// start is an epoch with an empty inbox, in which every account has money and the application is deployed.
func (a attack) start(b *testing.B, r *rand.Rand) (e machine.Epoch) {
	balances := make([]uint64, abi.MaxAccounts)
	for i := range balances {
		balances[i] = 1<<30 + r.Uint64N(1<<30)
	}
	var err error
	if e.Start, e.Program, err = machine.Genesis(guest.Kernel(), balances); err != nil {
		b.Fatal(err)
	}
	for _, piece := range a.image(r).Pieces() {
		e.Inbox = append(e.Inbox, piece)
	}
	e.Bits, e.Inbox = 32, append(e.Inbox,
		chain.Message{Kind: abi.Deploy | 1<<abi.KindBits}.Chunk(), chain.Message{Kind: abi.Block, From: abi.MaxAccounts}.Chunk())
	if e.Start, _, err = e.Execute(b.Context()); err != nil {
		b.Fatal(err)
	}
	plantStorage(e.Start, r)
	e.Inbox = nil
	return e
}

func (a attack) epoch(b *testing.B) machine.Epoch {
	r := rand.New(rand.NewPCG(1, 1))
	e, fuel := a.start(b, r), a.fuel
	call := func(fuel uint32) chain.Hash {
		return chain.Message{Kind: abi.Call | 1<<abi.KindBits, Allowance: fuel, Amount: r.Uint64(), Seed: abi.CellSize * r.Uint64N(argumentCells)}.Chunk()
	}
	want := byte(abi.OutOfFuel)
	if fuel == 0 {
		fuel, want = 1<<24, abi.Accepted
	}
	e.Inbox = []chain.Hash{call(fuel)}
	end, _, err := e.Execute(b.Context())
	if err != nil || machine.Verdicts(end, 0, 1)[0] != want {
		b.Fatalf("a call ends with %+v: %v", apps.LastOutcome(end), err)
	}
	fuel, e.Inbox = min(fuel, uint32(apps.LastOutcome(end).Fuel)), nil

	steps := trace.Steps(*kernelBits) - abi.EpochOverhead
	if *kernelGuard {
		steps = steps / 8 * 5
		account := func() chain.Account { return chain.Account(r.IntN(abi.MaxAccounts)) }
		for range 48 << 20 / abi.MessageSize >> (32 - *kernelBits) {
			transfer := chain.Message{Kind: abi.Transfer, Allowance: abi.BasicAllowance, From: account(), To: account(), Amount: 1 + r.Uint64N(1000)}
			e.Inbox = append(e.Inbox, transfer.Chunk())
		}
	}
	for range min(steps/uint64(fuel), uint64(abi.MaxMessages-len(e.Inbox))) {
		e.Inbox = append(e.Inbox, call(fuel))
	}
	r.Shuffle(len(e.Inbox), func(i, j int) { e.Inbox[i], e.Inbox[j] = e.Inbox[j], e.Inbox[i] })
	return e
}

// BenchmarkHostileApplications gives what a unit of fuel can cost a validator. journal/kernel.md has its figures.
func BenchmarkHostileApplications(b *testing.B) {
	for _, a := range attacks() {
		b.Run(a.name, func(b *testing.B) {
			e := a.epoch(b)
			var fuel float64
			for _, m := range e.Inbox {
				fuel += float64(chain.ParseMessage(m).Allowance)
			}
			for b.Loop() {
				began := cpuTime(b)
				h := whole(b, e, Options{Streamed: true}, layoutOf(Options{Bits: e.Bits}))
				h.End() // That waits for the whole history.
				b.ReportMetric(float64(cpuTime(b)-began)/fuel, "cpu-ns/fuel")
				b.ReportMetric(float64(h.Steps())/fuel, "steps/fuel")
				b.ReportMetric(float64(h.result.size)/fuel, "kept-B/fuel")
				b.ReportMetric(float64(h.result.size>>20), "kept-MiB")
				b.ReportMetric(float64(longestGap(h)), "leaves/gap")
				b.ReportMetric(coldProof(b, h).Seconds()*1000, "ms/proof")
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
				runtime.KeepAlive(h)
			}
		})
	}
}

// coldProof is the processor's mean time to prove a leaf that lies far from the last.
func coldProof(b *testing.B, h *History) time.Duration {
	const proofs = 64
	began, r := cpuTime(b), rand.New(rand.NewPCG(2, 2))
	for range proofs {
		at := r.Uint64N(h.HaltLeaf())
		if err := h.Prove(b.Context(), at, at+1); err != nil {
			b.Fatal(err)
		}
	}
	return (cpuTime(b) - began) / proofs
}
