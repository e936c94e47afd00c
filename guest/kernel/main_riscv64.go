// Kernel is the guest that holds every balance, and interprets applications that nobody has vetted.
// docs/machine.md says what each message does, and which invariants hold.
//
// It is freestanding Go. It is entered from start_riscv64.s and never touches the runtime, so it must not
// allocate or panic, and every function is nosplit. To audit it, read the files in this order:
//
//	main       the loop over the inbox, and the messages that move money directly
//	deploy     how an application comes to be
//	call       a call from start to end, its fuel and its undo log
//	interpret  the instructions that touch only registers and the stack
//	storage    all other loads and stores
//	system     the system calls, which are an application's only way to money
package main

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// main is there for the linker, which insists on one.
func main() {}

//go:nosplit
func epoch() {
	withdrawals, deposits := uint64(0), uint64(abi.FirstDepositRecord)
	for i := range uint64(abi.MaxMessages) {
		m, c := at[message](abi.Inbox+abi.MessageSize*i), at[context](contextAt)
		status := uint8(abi.Invalid)
		switch uint8(m.kind) {
		case abi.End:
			return
		case abi.Deposit:
			status = deposit(m, deposits)
			deposits++
		case abi.Transfer:
			status = transfer(m)
		case abi.Withdraw:
			status = withdraw(m)
			writeRecord(withdrawals, m, status)
			withdrawals++
		case abi.Call:
			status = c.call(m)
		case abi.Data:
			status = takeData(m)
		case abi.Code, abi.Constants:
			status = c.stage(m)
		case abi.Deploy:
			status = c.deploy(m)
		case abi.Room:
			status = addRoom(m)
		case abi.Block:
			s := state()
			s.Accounts, s.Height, s.Time = min(uint64(m.from), abi.MaxAccounts), m.amount, m.seed
			status = abi.Accepted
		case abi.Open:
			status = open(m)
		case abi.Payee:
			c.payee, status = uint64(m.to)+1, abi.Accepted
		}
		*at[uint8](abi.Verdicts + i) = status
	}
}

//go:nosplit
func writeRecord(number uint64, m *message, status uint8) {
	r := at[record](abi.Outbox + abi.RecordSize*number)
	r.epochAndStatus, r.to, r.amount = uint32(m.seed)<<abi.StatusBits|uint32(status), m.to, m.amount
}

// open makes a purse of an account. Whatever a guest from before the kernel had left at that index would be dollars, so it goes.
//
// The ledger takes both accounts of a transfer or a withdrawal from one asset, so only calls need ask whose an account is.
//
//go:nosplit
func open(m *message) uint8 {
	to := uint64(m.to)
	if to >= abi.MaxAccounts || m.amount-1 >= abi.MaxAssets-1 || *assetOf(to) != appabi.Dollars {
		return abi.Invalid
	}
	*assetOf(to), *balance(to) = uint16(m.amount), 0
	return abi.Accepted
}

// deposit writes the record first. A credit with no record would also be refunded.
//
//go:nosplit
func deposit(m *message, number uint64) uint8 {
	status, to := uint8(abi.Accepted), balance(uint64(m.to))
	switch {
	case m.to >= abi.MaxAccounts:
		status = abi.Invalid
	case *to+m.amount < m.amount:
		status = abi.Overflow
	}
	writeRecord(number, m, status)
	if status == abi.Accepted {
		*to += m.amount
	}
	return status
}

//go:nosplit
func transfer(m *message) uint8 {
	from, to := balance(uint64(m.from)), balance(uint64(m.to))
	switch {
	case m.from >= abi.MaxAccounts || m.to >= abi.MaxAccounts:
		return abi.Invalid
	case *from < m.amount:
		return abi.Overdraft
	case from == to:
		return abi.Accepted
	case *to+m.amount < m.amount:
		return abi.Overflow
	}
	*from -= m.amount
	*to += m.amount
	return abi.Accepted
}

//go:nosplit
func withdraw(m *message) uint8 {
	from := balance(uint64(m.from))
	switch {
	case m.from >= abi.MaxAccounts:
		return abi.Invalid
	case *from < m.amount:
		return abi.Overdraft
	}
	*from -= m.amount
	return abi.Accepted
}
