// Package abi is the contract between the bridge and the program that runs in
// its machine. It holds constants only, so that a freestanding guest can
// import it. All integers are little-endian.
//
// A guest starts each epoch at its entry point, handles the inbox's messages
// in order up to the first of kind End, and halts. For the epoch's n'th
// withdrawal it writes the n'th record of the outbox, with that withdrawal's own
// epoch, recipient and amount. It writes that record, and a message's verdict, before it
// reads the next message, and does not change them again in that epoch.
//
// Only an account's own messages lower its balance, and a transfer or a withdrawal does so
// by at most its amount. A withdrawal that the balance covers is accepted. Those who buy
// withdrawals pay on the strength of that, before they have executed them.
//
// A guest that declares RefundContract also writes a record for each deposit, before it
// credits it. The ledger refunds every deposit whose record does not say Accepted.
package abi

// Contracts that a guest can keep.
const (
	FirstContract  = 0 // deposits have no records, and one that is not credited is lost
	RefundContract = 1
	KernelContract = 2 // It also runs applications; see kernel.go.
)

// A guest declares a contract with the instruction at its entry point, which does
// nothing: slti zero, zero, CONTRACT. Any other instruction there means FirstContract.
const (
	Declaration      = 0x0000_2013
	DeclarationShift = 20
)

// The machine's address space. Everything else is a bad address.
const (
	MemoryStart = 0x0000_1000 // the first page is missing, so nil pointers halt
	MemoryEnd   = 0x1000_0000
	Inbox       = 0x4000_0000 // read-only
	InboxEnd    = Inbox + MaxMessages*MessageSize
)

// Tables at fixed addresses. A guest's own image must end below Balances.
const (
	Balances = 0x0200_0000 // a uint64 for each account, filled in at genesis
	Scratch  = 0x0600_0000 // uint64s for the guest's applications, which watchers show to users
	Outbox   = 0x0800_0000 // a record for each withdrawal of the epoch, and for each deposit
	Verdicts = 0x0C00_0000 // a status byte for each message of the epoch
)

// Capacities of those tables.
const (
	MaxAccounts  = 1 << 23
	ScratchWords = 1 << 22
	MaxMessages  = 1 << 22
)

// MessageSize is the size of a message in the inbox:
//
//	0  kind uint32    4  allowance uint32
//	8  from uint32   12  to uint32
//	16 amount uint64
//	24 seed uint64, which is the epoch if the message gets a record
const MessageSize = 32

// Kinds of message.
const (
	End      = 0 // the zeros past the inbox's last message
	Deposit  = 1 // credit amount to `to`
	Transfer = 2 // move amount from `from` to `to`
	Withdraw = 3 // debit amount from `from`, to be paid to `to` on the ledger
	Call     = 4 // run the application for `from`, with amount, seed and the data that came just before
	Data     = 5 // a piece of the next call's data
)

// A call's data comes in the messages just before it. Each has its bytes at offset 8, and the kind Data | length<<KindBits.
const (
	MaxData  = 240
	DataSize = 24
	KindBits = 8
)

// A call's result is at Result: its length as a uint64, and then up to MaxResult bytes. Watchers
// read it after each call, so a guest that ever gives one must set the length in every call.
const (
	Result    = Verdicts + MaxMessages
	MaxResult = 56
)

// RecordSize is the size of a record in the outbox:
//
//	0 epoch<<StatusBits | status uint32   4 to uint32
//	8 amount uint64
//
// The outbox is never cleared, so after a guest has stopped early it still holds
// an older epoch's records. The epoch's number keeps those from being paid again.
// Only its low 24 bits fit, which tell hourly epochs apart for 1,900 years.
const RecordSize = 16

// FirstDepositRecord is the record of an epoch's first deposit, and the others follow it. No
// epoch has more messages than this, so the records of withdrawals and deposits never meet.
const FirstDepositRecord = MaxMessages / 2

// StatusBits is how many low bits of a record's first word hold its status.
const StatusBits = 8

// PageRecords is how many records one payout move proves and pays.
const PageRecords = 128

// Statuses of a record or a verdict.
const (
	Unanswered = 0 // the guest wrote nothing for it in this epoch
	Accepted   = 1
	Overdraft  = 2 // `from` holds less than amount
	Overflow   = 3 // `to` would hold more than a uint64
	Invalid    = 4 // a message that the ledger never admits
)

// A guest spends at most a message's allowance on it, counted in
// instructions, and at most EpochOverhead on starting and halting.
const (
	BasicAllowance = 128 // of a deposit, transfer or withdrawal, and the least for a call
	EpochOverhead  = 256
)
