// Package disasm writes instructions and their effects for people to read.
// Nothing that decides depends on it.
package disasm

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

var registers = [32]string{
	"zero", "ra", "sp", "gp", "tp", "t0", "t1", "t2", "s0", "s1", "a0", "a1", "a2", "a3", "a4", "a5",
	"a6", "a7", "s2", "s3", "s4", "s5", "s6", "s7", "s8", "s9", "s10", "s11", "t3", "t4", "t5", "t6",
}

// Mnemonics by funct3. An empty one is an illegal encoding.
var (
	loads      = [8]string{"lb", "lh", "lw", "ld", "lbu", "lhu", "lwu"}
	stores     = [8]string{"sb", "sh", "sw", "sd"}
	branches   = [8]string{"beq", "bne", 4: "blt", "bge", "bltu", "bgeu"}
	immediates = map[uint32][8]string{ // by opcode
		0x13: {"addi", 2: "slti", "sltiu", "xori", 6: "ori", "andi"},
		0x1b: {"addiw"},
	}
	operations = map[group][8]string{
		{0x13, 0x00}: {1: "slli", 5: "srli"},
		{0x13, 0x01}: {1: "slli", 5: "srli"},
		{0x13, 0x20}: {5: "srai"},
		{0x13, 0x21}: {5: "srai"},
		{0x1b, 0x00}: {1: "slliw", 5: "srliw"},
		{0x1b, 0x20}: {5: "sraiw"},
		{0x33, 0x00}: {"add", "sll", "slt", "sltu", "xor", "srl", "or", "and"},
		{0x33, 0x01}: {"mul", "mulh", "mulhsu", "mulhu", "div", "divu", "rem", "remu"},
		{0x33, 0x20}: {"sub", 5: "sra"},
		{0x3b, 0x00}: {"addw", "sllw", 5: "srlw"},
		{0x3b, 0x01}: {"mulw", 4: "divw", "divuw", "remw", "remuw"},
		{0x3b, 0x20}: {"subw", 5: "sraw"},
	}
)

type group struct{ opcode, funct7 uint32 }

// Instruction is the assembly for the instruction at pc, such as
// "ld a0, 16(sp)", with no pseudo-instructions. Anything outside RV64IM is
// "illegal", and its encoding.
func Instruction(pc uint64, word uint32) string {
	name, operands := decode(pc, word)
	switch {
	case name == "":
		return fmt.Sprintf("illegal 0x%08x", word)
	case operands == "":
		return name
	}
	return name + " " + operands
}

func decode(pc uint64, word uint32) (name, operands string) {
	opcode, funct3, w := word&0x7f, word>>12&7, int32(word)
	rd, rs1, rs2 := registers[word>>7&31], registers[word>>15&31], registers[word>>20&31]
	switch opcode {
	case 0x37:
		return "lui", fmt.Sprintf("%s, %#x", rd, word>>12)
	case 0x17:
		return "auipc", fmt.Sprintf("%s, %#x", rd, word>>12)
	case 0x6f:
		return "jal", fmt.Sprintf("%s, %#x", rd, pc+uint64(w>>31<<20|w&0xff000|w>>9&0x800|w>>20&0x7fe))
	case 0x67:
		return [8]string{"jalr"}[funct3], fmt.Sprintf("%s, %d(%s)", rd, w>>20, rs1)
	case 0x63:
		return branches[funct3], fmt.Sprintf("%s, %s, %#x", rs1, rs2, pc+uint64(w>>31<<12|w<<4&0x800|w>>20&0x7e0|w>>7&0x1e))
	case 0x03:
		return loads[funct3], fmt.Sprintf("%s, %d(%s)", rd, w>>20, rs1)
	case 0x23:
		return stores[funct3], fmt.Sprintf("%s, %d(%s)", rs2, w>>25<<5|w>>7&31, rs1)
	case 0x13, 0x1b:
		if name := immediates[opcode][funct3]; name != "" {
			return name, fmt.Sprintf("%s, %s, %d", rd, rs1, w>>20)
		}
		return operations[group{opcode, word >> 25}][funct3], fmt.Sprintf("%s, %s, %d", rd, rs1, w>>20&63)
	case 0x33, 0x3b:
		return operations[group{opcode, word >> 25}][funct3], fmt.Sprintf("%s, %s, %s", rd, rs1, rs2)
	case 0x0f:
		return [8]string{"fence"}[funct3], ""
	}
	return map[uint32]string{0x0000_0073: "ecall", 0x0010_0073: "ebreak"}[word], ""
}

// Effect says what a step did, such as "a0 = 0x2a, pc = 0x10104".
func Effect(e trace.Effect) string {
	switch {
	case e.Word == trace.NoWord:
		return fmt.Sprintf("no write, pc = %#x", e.PC)
	case e.Word.IsRegister():
		return fmt.Sprintf("%s = %#x, pc = %#x", registers[e.Word], e.Value, e.PC)
	}
	return fmt.Sprintf("[%#x] = %#x, pc = %#x", uint64(e.Word)*8, e.Value, e.PC)
}
