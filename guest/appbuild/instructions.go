package appbuild

import (
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// Make is an instruction with the given operation and numbers of registers.
func Make(op uint8, rd, rs1, rs2 uint32, constant int32) appabi.Instruction {
	return appabi.Instruction{Op: op, Rd: uint8(8 * rd), Rs1: uint8(8 * rs1), Rs2: uint8(8 * rs2), Constant: constant}
}

// Encode lays instructions out as an image has them.
func Encode(code ...appabi.Instruction) (b []byte) {
	for _, in := range code {
		b = binary.LittleEndian.AppendUint32(append(b, in.Op, in.Rd, in.Rs1, in.Rs2), uint32(in.Constant))
	}
	return b
}

// RISC-V's major opcodes, and the three instructions that are whole words.
const (
	opLoad      = 0x03
	opFence     = 0x0f
	opImmediate = 0x13
	opAuipc     = 0x17
	opImm32     = 0x1b
	opStore     = 0x23
	opRegister  = 0x33
	opLui       = 0x37
	opReg32     = 0x3b
	opBranch    = 0x63
	opJalr      = 0x67
	opJal       = 0x6f

	ecall  = 0x0000_0073
	ebreak = 0x0010_0073
	unimp  = 0xc000_1073 // LLVM's trap
)

// The arithmetic on 64 and on 32 bits is found by funct7<<4 | funct3, and a branch by funct3.
var (
	wide = map[uint32]uint8{
		0x000: appabi.Add, 0x200: appabi.Sub, 0x001: appabi.Sll, 0x002: appabi.Slt, 0x003: appabi.Sltu,
		0x004: appabi.Xor, 0x005: appabi.Srl, 0x205: appabi.Sra, 0x006: appabi.Or, 0x007: appabi.And,
		0x010: appabi.Mul, 0x011: appabi.Mulh, 0x012: appabi.Mulhsu, 0x013: appabi.Mulhu,
		0x014: appabi.Div, 0x015: appabi.Divu, 0x016: appabi.Rem, 0x017: appabi.Remu,
	}
	narrow = map[uint32]uint8{
		0x000: appabi.Addw, 0x200: appabi.Subw, 0x001: appabi.Sllw, 0x005: appabi.Srlw, 0x205: appabi.Sraw,
		0x010: appabi.Mulw, 0x014: appabi.Divw, 0x015: appabi.Divuw, 0x016: appabi.Remw, 0x017: appabi.Remuw,
	}
	branches = map[uint32]uint8{0: appabi.Beq, 1: appabi.Bne, 4: appabi.Blt, 5: appabi.Bge, 6: appabi.Bltu, 7: appabi.Bgeu}
)

// Instruction converts the word that is the index'th of a program. It reports false for one that is not of RV64IM.
func Instruction(word uint32, index int32) (in appabi.Instruction, ok bool) {
	rd, rs1, rs2, funct3, funct7 := word>>7&31, word>>15&31, word>>20&31, word>>12&7, word>>25
	signed := int32(word)
	immediate, upper := signed>>20, signed&^0xfff

	// The kernel would store a result in x0 like any other, so an instruction that has only that effect becomes this.
	nothing := Make(appabi.AddConstant, 0, 0, 0, 0)
	result := func(op uint8, rs1, rs2 uint32, constant int32) appabi.Instruction {
		if rd == 0 {
			return nothing
		}
		if op == appabi.Add && rs2 == 0 {
			op = appabi.AddConstant
		}
		return Make(op, rd, rs1, rs2, constant)
	}
	// Only a shift to the right has a variant among the operations with a constant.
	withConstant := funct3
	if funct3 == 5 {
		withConstant |= funct7 & 0x20 << 4
	}

	switch word & 0x7f {
	case opLui:
		return result(appabi.Add, 0, 0, upper), true
	case opAuipc:
		return result(appabi.Add, 0, 0, appabi.Text+4*index+upper), true
	case opImmediate:
		op, ok := wide[withConstant]
		return result(op, rs1, 0, immediate), ok && isPlainShift(funct3, funct7&^1)
	case opImm32:
		op, ok := narrow[withConstant]
		return result(op, rs1, 0, immediate), ok && isPlainShift(funct3, funct7)
	case opRegister:
		op, ok := wide[funct7<<4|funct3]
		return result(op, rs1, rs2, 0), ok
	case opReg32:
		op, ok := narrow[funct7<<4|funct3]
		return result(op, rs1, rs2, 0), ok
	case opLoad:
		return result(appabi.Load+uint8(funct3), rs1, 0, immediate), funct3 < 7
	case opStore:
		return Make(appabi.Store+uint8(funct3), 0, rs1, rs2, immediate&^31|int32(rd)), funct3 < 4
	case opBranch:
		op, ok := branches[funct3]
		offset := signed>>31<<12 | signed>>7&1<<11 | signed>>25&0x3f<<5 | signed>>8&0xf<<1
		return Make(op, 0, rs1, rs2, index+offset/4), ok
	case opJal:
		offset := signed>>31<<20 | signed&0xff000 | signed>>20&1<<11 | signed>>21&0x3ff<<1
		if rd == 0 {
			return Make(appabi.Beq, 0, 0, 0, index+offset/4), true // It costs less than a jump.
		}
		return Make(appabi.Jal, rd, 0, 0, index+offset/4), true
	case opJalr:
		return Make(appabi.Jalr, rd, rs1, 0, immediate), funct3 == 0
	case opFence:
		return nothing, true
	}
	if word == ecall {
		return Make(appabi.Sys, 0, 0, 0, 0), true
	}
	// The linker pads between functions with zeros.
	return Make(appabi.Trap, 0, 0, 0, 0), word == ebreak || word == unimp || word == 0
}

// isPlainShift reports false for the encodings that extensions have put among the shifts by a constant.
func isPlainShift(funct3, funct7 uint32) bool {
	return funct3&3 != 1 || funct7 == 0 || funct3 == 5 && funct7 == 0x20
}
