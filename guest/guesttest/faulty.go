package guesttest

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

//go:embed testdata/faulty.c
var faultySource string

// Faulty builds a guest that keeps a contract until a call tells it not to.
func Faulty(t testing.TB, contract uint32) []byte {
	t.Helper()
	return FaultyWith(t, contract, "", "")
}

// FaultyWith builds Faulty with a piece of its source replaced.
func FaultyWith(t testing.TB, contract uint32, old, replacement string) []byte {
	t.Helper()
	if !strings.Contains(faultySource, old) {
		t.Fatalf("the guest's source lacks %q", old)
	}
	file := filepath.Join(t.TempDir(), "faulty.elf")
	gcc := exec.Command(needs.Program(t, "riscv64-unknown-elf-gcc"), "-march=rv64im", "-mabi=lp64", "-mno-relax", "-O2", "-Wall", "-Werror",
		"-ffreestanding", "-nostdlib", "-s", fmt.Sprint("-DCONTRACT=", contract), "-o", file, "-x", "c", "-")
	gcc.Stdin = strings.NewReader(strings.Replace(faultySource, old, replacement, 1))
	if out, err := gcc.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	elf, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return elf
}

// Op is what a call asks of Faulty.
type Op uint8

// The first four keep the contract.
const (
	Give     Op = iota + 1 // Move the amount to another account.
	Lock                   // Move it into the guest's own memory.
	Unlock                 // Take it from there.
	Bequeath               // Take it now, and give it to another account when the epoch ends.

	Fault             // Follow a null pointer.
	Spin              // Use up the epoch's steps.
	Mint              // Credit the amount out of nothing.
	RejectDeposit     // Answer the next deposit with Invalid.
	FaultBeforeCredit // Stop between the next deposit's record and its credit.
	ForgetRecord      // Credit the next deposit, and write no record.
	RevokeRecord      // Turn the record of the deposit whose number is the amount from Accepted to Invalid, or back.
	FaultAfterNext    // Stop once the next message has been handled in full.
)

// Call is the move that asks for op.
func (op Op) Call(amount uint64, other chain.Account) chain.Call {
	return chain.Call{Allowance: 256, Argument: amount, Seed: uint64(op) | uint64(other)<<8}
}
