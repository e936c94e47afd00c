package abi

// This file is what KernelContract adds to RefundContract.
//
// A kernel holds every balance, and runs applications that nobody has vetted. No message takes more steps
// than its allowance, and the kernel halts only at End. A call lowers no balance but its payer's, and that
// by at most its limit. A call that is not accepted changes no balance and no application.
//
// The memory from Balances up belongs to the chain, and each later kernel keeps its layout.

// Kinds of message that only a kernel gets. These, and its calls, use their fields as follows:
//
//	kind                    from             to          amount          seed
//	Call   | app<<KindBits  the caller       the payer   the limit       the argument
//	Code                    DataSize bytes: the next three instructions of a deployment
//	Constants               DataSize bytes: its next constants, which follow all of its code
//	Deploy | app<<KindBits                               cells of room
//	Room   | app<<KindBits                               cells of room
//	Block                   accounts opened              the height      the time, in Unix milliseconds
//	Open                                     the purse   its asset
//	Payee                                    the account
//
// A call's allowance is its fuel, and that of each other message is BasicAllowance.
const (
	Code      = 6
	Constants = 7
	Deploy    = 8  // make an application of the pieces that came just before, in the same epoch
	Room      = 9  // let an application's storage take more cells
	Block     = 10 // what calls see from now on, in later epochs too; they can pay only the accounts that are opened
	Open      = 11 // a new account is a purse: it holds another asset than dollars, and starts empty
	Payee     = 12 // the account that the next call asks its application to pay
)

// MaxAssets counts dollars, which are asset 0.
const MaxAssets = 512

// Statuses that only a kernel's calls have. A call to a number that no application has is Invalid.
const (
	OutOfFuel = 5
	Fault     = 6 // the application broke a rule of the kernel's; the call's report says which
	NoRoom    = 7 // its storage needs another cell, and it has no room left
	OverLimit = 8 // it asked for more of the payer's money than the call's limit
)

// Limits on applications. They are numbered from 1.
const (
	MaxApplications = 1<<16 - 1
	// MaxImage is the most bytes in an application's file, whose format is in package appfile. A deployment must fit one request of 96 KiB, even in JSON.
	MaxImage = 64 << 10
)

// CallFuel is what the kernel charges for entering and leaving an application, so no call with less is accepted.
const CallFuel = 768

// The kernel keeps applications and their storage in a heap of cells, and never frees one. The ledger sells
// them: those of each image, and each application's room. It must sell no more than HeapCells in all.
const (
	CellSize  = 32
	HeapCells = (HeapEnd-Heap)/CellSize - 1 // The first cell stays zero.
)

// The kernel's tables.
const (
	// AssetOf has a uint16 for each account: the number of its asset. It takes the first half of Scratch, and the rest is unused.
	AssetOf = Scratch
	// Report tells more of the last call than its Result. Package appabi has the layout.
	Report = Result + 8 + MaxResult
	// KernelState holds the heap's end, and the last Block message.
	KernelState = 0x0C40_1000
	// Applications has a uint32 for each number: the address of that application's first cell, or 0.
	Applications = 0x0C44_0000
	Heap         = 0x0D00_0000
	HeapEnd      = MemoryEnd
)
