package machine_test

import (
	"debug/elf"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func segment(address uint64, flags elf.ProgFlag) machine.ELFSegment {
	return machine.ELFSegment{Address: address, Flags: elf.PF_R | flags, Bytes: []byte{0x73, 0, 0x10, 0, 0, 0, 0, 0}}
}

func TestLoadSaysWhatIsWrong(t *testing.T) {
	text := segment(0x10000, elf.PF_X)
	good := machine.BuildELF(0x10000, text)
	patched := func(at int, b byte) []byte {
		file := slices.Clone(good)
		file[at] = b
		return file
	}
	for _, test := range []struct {
		file []byte
		want string
	}{
		{[]byte("#!/bin/sh\necho hello\n"), "bad magic"},
		{patched(18, byte(elf.EM_X86_64)), "64-bit RISC-V"},
		{patched(16, byte(elf.ET_DYN)), "-no-pie"},
		{good[:len(good)-4], "cut short"},
		{machine.BuildELF(0x10000), "nothing to load"},
		{machine.BuildELF(0, segment(0, elf.PF_X)), "lies outside"},
		{machine.BuildELF(0x8000_0000, segment(0x8000_0000, elf.PF_X)), "lies outside"},
		{machine.BuildELF(0x10000, text, segment(abi.MemoryEnd-4, elf.PF_W)), "lies outside"},
		{machine.BuildELF(0x10000, text, segment(0x10004, elf.PF_W)), "starts before the end"},
		{machine.BuildELF(0x10000, segment(0x8000, elf.PF_W), text), "must come first"},
		{machine.BuildELF(0x10000, segment(0x10000, elf.PF_W|elf.PF_X)), "must come first"},
		{machine.BuildELF(0x10002, text), "entry point"},
		{machine.BuildELF(0x20000, text, segment(0x20000, elf.PF_W)), "entry point"},
	} {
		if _, _, err := machine.Load(test.file); !errors.Is(err, image.ErrELF) || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want an error with %q", err, test.want)
		}
	}
}

func TestGenesisKeepsTheTablesClear(t *testing.T) {
	file := machine.BuildELF(0x10000, segment(0x10000, elf.PF_X), segment(abi.Balances, elf.PF_W))
	if _, _, err := machine.Load(file); err != nil {
		t.Fatalf("a bare program may use all of memory: %v", err)
	}
	if _, _, err := machine.Genesis(file, nil); !errors.Is(err, image.ErrELF) {
		t.Fatalf("a guest that overlaps the balances gave %v", err)
	}
	if _, _, err := machine.Genesis(guest.ELF(), make([]uint64, abi.MaxAccounts+1)); err == nil {
		t.Fatal("took too many accounts")
	}
}

const inC = `
static const long primes[] = {2, 3, 5, 7, 11, 13, 17, 19};
long factor = 10, squares[3000];
void _start(void) {
	__asm__ volatile(".option push; .option norelax; la gp, __global_pointer$; .option pop");
	volatile long sum = 0;
	for (int i = 0; i < 3000; i++) squares[i] += primes[i % 8] * primes[i % 8];
	for (int i = 0; i < 3000; i++) sum += squares[i];
	factor++;
	__asm__ volatile("mv a0, %0; ebreak" :: "r"(sum * factor) : "memory");
}`

func TestLayoutsOfGCC(t *testing.T) {
	const gcc = "riscv64-unknown-elf-gcc"
	needs.Program(t, gcc)
	for flag, wantError := range map[string]string{
		"-O0": "", "-O2": "", "-Wl,-N": "", "-Wl,-n": "", "-Wl,-Ttext=0x200000": "", "-Wl,-z,separate-code": "",
		"-march=rv64imc": "-march=rv64im", "-Wl,-Tdata=0x20000000,--no-relax": "lies outside",
	} {
		t.Run(flag, func(t *testing.T) {
			out := filepath.Join(t.TempDir(), "a.elf")
			compile := exec.Command(gcc, "-march=rv64im", "-mabi=lp64", "-nostdlib", flag, "-o", out, "-xc", "-")
			compile.Stdin = strings.NewReader(inC)
			if said, err := compile.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, said)
			}
			file, _ := os.ReadFile(out)
			start, program, err := machine.Load(file)
			if wantError != "" || err != nil {
				if wantError == "" || err == nil || !strings.Contains(err.Error(), wantError) {
					t.Fatalf("got %v, want %q", err, wantError)
				}
				return
			}
			end, _, err := machine.Epoch{Start: start, Program: program, Bits: 20}.Execute(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if got := end.Registers()[10]; got != 1027*375*11 {
				t.Fatalf("computed %d, and halted at %#x", got, end.Registers()[0])
			}
		})
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(guest.ELF())
	f.Add(machine.BuildELF(0x10000, segment(0x10000, elf.PF_X), segment(0x11000, elf.PF_W)))
	f.Fuzz(func(t *testing.T, file []byte) {
		start, program, err := machine.Load(file)
		if err != nil || program.DataStart > 1<<20 {
			return
		}
		if _, _, err := (machine.Epoch{Start: start, Program: program, Bits: 10}).Execute(t.Context()); err != nil {
			t.Fatalf("a program that loads does not run: %v", err)
		}
	})
}
