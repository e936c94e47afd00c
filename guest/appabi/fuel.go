package appabi

// What an application is charged, besides abi.CallFuel. Each weight covers the kernel's steps, which a test of the
// built kernel proves. Those of stores also cover a validator's checkpoints; see journal/kernel.md.
const (
	// StepFuel is for each instruction. The next group comes on top of it.
	StepFuel = 24

	ArithmeticFuel = 16  // from Sll to Sub
	RareFuel       = 24  // from Sra to Remuw
	BranchFuel     = 12  // from Beq to Bgeu
	JumpFuel       = 24  // Jal and Jalr
	StackLoadFuel  = 24  // in the part of the stack that the call has reached
	StackStoreFuel = 104 // likewise
	SlowFuel       = 144 // any other load or store, and a system call. The next group comes on top of this.

	GrowFuel       = 256 // for each 32 bytes by which the stack grows
	WalkFuel       = 128 // for reaching an account, or another cell of storage than the last
	LevelFuel      = 48  // for each level of the tree above a new cell of storage
	WriteFuel      = 256 // for changing a word that lasts, and for undoing that
	ScatterFuel    = 384 // more, if the last such word was in another cell
	EventFuel      = 512
	ResultByteFuel = 16
)
