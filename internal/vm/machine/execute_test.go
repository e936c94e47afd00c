package machine_test

import (
	"debug/elf"
	"encoding/binary"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Package judge tests each instruction, against its own code and against qemu.
// These tests are of the shortcuts that only the interpreter takes.

func TestRotationsAndTheirLookalikes(t *testing.T) {
	encode := func(opcode, funct3, rd, rs1, rs2 uint32) uint32 {
		return rs2<<20 | rs1<<15 | funct3<<12 | rd<<7 | opcode
	}
	var code []uint32
	// Every choice of x0 to x2 for the seven registers. A case is five steps, so
	// seals fall at each place within one.
	for choice := range uint32(3 * 3 * 3 * 3 * 3 * 3 * 3) {
		var r [7]uint32
		for i, rest := 0, choice; i < len(r); i, rest = i+1, rest/3 {
			r[i] = rest % 3
		}
		right := 1 + choice%63
		code = append(code,
			encode(0x13, 4, 1, 3, choice&2047),               // xori x1, x3, ...
			encode(0x13, 4, 2, 4, choice&2047),               // xori x2, x4, ...
			encode(0x13, 5, r[0], r[1], right),               // srli
			encode(0x13, 1, r[2], r[3], 64-right-choice%7/6), // slli, now and then by too little
			encode(0x33, 6, r[4], r[5], r[6]))                // or
	}
	// Jump into the middle of a rotation, and run off the end of the code in another.
	right, left, or := encode(0x13, 5, 1, 3, 8), encode(0x13, 1, 2, 3, 56), encode(0x33, 6, 2, 1, 2)
	code = append(code, 0x0080006f, right, left, or, right, left)

	text, _ := binary.Append(nil, binary.LittleEndian, code)
	start, program, err := machine.Load(machine.BuildELF(0x10000, machine.ELFSegment{Address: 0x10000, Flags: elf.PF_R | elf.PF_X, Bytes: text}))
	if err != nil {
		t.Fatal(err)
	}
	start.SetRegisters(trace.Registers{3: 0x9e37_79b9_7f4a_7c15, 4: 0xc2b2_ae3d_27d4_eb4f})
	e := judgetest.Run(t, start, program, 14, nil)
	if e.Steps() != uint64(len(code)-1) {
		t.Fatalf("ran %d steps of %d", e.Steps(), len(code)-1)
	}
	if err := e.Prove(t.Context(), 0, e.HaltLeaf()+2); err != nil {
		t.Fatal(err)
	}
}

func TestExecuteEndsAsTheHistoryDoes(t *testing.T) {
	start, program, err := machine.Genesis(guest.ELF(), []uint64{100, 200, 300})
	if err != nil {
		t.Fatal(err)
	}
	for _, bits := range []int{trace.FrameBits, 12, 24} {
		e := machine.Epoch{Start: start, Program: program, Bits: bits}
		for _, m := range guesttest.Messages(uint64(bits), 300) {
			e.Inbox = append(e.Inbox, m.Chunk())
		}
		end, steps, err := e.Execute(t.Context())
		if want := judgetest.Run(t, start, program, bits, e.Inbox); err != nil || steps != want.Steps() || end.Root() != trace.StateRoot(want.Span(1<<bits-1, 0)) {
			t.Fatalf("with 2^%d leaves it ends otherwise, after %d steps and not %d: %v", bits, steps, want.Steps(), err)
		}
		start = end
	}
}
