package judge_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The machine must end as qemu does, and the judge must accept each of the
// machine's leaves. Together these hold the judge to qemu too.

func scale(short, long int) int {
	if needs.Long() {
		return long
	}
	return short
}

func run(t testing.TB, program []byte, bits int) *judgetest.Epoch {
	t.Helper()
	state, p, err := machine.Load(program)
	if err != nil {
		t.Fatal(err)
	}
	return judgetest.Run(t, state, p, bits, nil)
}

func compareWithQEMU(t *testing.T, program []byte, size int) {
	t.Helper()
	const qemu = "qemu-riscv64"
	needs.Program(t, qemu)
	file := filepath.Join(t.TempDir(), "program")
	if err := os.WriteFile(file, program, 0o700); err != nil {
		t.Fatal(err)
	}
	want, err := exec.Command(qemu, file).Output()
	if err != nil || len(want) != size {
		t.Fatalf("qemu printed %d bytes of %d: %v", len(want), size, err)
	}
	got := make([]byte, size)
	run(t, program, 16).End().Read(dataStart, got)
	for at := 0; at < size; at += 8 {
		if got, want := binary.LittleEndian.Uint64(got[at:]), binary.LittleEndian.Uint64(want[at:]); got != want {
			t.Fatalf("the word at %#x is %#x, but under qemu %#x", dataStart+at, got, want)
		}
	}
}

func TestRandomProgramsEndAsUnderQEMU(t *testing.T) {
	for seed := range uint64(scale(25, 1000)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			program, size := randomProgram(seed, 2000)
			compareWithQEMU(t, program, size)
		})
	}
}

func TestEveryOperationOnEveryPairOfEdgesEndsAsUnderQEMU(t *testing.T) {
	for i, edge := range edges {
		t.Run(fmt.Sprint(edge), func(t *testing.T) {
			program, size := edgeProgram(i)
			compareWithQEMU(t, program, size)
		})
	}
}

func TestEveryLeafOfRandomProgramsIsProved(t *testing.T) {
	for seed := range uint64(scale(1, 20)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			program, _ := randomProgram(seed, 2000)
			run(t, program, 15).ProveAll(t)
		})
	}
}

func TestEveryOperationOnEveryPairOfEdgesIsProved(t *testing.T) {
	for i, edge := range edges {
		t.Run(fmt.Sprint(edge), func(t *testing.T) {
			program, _ := edgeProgram(i)
			e := run(t, program, 12)
			for at := range e.HaltLeaf() {
				// The operations write x3, and the branches nothing.
				if word := effectAt(e, at).Word; word == 3 || word == 0 {
					e.ProveLeaf(t, at)
				}
			}
		})
	}
}

func TestFarJumpsEndAsUnderQEMUAndAreProved(t *testing.T) {
	program, size := farProgram()
	run(t, program, 10).ProveAll(t)
	compareWithQEMU(t, program, size)
}
