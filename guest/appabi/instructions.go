package appabi

// Instruction is an RV64IM instruction in a form that is quick to interpret. Its registers are given
// as 8 times their number. The constant of a branch or of Jal is the index of the instruction to jump to.
type Instruction struct {
	Op, Rd, Rs1, Rs2 uint8
	Constant         int32
}

// InstructionSize is the size of an Instruction.
const InstructionSize = 8

// InstructionMask keeps the bits of an instruction's first four bytes that have a meaning.
// The kernel clears the others, so any instruction names an operation and three real registers.
const InstructionMask = 0xf8_f8_f8_3f

// Operations that compute Rd from Rs1 and the sum of Rs2 and the constant. They have RISC-V's names and meanings.
// The interpreter has its handlers in this order.
const (
	Add = iota
	Sll
	Srl
	And
	Or
	Xor
	Addw
	Sub

	Sra
	Slt
	Sltu
	Subw
	Sllw
	Srlw
	Sraw
	Mul

	Mulh
	Mulhsu
	Mulhu
	Mulw
	Div
	Divu
	Rem
	Remu

	Divw
	Divuw
	Remw
	Remuw
)

// AddConstant is Add with no Rs2, and costs less. Two in five instructions are constants, copies or such additions.
const AddConstant = 28

// Branches and jumps.
const (
	Beq = 32 + iota
	Bne
	Blt
	Bge
	Bltu
	Bgeu
	Jal
	Jalr
)

// The other operations. A load or a store adds RISC-V's funct3 to its number.
const (
	Load  = 40
	Store = 48
	Sys   = 56
	Trap  = 57
)
