package bare

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/disasm"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Major opcodes.
const (
	opcodeLoad   = 0x03
	opcodeStore  = 0x23
	opcodeJalr   = 0x67
	opcodeSystem = 0x73
)

const buildAdvice = "The machine runs only RV64IM: build C with -march=rv64im -mabi=lp64, and Go as guest/build does"

func instructionAt(m machine.Memory, pc uint64) uint32 {
	var word [4]byte
	m.Read(pc, word[:])
	return binary.LittleEndian.Uint32(word[:])
}

// fault says why a halted machine stopped, or "" if the program asked it to.
// The machine itself does not tell the two apart.
func fault(m machine.Memory, registers trace.Registers, p trace.Program) string {
	pc := registers[0]
	registers[0] = 0
	word := instructionAt(m, pc)
	text := disasm.Instruction(pc, word)
	base, offset := registers[word>>15&31], uint64(int32(word)>>20)
	switch opcode := word & 0x7f; {
	case !p.IsCode(pc) || word == 0:
		return "it ran past the end of its code; end it with ebreak"
	case text == "ebreak" || text == "ecall":
		return ""
	case strings.HasPrefix(text, "illegal"):
		return fmt.Sprintf("%s. %s", illegal(word), buildAdvice)
	case opcode == opcodeLoad:
		return badAccess(text, word, base+offset, p)
	case opcode == opcodeStore:
		return badAccess(text, word, base+offset&^31+uint64(word>>7&31), p)
	case opcode == opcodeJalr:
		return badJump(text, (base+offset)&^1)
	}
	// All else that can fail is a branch or a jal, whose text ends with its target.
	target, _ := strconv.ParseUint(text[strings.LastIndex(text, " ")+1:], 0, 64)
	return badJump(text, target)
}

func badAccess(text string, word uint32, address uint64, p trace.Program) string {
	problem := "is outside the memory that it may use"
	if size := uint64(1) << (word >> 12 & 3); address%size != 0 {
		problem = fmt.Sprintf("is not a multiple of %d", size)
	} else if address >= abi.MemoryStart && address < p.DataStart || address >= abi.Inbox && address < abi.InboxEnd {
		problem = "is read-only"
	}
	return fmt.Sprintf("%s uses the address %#x, which %s", text, address, problem)
}

func badJump(text string, target uint64) string {
	if target%4 == 2 {
		return fmt.Sprintf("%s jumps to %#x, where only code with the C extension (compressed instructions) can lie. %s", text, target, buildAdvice)
	}
	return fmt.Sprintf("%s jumps to %#x, which is not code", text, target)
}

// illegal names the extension that an instruction outside RV64IM belongs to.
func illegal(word uint32) string {
	if word&3 != 3 {
		return fmt.Sprintf("the instruction %#04x needs the C extension (compressed instructions)", uint16(word))
	}
	var needs string
	switch opcode, funct3 := word&0x7f, word>>12&7; opcode {
	case 0x2f:
		needs = "the A extension (atomics)"
	case 0x07, 0x27: // loads and stores, told apart by their width
		needs = "the F or D extension (floating point)"
		if funct3 == 0 || funct3 > 4 {
			needs = "the V extension (vectors)"
		}
	case 0x43, 0x47, 0x4b, 0x4f, 0x53:
		needs = "the F or D extension (floating point)"
	case 0x57:
		needs = "the V extension (vectors)"
	case 0x0f:
		needs = "the Zifencei or Zicbom extension (cache control)"
	case opcodeSystem:
		needs = "the Zicsr extension (control registers and counters)"
		if funct3 == 0 {
			needs = "the privileged architecture"
		}
	case 0x13, 0x1b, 0x33, 0x3b:
		needs = "an extension for bit manipulation, such as Zba, Zbb, Zbs or Zicond"
	default:
		return fmt.Sprintf("%#08x is not an instruction", word)
	}
	return fmt.Sprintf("the instruction %#08x needs %s", word, needs)
}
