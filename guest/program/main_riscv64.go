// Program is Kestrel itself: the code that runs inside the machine.
// docs/machine.md says what each message does.
//
// It is freestanding Go. It is entered from start_riscv64.s and never touches
// the runtime, so it must not allocate or panic, and every function is nosplit.
// Each index is checked against its table before use, so no message can make
// it fault.
package main

import (
	"math/bits"
	"unsafe"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/meter"
)

type message struct {
	kind, allowance uint32
	from, to        uint32
	amount, seed    uint64
}

type record struct {
	epochAndStatus, to uint32
	amount             uint64
}

// entry is the i'th entry of the table at a fixed address.
func entry[T any](table, i uintptr) *T {
	var zero T
	return (*T)(unsafe.Pointer(table + i*unsafe.Sizeof(zero)))
}

func balance(account uint32) *uint64 { return entry[uint64](abi.Balances, uintptr(account)) }
func scratch(account uint32) *uint64 { return entry[uint64](abi.Scratch, uintptr(account)) }

// main is there for the linker, which insists on one.
func main() {}

//go:nosplit
func epoch() {
	withdrawals, deposits := uintptr(0), uintptr(abi.FirstDepositRecord)
	for i := range uintptr(abi.MaxMessages) {
		m := entry[message](abi.Inbox, i)
		status := uint8(abi.Invalid)
		switch m.kind {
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
			status = call(m)
		}
		*entry[uint8](abi.Verdicts, i) = status
	}
}

//go:nosplit
func writeRecord(number uintptr, m *message, status uint8) {
	r := entry[record](abi.Outbox, number)
	r.epochAndStatus, r.to, r.amount = uint32(m.seed)<<abi.StatusBits|uint32(status), m.to, m.amount
}

// deposit writes the record first. A credit with no record would also be refunded.
//
//go:nosplit
func deposit(m *message, number uintptr) uint8 {
	status := uint8(abi.Accepted)
	switch {
	case m.to >= abi.MaxAccounts:
		status = abi.Invalid
	case *balance(m.to)+m.amount < m.amount:
		status = abi.Overflow
	}
	writeRecord(number, m, status)
	if status == abi.Accepted {
		*balance(m.to) += m.amount
	}
	return status
}

//go:nosplit
func transfer(m *message) uint8 {
	switch {
	case m.from >= abi.MaxAccounts || m.to >= abi.MaxAccounts:
		return abi.Invalid
	case *balance(m.from) < m.amount:
		return abi.Overdraft
	case m.from == m.to:
		return abi.Accepted
	case *balance(m.to)+m.amount < m.amount:
		return abi.Overflow
	}
	*balance(m.from) -= m.amount
	*balance(m.to) += m.amount
	return abi.Accepted
}

//go:nosplit
func withdraw(m *message) uint8 {
	switch {
	case m.from >= abi.MaxAccounts:
		return abi.Invalid
	case *balance(m.from) < m.amount:
		return abi.Overdraft
	}
	*balance(m.from) -= m.amount
	return abi.Accepted
}

// call walks from account to account, each chosen by a hash of what it has
// read so far, and now and then leaves that hash in a scratch word. Hashing
// the history costs most for scattered stores, so their rate is capped. It
// visits only the accounts that have a scratch word, which are the first half.
//
//go:nosplit
func call(m *message) uint8 {
	if m.from >= abi.MaxAccounts || m.allowance < abi.BasicAllowance {
		return abi.Invalid
	}
	v0, v1, v2, v3 := m.seed, uint64(m.from), m.amount, uint64(m.allowance)
	account := m.from % abi.ScratchWords
	rate, due := min(m.amount, meter.Costliest)+1, uint64(0)
	for left := int64(m.allowance) - meter.Overhead; left >= meter.Round+meter.Store; left -= meter.Round {
		v1 ^= *balance(account)
		v3 ^= *scratch(account)
		for range 8 {
			v0, v1, v2, v3 = sipRound(v0, v1, v2, v3)
		}
		if due += rate; due >= meter.Period {
			*scratch(account) = v2
			due -= meter.Period
			left -= meter.Store
		}
		account = uint32(v0 % abi.ScratchWords)
	}
	return abi.Accepted
}

// sipRound is the round function of SipHash. It is inlined, which keeps the
// state in registers.
func sipRound(v0, v1, v2, v3 uint64) (_, _, _, _ uint64) {
	v0, v2 = v0+v1, v2+v3
	v1, v3 = bits.RotateLeft64(v1, 13)^v0, bits.RotateLeft64(v3, 16)^v2
	v0, v2 = bits.RotateLeft64(v0, 32)+v3, v2+v1
	return v0, bits.RotateLeft64(v1, 17) ^ v2, bits.RotateLeft64(v2, 32), bits.RotateLeft64(v3, 21) ^ v0
}
