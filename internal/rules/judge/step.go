package judge

import (
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// machine is as much of the state as one leaf depends on.
type machine struct {
	program       trace.Program
	registers     trace.Registers
	memory, inbox chunks
}

// chunks gives nil for a chunk that it does not have.
type chunks interface {
	Chunk(index uint32) *merkle.Hash
}

// The major opcodes of RV64IM. SYSTEM is absent, since all of it halts.
const (
	opLoad    = 0x03
	opMiscMem = 0x0f
	opImm     = 0x13
	opAUIPC   = 0x17
	opImm32   = 0x1b
	opStore   = 0x23
	opReg     = 0x33
	opLUI     = 0x37
	opReg32   = 0x3b
	opBranch  = 0x63
	opJALR    = 0x67
	opJAL     = 0x6f
)

// step executes one instruction, by the rules in package trace.
func (m *machine) step() trace.Effect {
	if in, ok := m.fetch(); ok {
		if effect, ok := m.execute(in); ok {
			return effect
		}
	}
	return trace.Effect{PC: uint32(m.pc())}
}

func (m *machine) fetch() (instruction, bool) {
	if !m.program.IsCode(m.pc()) {
		return 0, false
	}
	word, ok := m.word(m.pc())
	return instruction(word >> (m.pc() % 8 * 8)), ok
}

// execute, and each function that it calls, reports false if the step halts.
func (m *machine) execute(in instruction) (trace.Effect, bool) {
	a, b := m.x(in.rs1()), m.x(in.rs2())
	var result uint64
	var ok bool
	switch in.opcode() {
	case opLUI:
		result, ok = in.immU(), true
	case opAUIPC:
		result, ok = m.pc()+in.immU(), true
	case opImm:
		result, ok = immediate(in, a)
	case opImm32:
		result, ok = immediate32(in, a)
	case opReg:
		result, ok = arithmetic(in.operation(), a, b)
	case opReg32:
		result, ok = arithmetic32(in.operation(), a, b)
	case opLoad:
		result, ok = m.load(in.funct3(), a+in.immI())
	case opStore:
		return m.store(in.funct3(), a+in.immS(), b)
	case opJAL:
		return m.jump(m.pc()+in.immJ(), in.rd())
	case opJALR:
		if in.funct3() == 0 {
			return m.jump((a+in.immI())&^1, in.rd())
		}
	case opBranch:
		taken, ok := compare(in.funct3(), a, b)
		if taken {
			return m.jump(m.pc()+in.immB(), 0)
		}
		return m.next(0, 0), ok
	case opMiscMem:
		return m.next(0, 0), in.funct3() == 0
	}
	return m.next(trace.Word(in.rd()), result), ok
}

func (m *machine) pc() uint64 { return m.registers[0] }

func (m *machine) x(register uint32) uint64 {
	if register == 0 {
		return 0
	}
	return m.registers[register]
}

// next writes a word and goes on to the following instruction. The Word of x0
// is NoWord, which is how a write to it is dropped.
func (m *machine) next(word trace.Word, value uint64) trace.Effect {
	if word == trace.NoWord {
		value = 0
	}
	return trace.Effect{PC: uint32(m.pc() + 4), Word: word, Value: value}
}

func (m *machine) jump(target uint64, link uint32) (trace.Effect, bool) {
	effect := m.next(trace.Word(link), m.pc()+4)
	effect.PC = uint32(target)
	return effect, m.program.IsCode(target)
}

// load is lb, lh, lw, ld, lbu, lhu and lwu, in the order of their funct3.
func (m *machine) load(funct3 uint32, address uint64) (uint64, bool) {
	size := uint64(1) << (funct3 % 4)
	word, ok := m.word(address)
	if !ok || funct3 == 7 || address%size != 0 {
		return 0, false
	}
	spare := 64 - 8*size
	top := word >> (address % 8 * 8) << spare
	if funct3 < 4 {
		return uint64(int64(top) >> spare), true
	}
	return top >> spare, true
}

// store is sb, sh, sw and sd, in the order of their funct3.
func (m *machine) store(funct3 uint32, address, value uint64) (trace.Effect, bool) {
	size := uint64(1) << funct3
	word, ok := m.word(address)
	if !ok || funct3 > 3 || address%size != 0 || address < m.program.DataStart || address >= abi.MemoryEnd {
		return trace.Effect{}, false
	}
	shift := address % 8 * 8
	mask := ^uint64(0) >> (64 - 8*size) << shift
	return m.next(trace.Word(address/8), word&^mask|value<<shift&mask), true
}

// word is the 64-bit word that holds an address, unless the address is bad.
// The witness shows its chunk: parse has checked that.
func (m *machine) word(address uint64) (uint64, bool) {
	var chunk *merkle.Hash
	switch {
	case address >= abi.MemoryStart && address < abi.MemoryEnd:
		chunk = m.memory.Chunk(uint32(address / 32))
	case address >= abi.Inbox && address < abi.InboxEnd:
		chunk = m.inbox.Chunk(uint32((address - abi.Inbox) / 32))
	}
	if chunk == nil {
		return 0, false
	}
	return binary.LittleEndian.Uint64(chunk[address%32&^7:]), true
}
