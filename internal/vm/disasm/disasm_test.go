package disasm_test

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/disasm"
)

func TestInstructionsOutsideRV64IMAreIllegal(t *testing.T) {
	for name, word := range map[string]uint32{
		"zero": 0, "compressed": 0x4501, "fence.i": 0x100f, "csrr": 0xc0002573, "amoadd.w": 0x00b6252f, "andn": 0x40b57533,
	} {
		if got := disasm.Instruction(0, word); !strings.HasPrefix(got, "illegal 0x") {
			t.Errorf("%s is %q", name, got)
		}
	}
}

func TestEffects(t *testing.T) {
	for want, e := range map[string]trace.Effect{
		"no write, pc = 0x1000":       {PC: 0x1000},
		"a0 = 0x2a, pc = 0x1000":      {PC: 0x1000, Word: 10, Value: 42},
		"[0x2008] = 0x0, pc = 0x1000": {PC: 0x1000, Word: 0x2008 / 8},
	} {
		if got := disasm.Effect(e); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestLegalInstructionsReadAsInObjdump(t *testing.T) {
	const objdump, origin = "riscv64-unknown-elf-objdump", 0x40_0000
	needs.Program(t, objdump)
	var code []byte
	var ours []string
	names, random := map[string]bool{}, rand.New(rand.NewPCG(1, 1))
	for range 200_000 {
		word := random.Uint32() | 3
		word &= []uint32{0xffff_ffff, 0x43ff_ffff, 0x0010_007f}[random.IntN(3)] // so that rare encodings come up
		text := disasm.Instruction(origin+uint64(len(code)), word)
		if name := strings.Fields(text)[0]; name != "illegal" && name != "fence" {
			code, ours, names[name] = binary.LittleEndian.AppendUint32(code, word), append(ours, text), true
		}
	}
	if len(names) != 64 {
		t.Errorf("saw %d mnemonics; RV64IM has 64 besides fence", len(names))
	}
	file := filepath.Join(t.TempDir(), "code")
	if err := os.WriteFile(file, code, 0o600); err != nil {
		t.Fatal(err)
	}
	out, err := exec.Command(objdump, "-D", "-bbinary", "-mriscv:rv64", "-Mno-aliases", "--adjust-vma="+strconv.Itoa(origin), file).Output()
	if err != nil {
		t.Fatal(err)
	}
	theirs := regexp.MustCompile(`(?m)^ +\w+:\t\w+ +\t([^#\n]*)`).FindAllStringSubmatch(string(out), -1)
	if len(theirs) != len(ours) {
		t.Fatalf("objdump read %d instructions, want %d", len(theirs), len(ours))
	}
	for i, text := range ours {
		if normal(text) != normal(theirs[i][1]) {
			t.Fatalf("got %q, want %q", text, theirs[i][1])
		}
	}
}

// normal evens out spacing, and writes every number in decimal.
func normal(text string) string {
	fields := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(" \t,()", r) })
	for i, field := range fields {
		if n, err := strconv.ParseInt(field, 0, 64); err == nil {
			fields[i] = strconv.FormatInt(n, 10)
		}
	}
	return strings.Join(fields, " ")
}
