package trace

import (
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// The rules of a step. The interpreter and the judge each implement them.
//
// A step executes one instruction of RV64IM, as the RISC-V unprivileged
// specification defines it, with these choices:
//
//   - The pc of an epoch's first step is Program.Entry, whatever the start
//     state holds. Every other register, and all memory, carries over.
//   - An instruction is fetched from an address for which Program.IsCode holds.
//   - A load reads [abi.MemoryStart, abi.MemoryEnd) or [abi.Inbox, abi.InboxEnd).
//     A store writes [Program.DataStart, abi.MemoryEnd). Both must be aligned to
//     their size. A load into x0 is checked like any other.
//   - An instruction that names a destination other than x0 writes it, and a
//     store writes its word, even if the value stays the same. A write to x0
//     is no write. A store of 1, 2 or 4 bytes writes the whole 64-bit word
//     that holds them, with its other bytes as they were.
//   - fence (opcode 0x0f, funct3 0, any other bits) only advances the pc.
//
// A step halts if it fetches, loads or stores where it may not; if it is a
// jump or a taken branch whose target is not code (so the link register is not
// written, and a pc always fits 32 bits); or if it is ecall, ebreak or any
// encoding outside RV64IM, such as fence.i, a CSR access, a compressed
// instruction, or a shift or register operation with stray bits in funct7.
// The last instruction of the code may run and fall through to DataStart,
// where the next step halts.
//
// A step that halts has the effect Effect{PC: its own pc}. Nothing records
// that the machine has halted: every later step halts in the same way, so a
// halted frame is 63 such leaves and the same seal again.

// IsCode reports whether an instruction may be fetched from address.
func (p Program) IsCode(address uint64) bool {
	return address%4 == 0 && address >= abi.MemoryStart && address < p.DataStart
}

// Word names one 64-bit word of the state. The registers x1 to x31 are 1 to
// 31, and the memory at an address is address/8, which the missing first page
// keeps above them.
type Word uint32

// NoWord is the Word of a step that writes nothing.
const NoWord Word = 0

// IsMemory reports whether w is a word of memory.
func (w Word) IsMemory() bool { return w >= abi.MemoryStart/8 && w < abi.MemoryEnd/8 }

// IsRegister reports whether w is one of x1 to x31.
func (w Word) IsRegister() bool { return w != NoWord && w < 32 }

// Effect is what one step did.
type Effect struct {
	PC    uint32 // of the next step
	Word  Word   // the word written, or NoWord
	Value uint64 // its new value; zero with NoWord
}

// EffectSize is the size of an encoded effect: PC, Word and Value, little-endian.
const EffectSize = 16

// Leaf is the leaf of a step: the encoded effect, then zeros.
func (e Effect) Leaf() (leaf Span) {
	binary.LittleEndian.PutUint32(leaf[0:], e.PC)
	binary.LittleEndian.PutUint32(leaf[4:], uint32(e.Word))
	binary.LittleEndian.PutUint64(leaf[8:], e.Value)
	return leaf
}

// ParseEffect undoes Leaf and LeafAt. It reports false for a leaf that no step can have.
func ParseEffect(leaf Span) (Effect, bool) {
	e := Effect{
		PC:    binary.LittleEndian.Uint32(leaf[0:]),
		Word:  Word(binary.LittleEndian.Uint32(leaf[4:])),
		Value: binary.LittleEndian.Uint64(leaf[8:]),
	}
	writesOrNot := e.Word.IsRegister() || e.Word.IsMemory() || e.Word == NoWord && e.Value == 0
	return e, writesOrNot && (e.Leaf() == leaf || spare(leaf) == streamMark)
}

// IsSeal reports whether the leaf at a position is a seal.
func IsSeal(at uint64) bool { return at%FrameLeaves == FrameSteps }

// Registers is the pc, in the place of x0, and then x1 to x31.
type Registers [32]uint64

// Root is the left half of a seal. Each chunk holds four little-endian words.
func (r *Registers) Root() merkle.Hash {
	var chunks [1 << RegistersHeight]merkle.Hash
	for i, value := range r {
		binary.LittleEndian.PutUint64(chunks[i/4][i%4*8:], value)
	}
	return merkle.Root(chunks[:], RegistersHeight)
}

// Apply moves the registers past one step.
func (r *Registers) Apply(e Effect) {
	r[0] = uint64(e.PC)
	if e.Word.IsRegister() {
		r[e.Word] = e.Value
	}
}
