package judge

import (
	"math/bits"
)

// instruction is a 32-bit encoding. Its fields carry the specification's names.
type instruction uint32

// field is the bits from high down to low, both included.
func (in instruction) field(high, low int) uint32 {
	return uint32(in) << (31 - high) >> (31 - high + low)
}

func (in instruction) opcode() uint32 { return in.field(6, 0) }
func (in instruction) rd() uint32     { return in.field(11, 7) }
func (in instruction) funct3() uint32 { return in.field(14, 12) }
func (in instruction) rs1() uint32    { return in.field(19, 15) }
func (in instruction) rs2() uint32    { return in.field(24, 20) }

func (in instruction) immI() uint64 { return signExtend(in.field(31, 20), 12) }
func (in instruction) immS() uint64 { return signExtend(in.field(31, 25)<<5|in.field(11, 7), 12) }
func (in instruction) immU() uint64 { return signExtend(in.field(31, 12)<<12, 32) }

func (in instruction) immB() uint64 {
	return signExtend(in.field(31, 31)<<12|in.field(7, 7)<<11|in.field(30, 25)<<5|in.field(11, 8)<<1, 13)
}

func (in instruction) immJ() uint64 {
	return signExtend(in.field(31, 31)<<20|in.field(19, 12)<<12|in.field(20, 20)<<11|in.field(30, 21)<<1, 21)
}

func signExtend(value uint32, width int) uint64 {
	return uint64(int64(value) << (64 - width) >> (64 - width))
}

// operation is funct7 and funct3 together: in hexadecimal, the last digit is funct3.
type operation uint32

func (in instruction) operation() operation { return operation(in.field(31, 25)<<4 | in.funct3()) }

const (
	add, sll, slt, sltu, xor, srl, or, and         operation = 0x000, 0x001, 0x002, 0x003, 0x004, 0x005, 0x006, 0x007
	mul, mulh, mulhsu, mulhu, div, divu, rem, remu operation = 0x010, 0x011, 0x012, 0x013, 0x014, 0x015, 0x016, 0x017
	sub, sra                                       operation = 0x200, 0x205
)

// immediate is an operation on a register and the instruction's own constant.
// Only shifts have a funct7, and its lowest bit belongs to their amount.
func immediate(in instruction, a uint64) (uint64, bool) {
	op := operation(in.funct3())
	if op == sll || op == srl {
		op = in.operation() &^ 0x010
	}
	return arithmetic(op, a, in.immI())
}

// immediate32 is addiw, slliw, srliw and sraiw.
func immediate32(in instruction, a uint64) (uint64, bool) {
	if in.funct3() == 0 {
		return arithmetic32(add, a, in.immI())
	}
	if op := in.operation(); op == sll || op == srl || op == sra {
		return arithmetic32(op, a, in.immI())
	}
	return 0, false
}

// arithmetic32 is an operation on the low halves of a and b. Each is the
// 64-bit operation on suitably extended inputs, cut back to 32 bits.
func arithmetic32(op operation, a, b uint64) (uint64, bool) {
	switch op {
	case add, sub, mul, div, rem, sra:
		a, b = signExtend(uint32(a), 32), signExtend(uint32(b), 32)
	case divu, remu, sll, srl:
		a, b = uint64(uint32(a)), uint64(uint32(b))
	default:
		return 0, false
	}
	if op == sll || op == srl || op == sra {
		b %= 32
	}
	result, ok := arithmetic(op, a, b)
	return signExtend(uint32(result), 32), ok
}

func arithmetic(op operation, a, b uint64) (uint64, bool) {
	switch op {
	case add:
		return a + b, true
	case sub:
		return a - b, true
	case sll:
		return a << (b % 64), true
	case srl:
		return a >> (b % 64), true
	case sra:
		return uint64(int64(a) >> (b % 64)), true
	case slt:
		return oneIf(int64(a) < int64(b)), true
	case sltu:
		return oneIf(a < b), true
	case xor:
		return a ^ b, true
	case or:
		return a | b, true
	case and:
		return a & b, true
	case mul, mulh, mulhsu, mulhu:
		return multiply(op, a, b), true
	case div, divu, rem, remu:
		return divide(op, a, b), true
	}
	return 0, false
}

func oneIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

// multiply starts from the unsigned product. Reading a negative factor as
// unsigned adds 2^64 to it, and so adds the other factor to the high half.
func multiply(op operation, a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	if op == mul {
		return low
	}
	if op != mulhu && int64(a) < 0 {
		high -= b
	}
	if op == mulh && int64(b) < 0 {
		high -= a
	}
	return high
}

// divide never traps. Go and RISC-V agree on the one overflow: the most
// negative number divided by -1 is itself, with no remainder.
func divide(op operation, a, b uint64) uint64 {
	switch {
	case b == 0 && (op == div || op == divu):
		return ^uint64(0)
	case b == 0:
		return a
	case op == div:
		return uint64(int64(a) / int64(b))
	case op == rem:
		return uint64(int64(a) % int64(b))
	case op == divu:
		return a / b
	}
	return a % b
}

// compare is the condition of beq, bne, blt, bge, bltu and bgeu.
func compare(funct3 uint32, a, b uint64) (taken, ok bool) {
	switch funct3 {
	case 0:
		return a == b, true
	case 1:
		return a != b, true
	case 4:
		return int64(a) < int64(b), true
	case 5:
		return int64(a) >= int64(b), true
	case 6:
		return a < b, true
	case 7:
		return a >= b, true
	}
	return false, false
}
