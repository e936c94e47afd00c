package history

import (
	"cmp"
	"debug/elf"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// naive is a history that keeps every node. It hashes the whole state for each
// seal, and joins spans one at a time.
type naive struct {
	machine.Epoch
	rows      [][]trace.Span // by height
	end       *machine.State
	steps     uint64
	firstRead []uint64 // the leaf that first reads each message, or a later one
}

func newNaive(t testing.TB, e machine.Epoch) *naive {
	t.Helper()
	code, err := machine.Decode(e.Start, e.Program)
	if err != nil {
		t.Fatal(err)
	}
	n, cpu := &naive{Epoch: e, end: e.Start.Clone()}, machine.NewCPU(code)
	registers := e.Start.Registers()
	registers[0] = e.Program.Entry
	cpu.Reset(machine.Start{Registers: registers, Tile: e.Start.ReadTile, Message: func(index uint32) merkle.Hash {
		for len(n.firstRead) <= int(index) {
			n.firstRead = append(n.firstRead, cpu.Steps()/trace.FrameSteps*trace.FrameLeaves+cpu.Steps()%trace.FrameSteps)
		}
		return machine.Message(e.Inbox, index)
	}})
	var leaves []trace.Span
	for len(leaves) < 1<<e.Bits {
		var tape machine.Tape
		cpu.Run(&tape, 1)
		for _, effect := range tape.Frames[0][:trace.FrameSteps] {
			leaves = append(leaves, effect.Leaf())
			if registers.Apply(effect); effect.Word.IsMemory() {
				n.end.Write(8*uint64(effect.Word), binary.LittleEndian.AppendUint64(nil, effect.Value))
			}
		}
		n.end.SetRegisters(registers)
		leaves = append(leaves, n.end.Root().Seal())
	}
	n.rows, n.steps = [][]trace.Span{leaves}, cpu.Steps()
	for height := 1; height <= e.Bits; height++ {
		below := n.rows[height-1]
		row := make([]trace.Span, len(below)/2)
		for i := range row {
			var ok bool
			if row[i], ok = trace.Join(uint64(i)<<height, height, below[2*i], below[2*i+1]); !ok {
				t.Fatalf("Join refuses the true node %d of height %d", i, height)
			}
		}
		n.rows = append(n.rows, row)
	}
	return n
}

// compare fails the test unless h agrees with n on everything. It asks for
// the nodes from the lowest height up, and below that for a few.
func (n *naive) compare(t *testing.T, h *History, lowest int) {
	t.Helper()
	if err := h.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	for height := n.Bits; height >= 0; height-- {
		row, stride := n.rows[height], 1
		if height < lowest {
			stride = len(row)/4 | 1
		}
		for i := len(row) - 1; i >= 0; i -= stride {
			if got := h.Span(uint64(i)<<height, height); got != row[i] {
				t.Fatalf("node %d of height %d is %v, want %v", i, height, got, row[i])
			}
		}
	}
	if h.End().Root() != n.end.Root() || h.Steps() != n.steps || h.Progress() != 1 {
		t.Fatalf("ends in %v after %d steps with progress %v, want %v after %d", h.End().Root(), h.Steps(), h.Progress(), n.end.Root(), n.steps)
	}
	if got, want := h.Inputs().Inbox, merkle.Root(n.Inbox, trace.InboxHeight); got != want {
		t.Fatalf("the inbox's root is %v, want %v", got, want)
	}
	for i := 0; i < len(n.firstRead); i += 1 + i/2 {
		if got := h.StepOfMessage(i); got != n.firstRead[i] {
			t.Fatalf("message %d is first read at %d, want %d", i, got, n.firstRead[i])
		}
	}
	if got := h.StepOfMessage(len(n.firstRead)); got != h.HaltLeaf() {
		t.Fatalf("an unread message is read at %d, want the halt at %d", got, h.HaltLeaf())
	}
}

// scribbler is an epoch of a program that, for each message up to a zero one,
// loads and stores at an address that depends on all it has read. The addresses
// differ in the bits of mask. Two steps in 13 store.
func scribbler(t testing.TB, bits, messages int, mask uint64) machine.Epoch {
	t.Helper()
	code := []uint32{
		0x40000537, // lui  a0, Inbox
		0x020005b7, // lui  a1, Balances
		0x0005b603, // ld   a2, 0(a1)     the mask
		0x00053283, // ld   t0, 0(a0)     loop:
		0x02028863, // beqz t0, done
		0x005484b3, // add  s1, s1, t0
		0x025484b3, // mul  s1, s1, t0
		0x0114d313, // srli t1, s1, 17
		0x00c37333, // and  t1, t1, a2
		0x00b30333, // add  t1, t1, a1
		0x00833383, // ld   t2, 8(t1)
		0x0074c4b3, // xor  s1, s1, t2
		0x00933423, // sd   s1, 8(t1)
		0xfe910ea3, // sb   s1, -3(sp)
		0x02050513, // addi a0, a0, 32
		0xfd1ff06f, // j    loop
		0x00100073, // ebreak             done:
	}
	text, _ := binary.Append(nil, binary.LittleEndian, code)
	start, program, err := machine.Load(machine.BuildELF(0x10000, machine.ELFSegment{Address: 0x10000, Flags: elf.PF_R | elf.PF_X, Bytes: text}))
	if err != nil {
		t.Fatal(err)
	}
	start.Write(abi.Balances, binary.LittleEndian.AppendUint64(nil, mask&^7))
	random := rand.New(rand.NewPCG(uint64(messages), mask))
	inbox := make([]merkle.Hash, messages)
	for i := range inbox {
		binary.LittleEndian.PutUint64(inbox[i][:], random.Uint64()|1)
	}
	return machine.Epoch{Start: start, Program: program, Inbox: inbox, Bits: bits}
}

// kestrel is an epoch of the real guest, with messages of every kind.
func kestrel(t testing.TB, bits, messages int) machine.Epoch {
	t.Helper()
	random := rand.New(rand.NewPCG(uint64(messages), 0))
	balances := make([]uint64, 20_000)
	for i := range balances {
		balances[i] = random.Uint64N(1000)
	}
	start, program, err := machine.Genesis(guest.ELF(), balances)
	if err != nil {
		t.Fatal(err)
	}
	inbox := make([]merkle.Hash, messages)
	for i := range inbox {
		fields := []uint32{1 + random.Uint32N(4), 128 + random.Uint32N(3000), random.Uint32N(20_000), random.Uint32N(20_000), random.Uint32N(1000)}
		_, _ = binary.Encode(inbox[i][:], binary.LittleEndian, fields)
	}
	return machine.Epoch{Start: start, Program: program, Inbox: inbox, Bits: bits}
}

// begin starts a history of e, and gives it none of the inbox.
func begin(t testing.TB, e machine.Epoch, options Options, l layout) *History {
	t.Helper()
	options.Bits, options.Log = e.Bits, cmp.Or(options.Log, slog.New(slog.NewTextHandler(failOnError{t}, nil)))
	h, err := newWithLayout(e.Start, e.Program, options, l)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Close)
	return h
}

// whole starts a history of e, and gives it all of the inbox.
func whole(t testing.TB, e machine.Epoch, options Options, l layout) *History {
	t.Helper()
	h := begin(t, e, options, l)
	h.Append(e.Inbox)
	h.CloseInbox()
	return h
}

// fine puts many stretches, batches and checkpoints into a short history.
var fine = layout{stretchBits: trace.FrameBits + 1, legStretches: 1, batchLegs: 3, gapStretches: 4, gapRoots: 12, copySlabs: 1, baseBytes: 1 << 30}
