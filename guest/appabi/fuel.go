package appabi

// What an application is charged, besides abi.CallFuel. Each weight covers the kernel's steps, which a test of the
// built kernel proves. Those of stores also cover a validator's checkpoints; see journal/kernel.md.
const (
	// Each instruction costs one of these.
	ConstantFuel   = 16  // AddConstant, and a branch that is not taken
	StepFuel       = 20  // other arithmetic, a branch that is taken, and a load from the part of the stack that the call has reached
	JumpFuel       = 24  // Jal and Jalr
	StackStoreFuel = 128 // a store to that part of the stack
	SlowFuel       = 144 // any other load or store, and a system call. The next group comes on top of this.

	GrowFuel       = 256 // for each 32 bytes by which the stack grows
	WalkFuel       = 128 // for reaching an account, or another cell of storage than the last
	LevelFuel      = 48  // for each level of the tree above a new cell of storage
	WriteFuel      = 256 // for changing a word that lasts, and for undoing that
	ScatterFuel    = 384 // more, if the last such word was in another cell
	EventFuel      = 512
	ResultByteFuel = 16
)
