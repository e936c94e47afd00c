package judge_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/disasm"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func effectAt(e *judgetest.Epoch, at uint64) trace.Effect {
	effect, _ := trace.ParseEffect(e.Span(at, 0))
	return effect
}

// A bench runs single instructions, between two nops that end the code, with
// chosen values in x1 and x2. The first word of data and of the inbox is pattern.
type bench struct {
	state   *machine.State
	program trace.Program
}

const (
	benchPC = codeStart + 4
	codeEnd = codeStart + 12
	pattern = 0x8877_6655_4433_2211
)

func newBench(t testing.TB) bench {
	state, _, err := machine.Load(image([]uint32{nop, nop, nop}, binary.LittleEndian.AppendUint64(nil, pattern)))
	if err != nil {
		t.Fatal(err)
	}
	return bench{state, trace.Program{Entry: benchPC, DataStart: codeEnd}}
}

var benchInbox = []merkle.Hash{{0x11, 0x22, 0x33, 0x44, 0x55, 0x66, 0x77, 0x88}}

func (b bench) with(instruction uint32) *machine.State {
	state := b.state.Clone()
	state.Write(benchPC, binary.LittleEndian.AppendUint32(nil, instruction))
	return state
}

func (b bench) run(t testing.TB, instruction uint32, x1, x2 uint64) *judgetest.Epoch {
	state := b.with(instruction)
	state.SetRegisters(trace.Registers{0xdead, x1, x2})
	return judgetest.Run(t, state, b.program, 7, benchInbox)
}

// compare is the instruction's effect, on which the interpreter and the judge
// must agree. It makes no history and checks no hash, so it is much quicker than run.
func (b bench) compare(t testing.TB, instruction uint32, x1, x2 uint64) trace.Effect {
	state, registers := b.with(instruction), trace.Registers{benchPC, x1, x2}
	code, err := machine.Decode(state, b.program)
	if err != nil {
		t.Fatal(err)
	}
	message := func(index uint32) merkle.Hash { return machine.Message(benchInbox, index) }
	var tape machine.Tape
	cpu := machine.NewCPU(code)
	cpu.Reset(machine.Start{Registers: registers, Tile: state.ReadTile, Message: message})
	cpu.Run(&tape, 1)
	effect := tape.Frames[0][0]

	witness := trace.NewWitness(trace.EpochInputs{Program: b.program}, 0, trace.Source{
		Registers: registers,
		Memory:    func(_ int, index uint64) (chunk merkle.Hash) { state.Read(32*index, chunk[:]); return chunk },
		Inbox:     func(_ int, index uint64) merkle.Hash { return message(uint32(index)) },
	})
	if d, err := judge.Describe(b.program, 0, witness.Bytes()); err != nil || d.Leaf != effect.Leaf() {
		t.Fatalf("%s: the machine says %v and the judge %v, %v", disasm.Instruction(benchPC, instruction), effect.Leaf(), d.Leaf, err)
	}
	return effect
}

// These are the rules in package trace on which qemu has no opinion, or another.
func TestRulesOfAStep(t *testing.T) {
	const lb, lh, lw, ld, sb, sh, sw, sd, beq, bne = 0, 1, 2, 3, 0, 1, 2, 3, 0, 1
	halts, advances := trace.Effect{PC: benchPC}, trace.Effect{PC: benchPC + 4}
	writes := func(word trace.Word, value uint64) trace.Effect {
		return trace.Effect{PC: benchPC + 4, Word: word, Value: value}
	}
	b := newBench(t)
	for name, c := range map[string]struct {
		instruction uint32
		x1          uint64
		want        trace.Effect
	}{
		"ecall":                         {ecall, 0, halts},
		"ebreak":                        {ebreak, 0, halts},
		"all zeros":                     {0, 0, halts},
		"compressed nop":                {0x0001_0001, 0, halts},
		"reading the cycle counter":     {0xc000_2573, 0, halts},
		"fence.i":                       {0x0000_100f, 0, halts},
		"fence with a destination":      {0x0ff0_818f, 0, advances},
		"write to x0":                   {addi(0, 1, 1), 5, advances},
		"x0 is not the pc":              {addi(3, 0, 0), 0, writes(3, 0)},
		"write of the same value":       {addi(1, 1, 0), 5, writes(1, 5)},
		"load from nil into x0":         {load(lb, 0, 0, 0), 0, halts},
		"load into x0":                  {load(lb, 0, 1, 0), dataStart, advances},
		"load below memory":             {load(lb, 3, 1, -1), abi.MemoryStart, halts},
		"load of the first byte":        {load(lb, 3, 1, 0), abi.MemoryStart, writes(3, 0)},
		"load of the last word":         {load(ld, 3, 1, -8), abi.MemoryEnd, writes(3, 0)},
		"load of the last byte":         {load(lb, 3, 1, -1), abi.MemoryEnd, writes(3, 0)},
		"load of the inbox's last byte": {load(lb, 3, 1, -1), abi.InboxEnd, writes(3, 0)},
		"load of the inbox's 32nd byte": {load(lb, 3, 1, 31), abi.Inbox, writes(3, 0)},
		"store to the last byte":        {store(sb, 2, 1, -1), abi.MemoryEnd, writes(abi.MemoryEnd/8-1, 0xff<<56)},
		"store of 16 bytes":             {store(4, 2, 1, 0), dataStart, halts},
		"load past memory":              {load(lb, 3, 1, 0), abi.MemoryEnd, halts},
		"load 2^32 above data":          {load(lb, 3, 1, 0), 1<<32 + dataStart, halts},
		"load 2^37 above the inbox":     {load(lb, 3, 1, 0), 1<<37 + abi.Inbox, halts},
		"load from code":                {load(lw, 3, 1, 0), codeStart, writes(3, nop)},
		"misaligned lh":                 {load(lh, 3, 1, 1), dataStart, halts},
		"misaligned lw":                 {load(lw, 3, 1, 2), dataStart, halts},
		"misaligned ld into x0":         {load(ld, 0, 1, 4), dataStart, halts},
		"load below the inbox":          {load(lb, 3, 1, -1), abi.Inbox, halts},
		"load from the inbox":           {load(lh, 3, 1, 6), abi.Inbox, writes(3, 0xffff_ffff_ffff_8877)},
		"misaligned in the inbox":       {load(lh, 3, 1, 7), abi.Inbox, halts},
		"load past the last message":    {load(ld, 3, 1, -8), abi.InboxEnd, writes(3, 0)},
		"load past the inbox":           {load(lb, 3, 1, 0), abi.InboxEnd, halts},
		"sb keeps its neighbours":       {store(sb, 2, 1, 7), dataStart, writes(dataStart/8, 0xff77_6655_4433_2211)},
		"sh keeps its neighbours":       {store(sh, 2, 1, 2), dataStart, writes(dataStart/8, 0x8877_6655_ffff_2211)},
		"sw beside the last code":       {store(sw, 2, 1, 0), codeEnd, writes(codeEnd/8, 0xffff_ffff_0000_0000|nop)},
		"sd over the last code":         {store(sd, 2, 1, -4), codeEnd, halts},
		"store to code":                 {store(sb, 2, 1, -1), codeEnd, halts},
		"store to a register's number":  {store(sd, 2, 0, 8), 0, halts},
		"store of the same value":       {store(sd, 0, 1, -8), abi.MemoryEnd, writes(abi.MemoryEnd/8-1, 0)},
		"store past memory":             {store(sb, 2, 1, 0), abi.MemoryEnd, halts},
		"store 2^32 above data":         {store(sb, 2, 1, 0), 1<<32 + dataStart, halts},
		"store to the inbox":            {store(sb, 2, 1, 0), abi.Inbox, halts},
		"misaligned store":              {store(sw, 2, 1, 2), dataStart, halts},
		"jump to itself":                {jal(3, 0), 0, trace.Effect{PC: benchPC, Word: 3, Value: benchPC + 4}},
		"jump to the first address":     {jalr(0, 1, 0), abi.MemoryStart, trace.Effect{PC: abi.MemoryStart}},
		"jump to nil":                   {jalr(3, 0, 0), 0, halts},
		"jump to data":                  {jal(3, 8), 0, halts},
		"jump to the inbox":             {jalr(3, 1, 0), abi.Inbox, halts},
		"jump 2^32 above code":          {jalr(3, 1, 0), 1<<32 + codeStart, halts},
		"misaligned jal":                {jal(3, 2), 0, halts},
		"misaligned jalr":               {jalr(3, 1, 2), codeStart, halts},
		"branch taken to data":          {branch(beq, 0, 0, 8), 0, halts},
		"branch taken, misaligned":      {branch(beq, 0, 0, -2), 0, halts},
		"branch not taken, misaligned":  {branch(bne, 0, 0, -2), 0, advances},
	} {
		t.Run(name, func(t *testing.T) {
			e := b.run(t, c.instruction, c.x1, ^uint64(0))
			if got := effectAt(e, 0); got != c.want {
				t.Errorf("%s; want %s", disasm.Effect(got), disasm.Effect(c.want))
			}
			for _, at := range []uint64{0, 1, 2, 63, 64, 127} {
				e.ProveLeaf(t, at)
			}
		})
	}
}

func TestFallingOffTheCodeHalts(t *testing.T) {
	e := newBench(t).run(t, nop, 0, 0)
	if got := effectAt(e, 2); got != (trace.Effect{PC: codeEnd}) || e.Steps() != 2 {
		t.Errorf("after %d steps: %s", e.Steps(), disasm.Effect(got))
	}
	e.ProveAll(t)
}

// The machine, the judge and the disassembler decode separately. They must
// agree on what is legal, for every opcode and funct3, and each kind of funct7.
func TestOnlyRV64IMIsLegal(t *testing.T) {
	funct7s := []uint32{0, 1, 2, 4, 8, 0x10, 0x20, 0x21, 0x40}
	b := newBench(t)
	for opcode := uint32(3); opcode < 128; opcode += 4 {
		for funct3 := range uint32(8) {
			for _, funct7 := range funct7s {
				instruction, x1 := typeR(opcode, funct3, funct7, 8, 1, 0), uint64(dataStart)
				switch opcode { // any jump goes to the first nop
				case 0x63:
					instruction = branch(funct3, 1, 0, -4)
				case 0x67:
					x1 = codeStart
					instruction = typeI(opcode, funct3, 8, 1, 0)
				case 0x6f:
					instruction = jal(8, -4)
				}
				text := disasm.Instruction(benchPC, instruction)
				if halted := b.compare(t, instruction, x1, 0).PC == benchPC; halted != strings.HasPrefix(text, "illegal") {
					t.Fatalf("%s: halted is %v", text, halted)
				}
			}
		}
	}
}

func TestDescribeShowsTheInstructionAndWhatItDid(t *testing.T) {
	e := newBench(t).run(t, load(double, 10, 1, 0), dataStart, 0)
	d, err := judge.Describe(e.EpochInputs.Program, 0, e.Witness(0))
	effect, _ := trace.ParseEffect(d.Leaf)
	got := disasm.Instruction(d.Registers[0], d.Instruction) + ": " + disasm.Effect(effect)
	if want := "ld a0, 0(ra): a0 = 0x8877665544332211, pc = 0x10008"; err != nil || d.Seal || got != want {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
	d, err = judge.Describe(e.EpochInputs.Program, 63, e.Witness(63))
	if err != nil || !d.Seal || d.Leaf != e.End().Root().Seal() || d.Registers[10] != pattern || d.Instruction != 0 {
		t.Errorf("the seal is described as %+v, %v", d, err)
	}
	if _, err := judge.Describe(e.EpochInputs.Program, 0, nil); err == nil {
		t.Error("an empty witness was described")
	}
}

// FuzzStep puts any instruction to both the machine and the judge.
func FuzzStep(f *testing.F) {
	b := newBench(f)
	f.Add(load(double, 3, 1, 0), uint64(abi.Inbox), uint64(0))
	f.Add(store(1, 2, 1, 6), uint64(dataStart), uint64(pattern))
	f.Add(jalr(1, 1, 1), uint64(codeStart), uint64(0))
	f.Add(typeR(0x3b, 4, 1, 3, 1, 2), uint64(1<<31), ^uint64(0))
	f.Fuzz(func(t *testing.T, instruction uint32, x1, x2 uint64) { b.compare(t, instruction, x1, x2) })
}
