package batchhash

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/cpu"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// The processor says which registers are in use, so this test times nothing.
func TestHashingLeavesTheUpperRegistersClear(t *testing.T) {
	if flags, _ := os.ReadFile("/proc/cpuinfo"); !cpu.X86.HasAVX2 || !strings.Contains(string(flags), " xgetbv1") {
		t.Skip("this processor does not say which of its registers are in use")
	}
	runtime.LockOSThread()
	const upperHalves = 1<<2 | 1<<6 // of the first sixteen AVX and AVX-512 registers
	row := make([]merkle.Hash, 64)
	for routine := range routines {
		clean := false
		for range 100 { // an interrupt may mark them as used, but not every time
			Pairs(row, row)
			clean = clean || stateInUse()&upperHalves == 0
		}
		if !clean {
			t.Fatalf("the upper halves are still in use after each call of routine %d", routine)
		}
	}
}
